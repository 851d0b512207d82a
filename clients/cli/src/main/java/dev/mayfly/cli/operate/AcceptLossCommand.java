package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.scheduler.api.AcceptedLoss;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.statements.DeletionRenewal;
import dev.mayfly.statements.Launch;
import dev.mayfly.statements.QueryOutput;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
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
    try (MayflyClient client = connectToRepair()) {
      boolean isLost = hasLostHistory(client);
      // An earlier run may have ended before it had printed the costs, or renewed the deletions.
      AcceptedLoss accepted = client.api().acceptLoss(giveUpCommits);
      accepted
          .givenUp()
          .forEach(line -> terminal().note((isLost ? "" : "earlier ") + "given up: " + line));
      terminal()
          .print(
              isLost
                  ? "the loss is accepted; the cluster goes on with what it has now"
                  : "the log and the bucket agree, so there is no loss to accept");
      accepted.toExpire().forEach(table -> renewDeletions(client, table));
      accepted
          .toRefresh()
          .forEach(
              view ->
                  terminal()
                      .note("the next refresh that changes " + view + " deletes its old rows"));
      return true;
    }
  }

  /** The cluster's secret will do if the loss has taken the profile's user with it. */
  private MayflyClient connectToRepair() throws IOException {
    try {
      if (api().me().admin()) {
        return connect();
      }
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.UNAUTHENTICATED) {
        throw e;
      }
    }
    return MayflyClient.connect(Secrets.operatorOf(folder()), WaitLimits.DEFAULT, terminal()::note);
  }

  private static boolean hasLostHistory(MayflyClient client) throws IOException {
    try {
      client.api().requireCurrent();
      return false;
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.STALE) {
        throw e;
      }
      return true;
    }
  }

  /** An expiry of no snapshot renews them. It is not awaited, since there may be no workers yet. */
  private void renewDeletions(MayflyClient client, EntryName table) {
    String expiry = DeletionRenewal.statementFor(table);
    var launch = new Launch("renew deletions", null, null, new QueryOutput.Parquet(""), _ -> {});
    try {
      var _ = new Statements(client).start(expiry, Session.DEFAULT, launch);
      terminal().note("started, to go on deleting expired and dropped files: " + expiry);
    } catch (IOException | RuntimeException e) {
      terminal().note("expired and dropped files stay until this succeeds: " + expiry);
      terminal().note(String.valueOf(e.getMessage()));
    }
  }
}
