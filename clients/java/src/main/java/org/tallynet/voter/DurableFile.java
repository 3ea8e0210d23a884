package org.tallynet.voter;

import java.io.Closeable;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A checksummed file that is replaced atomically, and is locked while it is open. */
public final class DurableFile implements Closeable {
    // Closing any descriptor of a file releases the process's POSIX lock on it, so a second
    // thread must be refused before it opens the lock file.
    private static final Set<Path> OPEN_PATHS =
            Collections.newSetFromMap(new ConcurrentHashMap<Path, Boolean>());

    /** The content does not match its checksum. */
    public static final class DamagedException extends IOException {
        private static final long serialVersionUID = 1;

        DamagedException(Path path) {
            super(path + " is damaged: its checksum does not match");
        }
    }

    private final Path path;
    private FileChannel lockChannel;

    private DurableFile(Path path) {
        this.path = path;
    }

    public static DurableFile open(File directory, String name) throws IOException {
        if (!directory.isDirectory()) {
            syncDirectory(Files.createDirectories(directory.toPath()).toRealPath().getParent());
        }
        Path path = directory.toPath().toRealPath().resolve(name);
        if (OPEN_PATHS.add(path)) {
            DurableFile file = new DurableFile(path);
            boolean isLocked = false;
            try {
                file.lockChannel =
                        FileChannel.open(
                                path.resolveSibling(name + ".lock"),
                                StandardOpenOption.CREATE,
                                StandardOpenOption.WRITE);
                isLocked = file.lockChannel.tryLock() != null;
            } finally {
                if (!isLocked) {
                    file.close();
                }
            }
            if (isLocked) {
                return file;
            }
        }
        throw new IOException(path + " is in use by another thread or process");
    }

    /** Returns null if the file does not exist. */
    public byte[] readContent() throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(path);
        } catch (NoSuchFileException error) {
            return null;
        }
        int size = Math.max(0, bytes.length - RecordReader.DIGEST_SIZE);
        byte[] content = Arrays.copyOf(bytes, size);
        byte[] checksum = Arrays.copyOfRange(bytes, size, bytes.length);
        if (!Arrays.equals(Crypto.computeHash(content), checksum)) {
            throw new DamagedException(path);
        }
        // The previous process may have been killed between its rename and its fsync.
        syncDirectory(path.getParent());
        return content;
    }

    public void replaceContent(byte[] content) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryPath);
        Files.createFile(
                temporaryPath,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (FileOutputStream output = new FileOutputStream(temporaryPath.toFile())) {
            output.write(content);
            output.write(Crypto.computeHash(content));
            output.getFD().sync();
        }
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncDirectory(path.getParent());
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            if (lockChannel != null) {
                lockChannel.close();
            }
        } finally {
            OPEN_PATHS.remove(path);
        }
    }
}
