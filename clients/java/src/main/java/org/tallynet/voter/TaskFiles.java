package org.tallynet.voter;

import static org.tallynet.voter.FormatException.require;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.logging.Logger;
import org.tallynet.voter.Gateways.RoundsReplaced;
import org.tallynet.voter.Records.Result;
import org.tallynet.voter.Records.TaskFile;
import org.tallynet.voter.Records.Transfer;
import org.tallynet.voter.ServerList.Server;

/** The tasks that the held results name, and GET /v1/task, which may take several visits. */
final class TaskFiles {
    private static final String PREFIX = "download-";
    private static final Logger LOGGER = Logger.getLogger("org.tallynet.voter");

    private final Phone phone;
    private final PhoneState state;
    private final Gateways gateways;
    private final Application application;

    TaskFiles(Phone phone, PhoneState state, Gateways gateways, Application application) {
        this.phone = phone;
        this.state = state;
        this.gateways = gateways;
        this.application = application;
    }

    boolean hasTask(Task task) {
        return task.equals(phone.task) || application.hasTask(task);
    }

    /** Returns the task of the round after lastFinalRound, or null without a certificate of it. */
    Task findOpenTask() {
        if (state.finalResult == null) return null;
        Result result = state.finalResult.statement;
        return result.nextTask == null ? result.task : result.nextTask.task;
    }

    /** Returns no bytes unless the application has the announced task. */
    byte[] getReadyFileDigest() {
        TaskFile file = findAnnouncedTask();
        boolean isReady = file != null && hasTask(file.task)
                && application.isReadyForTask(file.task, state.serverList.minimumLabelVotes);
        return isReady ? file.fileDigest : new byte[0];
    }

    /** Returns whether a visit would download the file of {@code task}. */
    boolean isMissing(Task task) {
        return application.acceptsTaskFiles() && !hasTask(task);
    }

    /** Fetches the task of the round of {@code result}. */
    void fetchRoundTask(Server server, Result result)
            throws IOException, ServerFailure, RoundsReplaced {
        if (result.nextTask == null) return; // no task was published
        if (result.nextTask.task.equals(result.task)) {
            deliverFile(server, result.nextTask);
        } else {
            fetchTaskAfter(server, result.roundNumber - 1, result.task);
        }
    }

    /** Fetches {@code task}, which is that of the round after the last decided one. */
    void fetchOpenTask(Server server, Task task) throws IOException, ServerFailure, RoundsReplaced {
        HeldResult held = findNewestResult();
        if (held == null) { // a recovery has discarded it, and may have undone a later switch
            fetchTaskAfter(server, state.lastFinalRound, task);
        } else {
            deliverFile(server, held.statement.nextTask);
        }
    }

    private void fetchTaskAfter(Server server, int roundNumber, Task task)
            throws IOException, ServerFailure, RoundsReplaced {
        if (roundNumber == 0 || !isMissing(task)) return;
        String query = "&decided=1&after=" + (roundNumber - 1);
        Gateways.Answer answer = gateways.sendRequest(server, "state", query, null);
        Result result = new Result(gateways.verifyCertificate(answer).statement);
        require(
                result.roundNumber == roundNumber,
                "round_number is " + result.roundNumber + "; expected " + roundNumber);
        deliverFile(server, result.nextTask);
    }

    void fetchAnnouncedTask(Server server) throws IOException, ServerFailure, RoundsReplaced {
        deliverFile(server, findAnnouncedTask());
    }

    /** Deletes a download that no result names any more. */
    void deleteUnusedDownloads() throws IOException {
        if (findNewestResult() != null) deleteOtherDownloads(null);
    }

    /** Deletes a download that has left no space for its copy, and so perhaps for the state. */
    void deleteOversizedDownloads() throws IOException {
        for (File download : listDownloads()) {
            if (phone.directory.getUsableSpace() < download.length()) {
                Files.delete(download.toPath());
            }
        }
    }

