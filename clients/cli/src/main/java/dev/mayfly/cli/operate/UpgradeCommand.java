package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.scheduler.api.LevelStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code mayfly upgrade}. */
@Command(
    description = {
      "Move the running local cluster to this installation, one node at a time.",
      "Jobs go on. The earlier release's command goes back, until the level is raised."
    })
public final class UpgradeCommand extends ReportingCommand {
  @Override
  protected boolean run() throws IOException {
    LocalCluster cluster = LocalCluster.open(folder());
    if (!LocalCluster.isShutDown(folder())) {
      // The 'up' of 0.5.0 has not said so.
      UpCommand.letOptionsStand(folder());
    }
    cluster.upgrade(terminal()::note);
    LevelStatus status = api().level();
    report(status, LevelCommand.describe(status));
    return true;
  }
}
