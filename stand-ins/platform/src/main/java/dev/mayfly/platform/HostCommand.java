package dev.mayfly.platform;

import dev.mayfly.platform.host.HostSettings;
import dev.mayfly.platform.host.Preparation;
import dev.mayfly.platform.host.Programs;
import dev.mayfly.platform.host.Uplink;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "host", description = "Join a platform and run its workers on this machine.")
final class HostCommand implements Callable<Integer> {

  @Option(names = "--name", required = true, description = "What reports call this host.")
  String name;

  @Option(names = "--dir", required = true, description = "For workers' output and folders.")
  Path folder;

  @Option(names = "--platform", required = true, paramLabel = "URL")
  URI platform;

  @Option(names = "--slots", description = "Invocations at once. Default: ${DEFAULT-VALUE}.")
  int slots = 2000;

  @Option(
      names = "--starts-at-once",
      description =
          "Processes that may be starting up at once; 0 is no limit. Default: one a core.")
  int startsAtOnce = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--alias",
      description = "The functions' alias that WORKER serves. Default: every alias.")
  String alias = "";

  @Option(
      names = "--prepare",
      paramLabel = "WORD",
      description =
          "The next word of a command that runs beside the first workers, such as one that"
              + " trains their start-up cache.")
  List<String> preparation = new ArrayList<>();

  @Parameters(
      arity = "1..*",
      paramLabel = "WORKER",
      description =
          "After --, the worker's command line. {tmp} stands for its own folder, and {memory} for"
              + " its megabytes.")
  List<String> worker;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (slots < 1) {
      throw new IllegalArgumentException("--slots must be at least 1");
    }
    if (startsAtOnce < 0) {
      throw new IllegalArgumentException("--starts-at-once can't be negative");
    }
    // The kernel ends the workers with their host, but not the programs that their jobs started.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    Path lockFile = Files.createDirectories(folder).resolve("lock");
    try (FileChannel lock =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new IOException("another host is using " + folder);
      }
      Programs programs = Programs.deploy(folder, new Programs.Program(alias, worker));
      if (!preparation.isEmpty()) {
        Preparation.start(preparation, Duration.ofMinutes(1));
      }
      var settings = new HostSettings(name, folder, slots, startsAtOnce, programs, System.getenv());
      new Uplink(platform, settings, () -> System.out.println("ready " + name)).run();
    }
    return 0;
  }
}
