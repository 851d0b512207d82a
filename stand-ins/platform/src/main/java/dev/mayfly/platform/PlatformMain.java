package dev.mayfly.platform;

import dev.mayfly.http.Carriers;
import dev.mayfly.http.Durations;
import dev.mayfly.http.LogRotation;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** Runs the platform or a host agent in the foreground. */
@Command(
    name = "mayfly-platform",
    description = "A stand-in for AWS Lambda that can inject faults.",
    subcommands = {PlatformCommand.class, HostCommand.class})
public final class PlatformMain {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private PlatformMain() {}

  public static void main(String[] arguments) {
    LogRotation.start();
    Carriers.watch();
    CommandLine command =
        new CommandLine(new PlatformMain())
            // The worker's command line has @files that are meant for its JVM.
            .setExpandAtFiles(false)
            .registerConverter(Duration.class, Durations::parse)
            .setExecutionExceptionHandler(
                (failure, failed, _) -> {
                  if (!(failure instanceof IOException
                      || failure instanceof IllegalArgumentException)) {
                    throw failure;
                  }
                  failed.getErr().println(failed.getCommandName() + ": " + failure.getMessage());
                  return 1;
                });
    System.exit(command.execute(arguments));
  }
}
