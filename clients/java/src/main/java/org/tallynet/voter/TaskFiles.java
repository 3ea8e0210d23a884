package org.tallynet.voter;

import static org.tallynet.voter.FormatException.require;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.tallynet.voter.Gateways.RoundsReplaced;
import org.tallynet.voter.Records.Result;
import org.tallynet.voter.Records.TaskFile;
import org.tallynet.voter.Records.Transfer;
import org.tallynet.voter.ServerList.Server;

/** The tasks that the held results name, and GET /v1/task, which may take several visits. */
final class TaskFiles {
    private static final String PREFIX = "download-";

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
        return file != null && hasTask(file.task) ? file.fileDigest : new byte[0];
    }

    /** The application gets each task before the labels or the vote of its first round. */
    void fetchNextTask(Server server) throws IOException, ServerFailure, RoundsReplaced {
        if (state.finalResult != null) deliverFile(server, state.finalResult.statement.nextTask);
    }

    /** A recovery discards the result that names the open task, and can undo a later switch. */
    void fetchRestoredTask(Server server, Task task)
            throws IOException, ServerFailure, RoundsReplaced {
        if (state.finalResult != null || state.lastFinalRound == 0) return;
        if (!application.acceptsTaskFiles() || hasTask(task)) return;
        String query = "&decided=1&after=" + (state.lastFinalRound - 1);
        Gateways.Answer answer = gateways.sendRequest(server, "state", query, null);
        Result result = new Result(gateways.verifyCertificate(answer).statement);
        require(
                result.roundNumber == state.lastFinalRound,
                "round_number is " + result.roundNumber + "; expected " + state.lastFinalRound);
        deliverFile(server, result.nextTask);
    }

    void fetchAnnouncedTask(Server server) throws IOException, ServerFailure, RoundsReplaced {
        deliverFile(server, findAnnouncedTask());
    }

    private TaskFile findAnnouncedTask() {
        HeldResult held = state.decidedResult == null ? state.finalResult : state.decidedResult;
        return held == null ? null : held.statement.announcedTask;
    }

    /** A file that the application cannot use is kept, so that it is downloaded only once. */
    private void deliverFile(Server server, TaskFile file)
            throws IOException, ServerFailure, RoundsReplaced {
        if (file == null || file.fileSize == 0) return;
        if (!application.acceptsTaskFiles() || hasTask(file.task)) return;
        File target = new File(phone.directory, PREFIX + Crypto.formatHex(file.fileDigest));
        try (DirectoryStream<Path> paths =
                        Files.newDirectoryStream(phone.directory.toPath(), PREFIX + "*")) {
            for (Path path : paths) {
                if (!path.equals(target.toPath())) Files.delete(path);
            }
        }
        // It is not synced, since a crash can only fail the verification.
        try (FileOutputStream output = new FileOutputStream(target, true)) {
            while (target.length() < file.fileSize) {
                output.write(fetchPart(server, file, target.length()));
            }
        }
        byte[] content = Files.readAllBytes(target.toPath());
        boolean isIntact = Arrays.equals(Crypto.computeHash(content), file.fileDigest);
        if (isIntact) application.acceptTaskFile(file.task, content);
        if (!isIntact || hasTask(file.task)) Files.delete(target.toPath());
        require(isIntact, "the task's file does not match file_digest");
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