    private HeldResult findNewestResult() {
        return state.decidedResult == null ? state.finalResult : state.decidedResult;
    }

    private TaskFile findAnnouncedTask() {
        HeldResult held = findNewestResult();
        return held == null ? null : held.statement.announcedTask;
    }

    /** A file that the application cannot use is kept, so that it is downloaded only once. */
    private void deliverFile(Server server, TaskFile file)
            throws IOException, ServerFailure, RoundsReplaced {
        if (file == null || file.fileSize == 0 || !isMissing(file.task)) return;
        File target = locateDownload(file);
        deleteOtherDownloads(file);
        long requiredSize = 2L * file.fileSize - target.length(); // the application stores a copy
        if (phone.directory.getUsableSpace() < requiredSize) {
            Files.deleteIfExists(target.toPath());
            LOGGER.warning("the task " + file.task.taskDigest + " needs " + 2L * file.fileSize
                    + " free bytes; " + phone.directory + " has "
                    + phone.directory.getUsableSpace());
            return;
        }
        if (Runtime.getRuntime().maxMemory() < 2L * file.fileSize) { // the application decodes it
            Files.deleteIfExists(target.toPath());
            LOGGER.warning("the task " + file.task.taskDigest + " needs a heap of "
                    + 2L * file.fileSize + " bytes; the limit is "
                    + Runtime.getRuntime().maxMemory());
            return;
        }
        boolean isKept = false;
        try {
            // It is not synced, since a crash can only fail the verification.
            try (FileOutputStream output = new FileOutputStream(target, true)) {
                while (target.length() < file.fileSize) {
                    isKept = true; // the next visit continues after a failed request
                    byte[] part = fetchPart(server, file, target.length());
                    isKept = false;
                    output.write(part);
                }
            }
            byte[] content = Files.readAllBytes(target.toPath());
            require(
                    Arrays.equals(Crypto.computeHash(content), file.fileDigest),
                    "the task's file does not match file_digest");
            application.acceptTaskFile(file.task, content);
            isKept = !hasTask(file.task);
        } finally {
            if (!isKept) Files.deleteIfExists(target.toPath());
        }
    }

    private File locateDownload(TaskFile file) {
        return new File(phone.directory, PREFIX + Crypto.formatHex(file.fileDigest));
    }

    private List<File> listDownloads() throws IOException {
        List<File> downloads = new ArrayList<>();
        try (DirectoryStream<Path> paths =
                        Files.newDirectoryStream(phone.directory.toPath(), PREFIX + "*")) {
            for (Path path : paths) downloads.add(path.toFile());
        }
        return downloads;
    }

    /** Each of {@code keptFiles} may be null. */
    /** It also keeps those that the newest result names. {@code keptFile} may be null. */
    private void deleteOtherDownloads(TaskFile keptFile) throws IOException {
        HeldResult held = findNewestResult();
        TaskFile[] keptFiles = {
            keptFile, held == null ? null : held.statement.nextTask, findAnnouncedTask()
        };
        List<File> downloads = listDownloads();
        for (TaskFile file : keptFiles) {
            if (file != null) downloads.remove(locateDownload(file));
        }
        for (File download : downloads) Files.delete(download.toPath());
    }

    private byte[] fetchPart(Server server, TaskFile file, long offset)
            throws IOException, ServerFailure, RoundsReplaced {
        String query = "&file=" + Crypto.formatHex(file.fileDigest) + "&offset=" + offset;
        Body body = gateways.sendRequest(server, "task", query, null).body;
        Transfer transfer = new Transfer(body.getSection(Body.TRANSFER));
        byte[] part = body.getSection(Body.PAYLOAD);
        require(
                part.length > 0
                        && transfer.offset == offset
                        && Arrays.equals(transfer.payloadDigest, file.fileDigest),
                "the answer has no part of the task's file at offset " + offset);
        return part;
    }
}
