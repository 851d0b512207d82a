package dev.mayfly.client.http;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.Transport.Request;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.PhaseStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.api.TryHeading;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.KeyQuestion;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.api.catalog.TendedTable;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The scheduler's routes for tables and statements. They fail as {@link SchedulerApi}'s do. */
public final class CatalogApi {
  private final LeaderCalls leader;

  CatalogApi(LeaderCalls leader) {
    this.leader = leader;
  }

  /** Says how far the statement of a job has got. */
  public StatementStatus statement(String job) throws IOException {
    return leader
        .call(Request.get(SchedulerApi.path(job) + "/statement"))
        .as(StatementStatus.class);
  }

  /**
   * The same, for a caller that reports a failure. The bucket has what a retry must know by then.
   */
  public StatementStatus outcome(String job) throws IOException {
    return leader
        .call(Request.get(SchedulerApi.path(job) + "/statement?final=true"))
        .as(StatementStatus.class);
  }

  /** Leaves what a retry must know of a keyed change that has failed with no job. */
  public void leave(SendNotes notes) throws IOException {
    try {
      var _ = leader.call(Request.write("POST", "/v1/failed-sends", notes));
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.NOT_FOUND) {
        throw e;
      }
      var _ = close(TryHeading.closing(notes, System.currentTimeMillis()));
    }
  }

  /** Waits up to a second for a job to need its next phase, and shows that its sender is there. */
  public PhaseStatus phase(String job, String sender) throws IOException {
    return leader
        .call(
            Request.poll(SchedulerApi.path(job) + "/phase?sender=" + sender, Duration.ofSeconds(1)))
        .as(PhaseStatus.class);
  }

  /** Fails a job, if it still waits for that phase. */
  public void failPhase(String job, PhaseStatus.Failure failure) throws IOException {
    var _ = leader.call(Request.write("POST", SchedulerApi.path(job) + "/phase/fail", failure));
  }

  /** Settles whether a submit key has a job. If it has none, it never will. */
  public CloseRequest.Result close(CloseRequest request) throws IOException {
    return leader
        .call(Request.write("POST", "/v1/key/close", request))
        .as(CloseRequest.Result.class);
  }

  /** Resolves names, or lists, as of one place in the log and for this user. */
  public CatalogListing read(CatalogRequest request) throws IOException {
    return leader.call(Request.write("POST", "/v1/catalog/read", request)).as(CatalogListing.class);
  }

  /**
   * Says whether a statement is a repeat. It is refused as {@code CONFLICT} if the key was spent on
   * another statement, or on rows that have since gone.
   */
  public CommitKeyStatus key(CommitKey key, List<EntryName> targets) throws IOException {
    var question = new KeyQuestion(key.key(), key.statementHash(), targets);
    return leader
        .call(Request.write("POST", "/v1/catalog/key", question))
        .as(CommitKeyStatus.class);
  }

  /** For a gateway: the tables whose upkeep it is to look at. */
  public List<TendedTable> tended() throws IOException {
    return List.of(leader.call(Request.get("/v1/tended-tables")).as(TendedTable[].class));
  }

  /** For a gateway: waits a moment for work at other catalogs. */
  public List<Errand> errands() throws IOException {
    return List.of(
        leader.call(Request.poll("/v1/errands", Duration.ofSeconds(2))).as(Errand[].class));
  }

  public void report(ErrandReport report) throws IOException {
    var _ = leader.call(Request.write("POST", "/v1/errands", report));
  }

  /** The sealed commits to other catalogs whose outcomes are not known. For an administrator. */
  public List<Unsettled> unsettled() throws IOException {
    return List.of(leader.call(Request.get("/v1/unsettled")).as(Unsettled[].class));
  }

  /** Returns those that are left. */
  public List<Unsettled> decide(Unsettled.Decision decision) throws IOException {
    return List.of(
        leader.call(Request.write("POST", "/v1/unsettled", decision)).as(Unsettled[].class));
  }
}
