import dev.mayfly.cli.Main;
import dev.mayfly.cli.text.Terminal;
import java.io.OutputStream;

/**
 * A client that is already running. It reads command lines whose words are parted by tabs, runs
 * each from its text as the command would, and prints its exit status.
 */
final class Client {
  void main() {
    Terminal terminal = new Terminal(OutputStream.nullOutputStream(), System.err, 0);
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      IO.println(Main.run(terminal, line.split("\t")));
    }
  }
}
