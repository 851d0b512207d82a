package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Faults that need a real process: kill -9, a pause, and writes that the kernel refuses. */
@Timeout(120)
@Isolated("A process that is being started keeps the listeners of other tests open for a moment")
class ProcessTest {
  @TempDir Path root;
  private final Map<String, Process> processes = new HashMap<>();
  private final List<Thread> readers = new ArrayList<>();
  private final List<String> printed = new CopyOnWriteArrayList<>();

  @AfterEach
  void killAll() throws InterruptedException {
    for (Process process : processes.values()) {
      // Through the handle, which leaves the output open to be read to its end.
      process.toHandle().destroyForcibly();
      process.waitFor();
    }
    for (Thread reader : readers) {
      reader.join();
    }
  }

  @Test
  void nothingAcknowledgedIsLostToAPausedAndThenAKilledLeader() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      for (Member member : members.addresses) {
        launch(members, member.name(), 100, "unlimited");
      }
      String first = awaitWriterOtherThan("nobody");
      signal("STOP", first);
      String second = awaitWriterOtherThan(first);
      signal("CONT", first);
      signal("KILL", second);
      awaitWriterOtherThan(second);
      killAll();
      assertThat(root.resolve(first + ".log")).content().doesNotContain("Failed to step down");

      for (Member member : members.addresses) {
        members.start(member.name());
      }
      assertThat(members.leader().ledger().entries()).containsAll(printed);
    }
  }

  @Test
  void aMemberThatCannotWriteStopsWithTheCauseAndLosesNothing() throws Exception {
    try (Members members = new Members(root, "a")) {
      launch(members, "a", 100_000, "3000");
      assertThat(processes.get("a").waitFor()).isEqualTo(1);
      killAll();
      assertThat(printed.removeLast())
          .startsWith("failed: the log in " + members.dir("a") + " has stopped");
      assertThat(printed).isNotEmpty();

      members.start("a");
      assertThat(members.leader().ledger().entries()).containsAll(printed);
    }
  }

  private void launch(Members members, String name, int entryBytes, String fileLimitKib)
      throws IOException {
    List<String> command =
        new ArrayList<>(List.of("bash", "-c", "ulimit -f $0; exec \"$@\"", fileLimitKib));
    command.add(System.getProperty("java.home") + "/bin/java");
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), MemberProcess.class.getName()));
    command.addAll(List.of(members.dir(name).toString(), name, Integer.toString(entryBytes)));
    members.addresses.forEach(member -> command.add(AddressBook.format(member)));
    Process process =
        new ProcessBuilder(command).redirectError(root.resolve(name + ".log").toFile()).start();
    processes.put(name, process);
    readers.add(
        Thread.ofPlatform().start(() -> process.inputReader().lines().forEach(printed::add)));
  }

  private String awaitWriterOtherThan(String name) {
    int before = printed.size();
    Members.await(
        "commits by another than " + name,
        () -> printed.size() > before + 20 && !printed.getLast().startsWith(name));
    return printed.getLast().substring(0, 1);
  }

  private void signal(String signal, String name) throws Exception {
    String command = "kill -" + signal + " " + processes.get(name).pid();
    assertThat(new ProcessBuilder("bash", "-c", command).start().waitFor()).isZero();
  }
}
