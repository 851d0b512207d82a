package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.ChangeUsers;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.function.Consumer;

/** Applies log records to the state. */
public final class Rules {

  private final State state;
  private final AdmissionRules admission;
  private final LeaseRules leases;
  private final TaskRules tasks;
  private final MergeRules merges;
  private final OutputRules output;
  private final VouchingRules vouching;
  private final WaitRules waits;
  private final LevelRules levels;
  private final CommitRules commits;
  private final LimitRules limits;
  private final ResumeRules resumes;

  /** Every change that a record makes is passed to {@code changes}, which must only collect it. */
  public Rules(State state, Consumer<Change> changes) {
    this.state = state;
    Endings endings = new Endings(state, changes);
    admission = new AdmissionRules(state, changes, endings);
    merges = new MergeRules(state, changes, endings);
    leases = new LeaseRules(state, changes, endings, merges);
    tasks = new TaskRules(state, changes, endings, merges);
    vouching = new VouchingRules(state, endings);
    output = new OutputRules(state, changes, endings);
    waits = new WaitRules(state);
    limits = new LimitRules(state);
    resumes = new ResumeRules(state, endings);
    levels = new LevelRules(state);
    commits = new CommitRules(state, changes, endings);
  }

  /** Begins an entry. A later release may have founded the cluster at its own oldest level. */
  public void enter(int level) {
    state.level = Math.max(state.level, level);
  }

  private Verdict changeUsers(ChangeUsers change) {
    if (state.level < UserDirectory.LEVEL
        || (change.hasBasis() && change.getBasis() != state.users.basis())) {
      return Verdict.REFUSED;
    }
    UserDirectory before = state.users;
    state.users = before.with(change.getUsersList());
    return state.users.equals(before) ? Verdict.REPEAT : Verdict.DONE;
  }

  /** Applies one record, whole or not at all. */
  public Verdict apply(LogRecord record) {
    long at = record.getAtMs();
    state.spending().advance(at);
    state.drains().advance(at);
    return switch (record.getChangeCase()) {
      case SET_CAP -> state.spending().set(record.getSetCap()) ? Verdict.DONE : Verdict.REFUSED;
      case DRAIN_HOST -> state.drains().drain(record.getDrainHost(), at);
      case USERS -> changeUsers(record.getUsers());
      case RAISE_LEVEL -> levels.raise(record.getRaiseLevel());
      case RAISE_LIMITS -> limits.raise(record.getRaiseLimits());
      case DROP_WORK -> resumes.drop(record.getDropWork(), at);
      case RESERVE ->
          levels.reserve(record.getReserve(), request -> admission.reserve(request, at));
      case SUBMIT -> levels.submit(record.getSubmit(), request -> admission.submit(request, at));
      case CANCEL -> admission.cancel(record.getCancel(), at);
      case RELEASE -> admission.release(record.getRelease(), at);
      case EXPIRE -> admission.expire(record.getExpire(), at);
      case GRANT -> leases.grant(record.getGrant(), at);
      case COMMIT -> leases.commit(record.getCommit(), at);
      case END_LEASE -> leases.end(record.getEndLease(), at);
      case BILL -> {
        waits.count(record.getBill());
        yield leases.bill(record.getBill());
      }
      case SPLIT -> tasks.split(record.getSplit());
      case ROLL_BACK -> tasks.rollBack(record.getRollBack(), at);
      case PLAN_MERGE -> merges.plan(record.getPlanMerge());
      case DROP_MERGE -> merges.drop(record.getDropMerge(), at);
      case SEAL -> output.seal(record.getSeal(), at);
      case PUBLISH -> output.publish(record.getPublish(), at);
      case FAIL -> output.fail(record.getFail(), at);
      case SWEPT -> output.markSwept(record.getSwept());
      case PRUNED -> output.markPruned(record.getPruned());
      case FORGET -> output.forget(record.getForget());
      case VOUCH -> {
        if (record.getVouch().hasSuspect() || record.getVouch().hasAcceptLoss()) {
          state.stamp = record.getRequest();
        }
        yield vouching.vouch(record.getVouch(), at);
      }
      case CATALOG -> commits.apply(record.getCatalog(), at);
      case PUT -> state.puts().apply(record.getPut(), at);
      case ADOPT -> vouching.adopt(record.getAdopt(), at);
      case CHANGE_NOT_SET ->
          throw new IllegalStateException("the log holds a record from a newer Mayfly; upgrade");
    };
  }
}
