import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.tallynet.voter.KeyPairSigningKey;
import org.tallynet.voter.Phone;
import org.tallynet.voter.Task;

/** Opens a phone's state in a directory that reports FREE_BYTES of usable space. */
public final class FullDiskPhone {
    private FullDiskPhone() {}

    /** The arguments are DIRECTORY, PROBE_COUNT, CLASS_COUNT and FREE_BYTES. */
    public static void main(String[] arguments) throws IOException {
        @SuppressWarnings("serial")
        File directory =
                new File(arguments[0]) {
                    @Override
                    public long getUsableSpace() {
                        return Long.parseLong(arguments[3]);
                    }
                };
        Task task = new Task(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), "");
        byte[] serverList = Files.readAllBytes(directory.toPath().resolve("server_list.bin"));
        Phone phone =
                new Phone(directory, serverList, task, KeyPairSigningKey.loadOrCreate(directory));
        System.out.println(phone.hasTicket());
    }
}
