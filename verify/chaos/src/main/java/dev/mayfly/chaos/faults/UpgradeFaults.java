package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.faults.Rig.Fault;
import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Takes the cluster to a made-up next release and back. The load's clients stay on this one.
 *
 * @param next where that release is installed
 */
public record UpgradeFaults(Path next) {
  /** Builds the next release, which needs a checkout. */
  public static UpgradeFaults install(Path folder) throws IOException {
    Path script = Installation.find().home().resolve("scripts/next-release");
    if (!Files.exists(script)) {
      throw new IOException(
          "this scenario builds a second release, and so runs only in a checkout");
    }
    run(script, "" + folder);
    return new UpgradeFaults(folder);
  }

  public List<Fault> all() {
    return List.of(this::upgradeAndGoBack, this::mixReleases);
  }

  private void upgradeAndGoBack(Rig rig) throws IOException, InterruptedException {
    rig.strike("upgraded", "every node", () -> withNext(rig, "upgrade"));
    rig.rest(4000, 8000);
    goBack(rig);
  }

  /** Each leader in turn is killed, and returns on the next release. */
  private void mixReleases(Rig rig) throws IOException, InterruptedException {
    for (int turn = 0; turn < 3; turn++) {
      String leader = rig.cluster().leader();
      rig.strike("leader killed and upgraded", leader, () -> rig.cluster().kill(leader));
      rig.rest(500, 1500);
      withNext(rig, "start", leader);
      rig.rest(2000, 4000);
    }
    goBack(rig);
  }

  private static void goBack(Rig rig) throws IOException, InterruptedException {
    rig.strike("gone back", "every node", () -> rig.cluster().upgrade(rig.progress()));
  }

  private void withNext(Rig rig, String... arguments) throws IOException {
    Stream<String> words =
        Stream.concat(Stream.of("--cluster=" + rig.folder()), Stream.of(arguments));
    run(next.resolve("mayfly"), words.toArray(String[]::new));
  }

  private static void run(Path program, String... arguments) throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(Stream.concat(Stream.of("" + program), Stream.of(arguments)).toList());
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = command.redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command.command() + " failed: " + output.strip());
    }
  }
}
