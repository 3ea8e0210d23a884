import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tallynet.voter.Application;
import org.tallynet.voter.KeyPairSigningKey;
import org.tallynet.voter.Labels;
import org.tallynet.voter.Phone;
import org.tallynet.voter.RefusedException;
import org.tallynet.voter.SigningKey;
import org.tallynet.voter.Task;

/**
 * A phone whose application is a directory. It reads server_list.bin, ticket.bin and vote-ROUND.txt
 * there, and writes labels-ROUND.txt. A vector is its classes, separated by white space.
 */
public final class CommandLinePhone implements Application {
    private static final String USAGE =
            "usage: CommandLinePhone key DIRECTORY\n"
                    + "       CommandLinePhone visit DIRECTORY PROBES CLASSES"
                    + " [TIMEOUT_SECONDS [BACKLOG [TASK_DIGEST]]]";
    private static final Pattern LABELS_NAME = Pattern.compile("labels-([0-9]{1,10})\\.txt");

    private final Path directory;

    private CommandLinePhone(Path directory) {
        this.directory = directory;
    }

    public static void main(String[] arguments) {
        System.exit(runCommand(arguments));
    }

    /** Returns the exit code. */
    static int runCommand(String[] arguments) {
        try {
            return dispatchCommand(arguments);
        } catch (RefusedException error) {
            System.out.println("REFUSED " + error.code);
        } catch (IOException | IllegalArgumentException error) {
            System.out.println("ERROR " + error);
        }
        return 1;
    }

    private static int dispatchCommand(String[] arguments) throws IOException {
        if (arguments.length == 2 && arguments[0].equals("key")) {
            for (byte value :
                    KeyPairSigningKey.loadOrCreate(new File(arguments[1])).getPublicKey()) {
                System.out.printf("%02x", value);
            }
            System.out.println();
        } else if (arguments.length >= 4 && arguments[0].equals("visit")) {
            new CommandLinePhone(Paths.get(arguments[1])).runVisit(arguments);
        } else {
            System.err.println(USAGE);
            return 2;
        }
        return 0;
    }

    private void runVisit(String[] arguments) throws IOException {
        String taskDigest = arguments.length > 6 ? arguments[6] : "";
        int probeCount = Integer.parseInt(arguments[2]);
        Task task = new Task(probeCount, Integer.parseInt(arguments[3]), taskDigest);
        SigningKey key = KeyPairSigningKey.loadOrCreate(directory.toFile());
        byte[] serverList = Files.readAllBytes(directory.resolve("server_list.bin"));
        Phone phone = new Phone(directory.toFile(), serverList, task, key);
        if (arguments.length > 5) {
            phone.setBacklog(Integer.parseInt(arguments[5]));
        }
        if (!phone.hasTicket()) {
            phone.storeTicket(Files.readAllBytes(directory.resolve("ticket.bin")));
        }
        double timeoutSeconds = arguments.length > 4 ? Double.parseDouble(arguments[4]) : 60;
        System.out.println(phone.runVisit(this, (long) (1000 * timeoutSeconds)));
    }

    @Override
    public void acceptLabels(Labels labels) throws IOException {
        String text =
                Arrays.stream(labels.classes)
                        .mapToObj(Integer::toString).collect(Collectors.joining(" "));
        Path temporaryPath = Files.write(directory.resolve("labels.tmp"), Arrays.asList(text));
        syncPath(temporaryPath);
        Path path = directory.resolve("labels-" + labels.roundNumber + ".txt");
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        syncPath(directory);
        System.out.println("labels " + labels.roundNumber + " " + labels.participantCount);
    }

    private static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    @Override
    public int[] computeVote(int roundNumber) throws IOException {
        Path path = directory.resolve("vote-" + roundNumber + ".txt");
        if (!Files.exists(path)) {
            return null;
        }
        String[] values = String.join(" ", Files.readAllLines(path)).trim().split("\\s+");
        return Arrays.stream(values).mapToInt(Integer::parseInt).toArray();
    }

    @Override
    public void discardRounds(int firstRound) throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                Matcher name = LABELS_NAME.matcher(path.getFileName().toString());
                if (name.matches() && Long.parseLong(name.group(1)) >= firstRound) {
                    Files.delete(path);
                }
            }
        }
        syncPath(directory);
        System.out.println("discard " + firstRound);
    }

    @Override
    public void acceptParticipation(int roundNumber, boolean isCounted) {
        System.out.println((isCounted ? "counted " : "not_counted ") + roundNumber);
    }

    @Override
    public void reportViolation(String description, List<byte[]> certificates) {
        System.out.println("violation " + certificates.size());
        System.err.println(description);
        for (byte[] certificate : certificates) {
            System.err.println(Base64.getEncoder().encodeToString(certificate));
        }
    }
}
