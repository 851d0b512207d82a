package dev.mayfly.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CommandLockTest {
  /** Another command, which holds the lock until its input ends. */
  static final class Holder {
    private Holder() {}

    public static void main(String[] arguments) throws IOException {
      try (CommandLock _ = CommandLock.take(Path.of(arguments[0]), "a node")) {
        System.out.println("held");
        System.in.readAllBytes();
      }
    }
  }

  @Test
  void aCommandWaitsForOneThatRunsAndNamesOneThatIsSuspended(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("lock");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process holder =
        new ProcessBuilder(java, "-cp", classes, Holder.class.getName(), file.toString()).start();
    try {
      assertThat(holder.inputReader().readLine()).isEqualTo("held");
      var waiting = new FutureTask<>(() -> CommandLock.take(file, "a node"));
      Thread.startVirtualThread(waiting);
      assertThatThrownBy(() -> waiting.get(300, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);

      Tools.run(List.of("sh", "-c", "kill -s STOP " + holder.pid()), Map.of());
      assertThatThrownBy(waiting::get)
          .hasMessageContaining("process " + holder.pid() + " was suspended");
    } finally {
      holder.destroyForcibly();
    }
    holder.waitFor();
    CommandLock.take(file, "a node").close();
  }
}
