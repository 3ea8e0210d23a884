package org.tallynet.keyboard;

import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.logging.Logger;
import org.tallynet.voter.DurableFile;

/** The task that an application ships, and the files of those that the keyboard needs. */
final class TaskStore {
    private static final Logger LOGGER = Logger.getLogger("org.tallynet.keyboard");

    private final File directory;
    private final KeyboardTask shipped;
    private KeyboardTask cached;

    TaskStore(File directory, KeyboardTask shipped) {
        this.directory = directory;
        this.shipped = cached = shipped;
    }

    boolean hasTask(String digest) {
        return digest.equals(shipped.getDigest()) || locateFile(digest).exists();
    }

    /** A file that is no keyboard task with that digest, or exceeds the heap, is not stored. */
    void addFile(String digest, byte[] content) throws IOException {
        try {
            String actual = KeyboardTask.decodeFile(content).getDigest();
            if (!actual.equals(digest))
                throw new IllegalArgumentException("its file has the digest " + actual);
            writeFile(digest, content);
        } catch (IllegalArgumentException error) {
            LOGGER.warning("cannot use the task " + digest + ": " + error.getMessage());
        } catch (OutOfMemoryError error) { // the file's size does not bound the decoded size
            LOGGER.warning("cannot use the task " + digest + ": it exceeds the heap of "
                    + Runtime.getRuntime().maxMemory() + " bytes");
        }
    }

    /** Call it before the stored keyboard names {@code task}. */
    void storeTask(KeyboardTask task) throws IOException {
        if (!locateFile(task.getDigest()).exists()) writeFile(task.getDigest(), task.encodedFile);
    }

    private void writeFile(String digest, byte[] content) throws IOException {
        synchronized (TaskStore.class) { // the file refuses a second thread
            try (DurableFile file = DurableFile.open(directory, locateFile(digest).getName())) {
                file.replaceContent(content);
            }
        }
    }

    KeyboardTask readTask(String digest) throws IOException {
        if (digest.equals(shipped.getDigest())) return shipped;
        synchronized (TaskStore.class) {
            if (digest.equals(cached.getDigest())) return cached;
            if (!hasTask(digest)) {
                throw new IOException(
                        "state has task digest " + digest + "; expected " + shipped.getDigest());
            }
            try (DurableFile file = DurableFile.open(directory, locateFile(digest).getName())) {
                return cached = KeyboardTask.decodeFile(file.readContent());
            } catch (DurableFile.DamagedException error) {
                Files.delete(locateFile(digest).toPath()); // so that the next visit downloads it
                throw error;
            }
        }
    }

    /** A visit downloads a task again if a later round has it, or if it is announced. */
    void deleteOtherFiles(String keptDigest) throws IOException {
        String keptName = locateFile(keptDigest).getName();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory.toPath())) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (name.matches("task-[0-9a-f]{64}(\\.\\w+)?") && !name.startsWith(keptName)) {
                    Files.delete(path);
                }
            }
        }
    }

    /** A task digest is any text, so the name has its hash. */
    private File locateFile(String digest) {
        byte[] hash = KeyboardTask.createSha256().digest(digest.getBytes(StandardCharsets.UTF_8));
        return new File(directory, String.format("task-%064x", new BigInteger(1, hash)));
    }
}
