package dev.mayfly.cluster;

import dev.mayfly.protocol.Release;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Mayfly's programs on this machine: a built checkout, or an unpacked release.
 *
 * @param home the folder that holds the {@code mayfly} script
 */
public record Installation(Path home) {
  /** As in the root pom. */
  public static final String VERSION = "0.7.0";

  private static final String WORKER_CACHE = "cache";

  /** The folders of a checkout that hold modules. The other modules are at its top. */
  private static final List<String> MODULE_GROUPS =
      List.of("lifecycle", "dataflow", "clients", "common", "stand-ins", "verify");

  private static final List<String> SERVER_JVM =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          // Most of a job's path runs a few times for each job. By default the first hundred jobs
          // would run it in the interpreter.
          "-XX:Tier3InvocationThreshold=20",
          "-XX:Tier3MinInvocationThreshold=10",
          "-XX:Tier0InvokeNotifyFreqLog=4",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  /** Finds the one that the property {@code mayfly.home} names, or else that this class is in. */
  public static Installation find() {
    String named = System.getProperty("mayfly.home");
    if (named != null) {
      return new Installation(Path.of(named).toAbsolutePath().normalize());
    }
    for (Path folder = ownLocation(); folder != null; folder = folder.getParent()) {
      if (Files.isRegularFile(folder.resolve("scripts/java-home"))) {
        return new Installation(folder);
      }
    }
    throw new IllegalStateException("cannot find Mayfly's programs; set -Dmayfly.home");
  }

  /** A program of the JDK that this process runs on. */
  public static String jdkTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  /** The folder of a module's JAR. */
  public Path folder(String module) {
    if (!Files.exists(home.resolve("pom.xml"))) {
      return home.resolve("lib").resolve(module);
    }
    return MODULE_GROUPS.stream()
        .map(group -> home.resolve(group).resolve(module))
        .filter(folder -> Files.exists(folder.resolve("pom.xml")))
        .findFirst()
        .orElse(home.resolve(module))
        .resolve("target");
  }

  /** A module's JAR, which must have been built. */
  public Path jar(String module) throws IOException {
    Path jar = pathOf(module);
    if (!Files.exists(jar)) {
      throw new IOException(jar + " is missing; build it with 'mvn package -DskipTests'");
    }
    return jar;
  }

  private Path pathOf(String module) {
    return folder(module).resolve("mayfly-" + module + "-" + VERSION + ".jar");
  }

  /** The command that runs a role, up to its own options. */
  public List<String> command(Role role, List<String> javaOptions) throws IOException {
    List<String> command = new ArrayList<>(List.of(jdkTool("java")));
    command.addAll(SERVER_JVM);
    command.add(role == Role.HOST ? "-Xmx1g" : "-Xmx2g");
    command.addAll(javaOptions);
    command.addAll(List.of("-jar", jar(role.module()).toString()));
    if (role == Role.PLATFORM || role == Role.HOST) {
      command.add(role.toString());
    }
    return command;
  }

  /**
   * The last arguments of a host agent that runs this installation's workers. If their cache is
   * missing the host trains it while they run, since that takes minutes on a busy machine.
   */
  public List<String> workerArguments() throws IOException {
    List<String> arguments = new ArrayList<>();
    arguments.add("--alias=" + Release.aliasOf(Release.CURRENT.level()));
    if (AotCache.isDue(workerJvm(), jar("worker"), WORKER_CACHE)) {
      List<String> jvm = List.of(jdkTool("java"), "-XX:+UseSerialGC", "-Dmayfly.home=" + home);
      List<String> program = List.of("-jar", pathOf("cli").toString(), "prepare", "--workers");
      Stream.concat(jvm.stream(), program.stream())
          .forEach(word -> arguments.add("--prepare=" + word));
    }
    arguments.add("--");
    arguments.addAll(workerCommandNow());
    return arguments;
  }

  /** Returns when the workers have their start-up cache, if this installation can hold one. */
  public Optional<Path> prepareWorkers() throws IOException {
    return AotCache.ensure(workerJvm(), jar("worker"), WORKER_CACHE, "--train");
  }

  private List<String> workerJvm() {
    return List.of(jdkTool("java"), "@" + folder("worker").resolve("worker.args"));
  }

  /** The command that a host agent runs for each sandbox. The first call after a build is slow. */
  public List<String> workerCommand() throws IOException {
    var _ = prepareWorkers();
    return workerCommandNow();
  }

  private List<String> workerCommandNow() throws IOException {
    Path jar = jar("worker");
    List<String> command = new ArrayList<>(workerJvm());
    AotCache.expected(workerJvm(), jar, WORKER_CACHE)
        .ifPresent(cache -> command.add("-XX:AOTCache=" + cache));
    command.add("-XX:MaxRAM={memory}m");
    command.addAll(
        List.of("-Djava.io.tmpdir={tmp}", "-Dmayfly.ownTmpdir=true", "-jar", jar.toString()));
    return command;
  }

  private static Path ownLocation() {
    try {
      return Path.of(
          Installation.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException("the JVM gave a class a malformed location", e);
    }
  }
}
