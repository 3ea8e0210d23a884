import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.tallynet.voter.*;

/**
 * A phone whose application is java_phones.py. Each call is a JSON array on standard output, and
 * its result one line on standard input. Arguments: DIRECTORY PROBES CLASSES TASK_DIGEST.
 */
public final class RemotePhone implements Application {
    private static final int VISIT_TIMEOUT_MILLIS = 15_000;
    private static final BufferedReader INPUT = new BufferedReader(new InputStreamReader(System.in));

    private Task task;

    public static void main(String[] arguments) throws IOException {
        File directory = new File(arguments[0]);
        SigningKey key = KeyPairSigningKey.loadOrCreate(directory);
        byte[] ticket = Base64.getDecoder().decode(sendCall("ticket", encodeBytes(key.getPublicKey())));
        byte[] list = Files.readAllBytes(directory.toPath().resolve("server_list.bin"));
        RemotePhone application = new RemotePhone();
        application.task =
                new Task(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), arguments[3]);
        Phone phone = new Phone(directory, list, application.task, key);
        if (!phone.hasTicket()) {
            phone.storeTicket(ticket);
        }
        while (true) {
            String outcome;
            try {
                outcome = phone.runVisit(application, VISIT_TIMEOUT_MILLIS).name();
            } catch (RefusedException error) {
                outcome = error.code;
            }
            sendCall("outcome", '"' + outcome + '"');
        }
    }

    private static String sendCall(String name, Object... values) throws IOException {
        System.out.println("[\"" + name + "\", " + Arrays.deepToString(values) + "]");
        return INPUT.readLine().trim();
    }

    private static String encodeBytes(byte[] bytes) {
        return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    }

    private static Object[] encodeTask(Task task) {
        return new Object[] {task.probeCount, task.classCount, '"' + task.taskDigest + '"'};
    }

    @Override
    public void acceptLabels(Labels labels) throws IOException {
        sendCall("labels", labels.roundNumber, labels.classes);
    }

    @Override
    public int[] computeVote(int roundNumber) throws IOException {
        String line = sendCall("vote", roundNumber, encodeTask(task));
        return line.isEmpty() ? null : Arrays.stream(line.split(" ")).mapToInt(Integer::parseInt).toArray();
    }

    @Override
    public boolean hasTask(Task other) {
        try {
            return !sendCall("has_task", (Object) encodeTask(other)).isEmpty();
        } catch (IOException error) {
            throw new IllegalStateException(error);
        }
    }

    @Override
    public boolean acceptsTaskFiles() {
        return true;
    }

    @Override
    public void acceptTaskFile(Task other, byte[] content) throws IOException {
        sendCall("task_file", encodeTask(other), encodeBytes(content));
    }

    @Override
    public void selectTask(Task selected) {
        task = selected;
    }

    @Override
    public void discardRounds(int firstRound) throws IOException {
        sendCall("discard", firstRound);
    }

    @Override
    public void acceptParticipation(int roundNumber, boolean isCounted) throws IOException {
        sendCall("participation", roundNumber, isCounted);
    }

    @Override
    public void reportViolation(String description, List<byte[]> certificates) throws IOException {
        System.err.println(description);
        sendCall("outcome", "\"VIOLATION\"");
    }
}
