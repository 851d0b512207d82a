package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.server.loop.Driver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a view hides out of its readers' errors. A task that fails quotes the value that it
 * met, which may be in a hidden column or row. Each method blocks its caller.
 */
record Secrecy(Driver driver) {
  private static final String HIDDEN =
      "only a trusted user can see why, since that may quote data which a view hides";

  /** Marks a plan if its user is not trusted, and may not read all of its tables directly. */
  JobSpec marked(Access access, JobSpec spec, @Nullable Transaction transaction) {
    if (access.trusted()
        || transaction == null
        || transaction.reads().stream().noneMatch(Read::indirect)) {
      return spec;
    }
    List<Read> direct =
        transaction.reads().stream()
            .map(read -> new Read(read.id(), read.version(), false))
            .toList();
    // The writes tell a refresh, which needs no right to its view's old rows, from a read of them.
    var withoutViews = new Transaction(direct, transaction.writes(), transaction.key());
    boolean hides =
        await(
            driver.query(
                core -> {
                  var catalog = new CatalogView(core.state().catalog().served());
                  return direct.stream().anyMatch(read -> catalog.byId(read.id()) == null)
                      || catalog.rightsOf(access.caller()).denial(withoutViews).isPresent();
                }));
    return spec.toBuilder().setConfidential(hides).build();
  }

  JobStatus shown(Access access, JobStatus job) {
    // A plan's shape follows from its tables' bounds, so even one that never ran tells of values.
    boolean denied = job.commit() != null && job.commit().outcome() == CommitStatus.Outcome.DENIED;
    return (denied && !access.trusted()) || hides(access, job.id()) ? job.concealed(HIDDEN) : job;
  }

  List<Attempt> shown(Access access, String job, List<Attempt> attempts) {
    return hides(access, job) ? attempts.stream().map(Attempt::withoutDetail).toList() : attempts;
  }

  private boolean hides(Access access, String id) {
    return !access.trusted()
        && await(
            driver.query(
                core -> {
                  Job job = core.state().job(id);
                  return job == null || job.spec().getConfidential();
                }));
  }
}
