import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.Arrays;
import java.util.List;
import org.tallynet.keyboard.KeyboardApplication;
import org.tallynet.keyboard.KeyboardTask;
import org.tallynet.voter.KeyPairSigningKey;
import org.tallynet.voter.Phone;
import org.tallynet.voter.Task;

/** A keyboard whose directory has server_list.bin, ticket.bin, shared.task and messages.txt. */
public final class KeyboardPhone extends KeyboardApplication {
    private final Path directory;

    private KeyboardPhone(Path directory, KeyboardTask task) {
        super(directory.toFile(), task);
        this.directory = directory;
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 1 && arguments.length != 3) {
            System.err.println("usage: KeyboardPhone DIRECTORY                   (one visit)");
            System.err.println("       KeyboardPhone DIRECTORY MESSAGE PREFIX    (suggestions)");
            System.exit(2);
        }
        Path directory = Paths.get(arguments[0]);
        KeyboardTask task =
                KeyboardTask.decodeFile(Files.readAllBytes(directory.resolve("shared.task")));
        KeyboardPhone application = new KeyboardPhone(directory, task);
        if (arguments.length == 3) {
            application.loadKeyboard()
                    .suggestWords(arguments[1], arguments[2], 3)
                    .forEach(System.out::println);
            return;
        }
        Phone phone = new Phone(directory.toFile(),
                Files.readAllBytes(directory.resolve("server_list.bin")),
                new Task(task.getProbeCount(), task.getClassCount(), task.getDigest()),
                KeyPairSigningKey.loadOrCreate(directory.toFile()));
        if (!phone.hasTicket()) {
            phone.storeTicket(Files.readAllBytes(directory.resolve("ticket.bin")));
        }
        System.out.println(phone.runVisit(application, 60_000));
    }

    /** Invalid bytes become U+FFFD, so their chunk is never spelled. */
    @Override
    protected Iterable<String> readMessages() throws IOException {
        byte[] text = Files.readAllBytes(directory.resolve("messages.txt"));
        return Arrays.asList(new String(text, StandardCharsets.UTF_8).split("[\r\n]"));
    }

    @Override
    public void reportViolation(String description, List<byte[]> certificates) {
        System.err.println(description);
    }
}
