import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;

/** Runs each line of tab-separated arguments as a command, so that tests can share one JVM. */
public final class CommandLoop {
    public static void main(String[] arguments) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            System.out.println("exit " + CommandLinePhone.runCommand(line.split("\t")));
        }
    }
}
