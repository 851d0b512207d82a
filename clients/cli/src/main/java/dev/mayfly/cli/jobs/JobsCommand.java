package dev.mayfly.cli.jobs;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.cli.text.Table;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code mayfly jobs}. */
@Command(description = "List jobs, the newest last.")
public final class JobsCommand extends ReportingCommand {
  @Override
  protected boolean run() throws IOException {
    List<JobStatus> jobs =
        api().jobs().stream()
            .filter(job -> !job.output().startsWith(GatewayKeys.CLOSED))
            .map(job -> job.statementGoesOn() ? job.asQueuedAgain() : job)
            .sorted(Comparator.comparingLong(JobStatus::reservedAt))
            .toList();
    Table table =
        new Table().row("JOB", "NAME", "ANALYST", "STATE", "STARTED", "TIME", "COST", "OUTPUT");
    for (JobStatus job : jobs) {
      if (removesAPrintedResult(job)) {
        continue;
      }
      table.row(
          job.id(),
          job.name(),
          job.analyst(),
          JobText.state(job),
          Amounts.moment(job.reservedAt()),
          JobText.time(job),
          Amounts.dollars(job.cost().dollars()),
          job.output()
              + (job.unverified() ? " (gone, unverified)" : job.pruned() ? " (pruned)" : ""));
    }
    report(jobs, table.lines());
    return true;
  }

  /** One follows every query that prints its rows, and tells its user nothing. */
  private static boolean removesAPrintedResult(JobStatus job) {
    return job.name().equals("rm") && job.output().startsWith(Layout.PRINTED);
  }
}
