package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.scheduler.api.LevelStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mayfly level}. */
@Command(description = "Show the level of the cluster's formats, or raise it after an upgrade.")
public final class LevelCommand extends ReportingCommand {
  @Option(
      names = "--raise",
      paramLabel = "LEVEL",
      description = "Move to this level. No earlier release can run the cluster afterwards.")
  private @Nullable Integer raise;

  @Override
  protected boolean run() throws IOException {
    LevelStatus status = raise == null ? api().level() : api().raiseLevel(raise);
    report(status, describe(status));
    return true;
  }

  static List<String> describe(LevelStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add("the cluster is at level " + status.level());
    status.members().forEach((url, release) -> lines.add(url + ": " + release));
    status
        .jobs()
        .forEach((level, jobs) -> lines.add("unfinished jobs of level " + level + ": " + jobs));
    status
        .obstacles()
        .forEach(obstacle -> lines.add("level " + status.highest() + " must wait: " + obstacle));
    if (status.level() < status.highest() && status.obstacles().isEmpty()) {
      lines.add("'mayfly level --raise " + status.highest() + "' completes the upgrade");
    }
    return lines;
  }
}
