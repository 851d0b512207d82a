package dev.mayfly.simulation.check;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.core.Effect;

/** Log records in a line each. */
public final class Trace {
  private Trace() {}

  public static String of(Effect.Applied applied) {
    LogRecord record = applied.record();
    String detail =
        switch (record.getChangeCase()) {
          case RESERVE -> record.getReserve().getJob() + " " + record.getReserve().getKey();
          case SUBMIT -> record.getSubmit().getJob();
          case CANCEL -> record.getCancel().getJob();
          case RAISE_LIMITS -> record.getRaiseLimits().getJob();
          case DROP_WORK -> record.getDropWork().getJob();
          case GRANT -> of(record.getGrant(), applied.token());
          case COMMIT -> of(record.getCommit().getCommit());
          case END_LEASE -> of(record.getEndLease());
          case SPLIT -> of(record.getSplit());
          case ROLL_BACK -> String.join(" ", record.getRollBack().getKeysList());
          case PLAN_MERGE ->
              record.getPlanMerge().getParts()
                  + " parts of "
                  + record.getPlanMerge().getInputsList();
          case DROP_MERGE ->
              record.getDropMerge().getJob() + " task " + record.getDropMerge().getTask();
          case SEAL -> record.getSeal().getJob();
          case PUBLISH -> record.getPublish().getJob();
          case FAIL -> record.getFail().getJob() + " " + record.getFail().getReason();
          case RELEASE -> record.getRelease().getJob() + " " + record.getRelease().getTryId();
          case BILL -> record.getBill().getJob() + " " + record.getBill().getMillis() + " ms";
          case PRUNED -> record.getPruned().getJob();
          case EXPIRE -> record.getExpire().getJob();
          case SWEPT -> record.getSwept().getJob();
          case FORGET -> record.getForget().getJob();
          case VOUCH -> record.getVouch().getStepCase().name();
          case ADOPT -> record.getAdopt().getJob();
          case PUT -> record.getPut().getToken() + " " + record.getPut().getStepCase().name();
          case CATALOG -> record.getCatalog().getJob() + " " + record.getCatalog().getStepCase();
          default -> "";
        };
    return "log: " + record.getChangeCase().name() + " " + applied.outcome() + " " + detail;
  }

  private static String of(GrantLease grant, long token) {
    return "%s/%s/%s attempt %s to %s"
        .formatted(grant.getJob(), grant.getStage(), grant.getTask(), token, grant.getWorker());
  }

  private static String of(Commit commit) {
    return of(commit.getLease())
        + " "
        + commit.getKind().name()
        + " at "
        + commit.getCheckpoint().getPosition();
  }

  private static String of(EndLease end) {
    return "%s %s, charged %s: %s"
        .formatted(
            of(end.getLease()),
            end.getEnding().name(),
            end.getCharge(),
            end.getFailure().getMessage());
  }

  private static String of(SplitTask split) {
    return "%s/%s/%s at %s"
        .formatted(split.getJob(), split.getStage(), split.getTask(), split.getCutsList());
  }

  private static String of(LeaseRef lease) {
    return "%s/%s/%s attempt %s"
        .formatted(lease.getJob(), lease.getStage(), lease.getTask(), lease.getToken());
  }
}
