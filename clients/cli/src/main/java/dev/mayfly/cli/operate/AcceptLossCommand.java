package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.Refusal;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mayfly accept-loss}. */
@Command(
    description = {
      "Go on with a log or a bucket that has lost history, or take over another cluster's bucket.",
      "Unfinished jobs fail, and nothing that is published is deleted."
    })
public final class AcceptLossCommand extends Subcommand {
  @Option(
      names = "--give-up-commits",
      description =
          "Go on although an object of a table is missing. That costs the later commits, or leaves"
              + " the table damaged.")
  private boolean giveUpCommits;

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      try {
        client.api().requireCurrent();
        terminal().print("the log and the bucket agree, so there is no loss to accept");
        return true;
      } catch (RefusedException e) {
        if (e.refusal().reason() != Refusal.Reason.STALE) {
          throw e;
        }
      }
      client.api().acceptLoss(giveUpCommits);
      terminal().print("the loss is accepted; the cluster goes on with what it has now");
      return true;
    }
  }
}
