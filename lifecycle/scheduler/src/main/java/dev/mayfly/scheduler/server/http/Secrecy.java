package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.Rejection;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.KeyStatus;
import dev.mayfly.scheduler.api.SpendingStatus;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.server.loop.Driver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of an answer all that its user may not know. A task that fails quotes the value that it
 * met, which may be in a column or a row that a view hides. A job's stages, counts and cost follow
 * from its files' bounds, which cover those rows too. Each method blocks its caller.
 */
record Secrecy(Driver driver) {
  private static final String HIDDEN =
      "only a trusted user can see why, since that may quote data which a view hides";

  /** Marks a plan if its user is not trusted, and may not read all of its tables directly. */
  JobSpec marked(Access access, JobSpec planned, @Nullable Transaction transaction) {
    if (transaction == null) {
      // Nothing shows whether a view hides the table that is listed. Any other such job reads none.
      boolean lists = planned.getName().equals(SubmitRequest.LISTING);
      return planned.toBuilder().setConfidential(lists && !access.trusted()).build();
    }
    JobSpec spec = withTrust(planned, access);
    if (access.trusted() || transaction.reads().stream().noneMatch(Read::indirect)) {
      return spec;
    }

    boolean hides =
        await(
            driver.query(
                core -> {
                  var catalog = new CatalogView(core.state().catalog().served());
                  return transaction.reads().stream()
                          .anyMatch(read -> catalog.byId(read.id()) == null)
                      || catalog.rightsOf(access.caller()).hidesSomethingIn(transaction);
                }));
    return spec.toBuilder().setConfidential(hides).build();
  }

  private JobSpec withTrust(JobSpec planned, Access access) {
    var logged = planned.getTransaction().toBuilder().setUntrusted(!access.trusted());
    return planned.toBuilder().setTransaction(logged).build();
  }

  /** Every route's answer passes through here. */
  Object shown(Call call, Object answer) {
    if (call.access().trusted()) {
      return answer;
    }
    return switch (answer) {
      case JobStatus job -> shown(List.of(job)).getFirst();
      case StatementStatus statement ->
          statement.showing(shown(List.of(statement.job())).getFirst());
      case KeyStatus(String stamp, JobStatus job, String hash, String resumable) when job != null ->
          new KeyStatus(stamp, shown(List.of(job)).getFirst(), hash, resumable);
      // Only a gateway plans for such a user, and it checks each try against the one before.
      case JobSource source when !call.access().throughGateway() ->
          new JobSource(source.text(), source.cut(), "");
      case JobSearch.Found found -> new JobSearch.Found(shown(found.jobs()), found.digest());
      case JobTimes times -> hidesJobOf(call) ? times.concealed() : times;
      case List<?> list
          when !list.isEmpty()
              && (list.getFirst() instanceof Attempt || list.getFirst() instanceof Decision) ->
          hidesJobOf(call) ? List.of() : list;
      case List<?> list -> list.stream().map(each -> shown(call, each)).toList();
      // The problems are in the words of a store or a worker, which may quote anyone's keys.
      case ClusterStatus cluster -> cluster.withoutDetails();
      // Two exact sums would give away the cost of the job between them.
      case SpendingStatus spending -> spending.inCents();
      default -> answer;
    };
  }

  private List<JobStatus> shown(List<JobStatus> jobs) {
    return await(
        driver.query(
            core ->
                jobs.stream()
                    .map(job -> hides(core.state().job(job.id())) ? job.concealed(HIDDEN) : job)
                    .toList()));
  }

  private boolean hidesJobOf(Call call) {
    return await(driver.query(core -> hides(core.state().job(call.job()))));
  }

  /** Even a plan that never ran tells of values. */
  private static boolean hides(@Nullable Job job) {
    return job == null || job.spec().getConfidential() || job.rejection() == Rejection.DENIED;
  }
}
