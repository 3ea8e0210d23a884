import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.List;
import java.util.Scanner;
import org.tallynet.keyboard.Keyboard;
import org.tallynet.keyboard.KeyboardApplication;
import org.tallynet.keyboard.KeyboardTask;
import org.tallynet.voter.KeyPairSigningKey;
import org.tallynet.voter.Phone;
import org.tallynet.voter.Task;

/**
 * {@code DIRECTORY visit BACKLOG} runs one visit, and another for each line of its input; 0 is no
 * limit. {@code DIRECTORY suggest PREFIX MESSAGE...} prints a line of suggestions for each message.
 */
public final class KeyboardDriver extends KeyboardApplication {
    private final Path directory;

    private KeyboardDriver(Path directory, KeyboardTask task) {
        super(directory.toFile(), task);
        this.directory = directory;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Paths.get(arguments[0]);
        KeyboardTask task =
                KeyboardTask.decodeFile(Files.readAllBytes(directory.resolve("shared.task")));
        KeyboardDriver application = new KeyboardDriver(directory, task);
        if (arguments[1].equals("suggest")) {
            Keyboard keyboard = application.loadKeyboard();
            for (int index = 3; index < arguments.length; index++) {
                List<String> words = keyboard.suggestWords(arguments[index], arguments[2], 10);
                System.out.println(String.join(" ", words));
            }
            return;
        }
        Phone phone = new Phone(directory.toFile(),
                Files.readAllBytes(directory.resolve("server_list.bin")),
                new Task(task.getProbeCount(), task.getClassCount(), task.getDigest()),
                KeyPairSigningKey.loadOrCreate(directory.toFile()));
        if (!phone.hasTicket()) {
            phone.storeTicket(Files.readAllBytes(directory.resolve("ticket.bin")));
        }
        if (!arguments[2].equals("0")) phone.setBacklog(Integer.parseInt(arguments[2]));
        System.out.println(phone.runVisit(application, 120_000));
        for (Scanner input = new Scanner(System.in); input.hasNextLine(); input.nextLine()) {
            System.out.println(phone.runVisit(application, 120_000));
        }
    }

    @Override
    protected Iterable<String> readMessages() throws IOException {
        return Files.readAllLines(directory.resolve("messages.txt"));
    }

    @Override
    public void reportViolation(String description, List<byte[]> certificates) {
        throw new AssertionError(description);
    }
}
