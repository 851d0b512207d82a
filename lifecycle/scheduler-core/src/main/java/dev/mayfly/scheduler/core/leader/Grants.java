package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Grant;
import dev.mayfly.proto.SpeedProfile;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.context.ScratchUse;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Committers;
import dev.mayfly.scheduler.core.leader.placement.StageOpener;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.leader.tables.Transactions;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;

/** Tells a worker its task, and what it needs to know of the cluster to pace itself. */
record Grants(
    LeaderContext context,
    StageOpener stages,
    FairQueue queue,
    WriteAdmission writes,
    Committers committers,
    LogRoom logRoom,
    Transactions transactions) {
  /** Until a job has lost a worker, assume that one lasts this long. */
  private static final long ASSUMED_TIME_TO_LOSS_MS = 3_600_000;

  private static final int FEW_TASKS = 4;

  void send(ExecutorProxy proxy, LiveAttempt attempt) {
    if (!proxy.connected()) {
      return;
    }

    Task task = attempt.lease.task();
    Grant.Builder grant =
        Grant.newBuilder()
            .setLease(attempt.lease.ref())
            .setEpoch(task.job().epoch())
            .setJar(task.job().spec().getJar())
            .setCode(task.stage().spec().getCode())
            .setPayload(task.payload())
            .addAllInputs(stages.inputsOf(task))
            .addAllLogged(stages.loggedFor(task))
            .setLogBytes(logRoom.shareOf(attempt.lease))
            .setOrigin(task.origin())
            .setStart(task.start())
            .setEnd(task.end())
            .setIntermediate(!mayBePublished(task.stage()))
            .setBackup(attempt.lease.isBackup())
            .setHasSlack(hasSlack(task))
            .setFastestBytesPerSecond(writes.fastestBytesPerSecond())
            .setQuickestAnswerMs(context.quickestAnswerMs())
            .setSpeeds(speedsFor(task.job()))
            .setScratchBuckets(ScratchUse.forAnAttemptAt(context, task))
            .setMayKeepFolders(true)
            .setWhole(!task.canBeCut())
            .setAlone(!task.canBeCut() && task.stage().taskCount() <= FEW_TASKS)
            .setMeanTimeToLossMs(meanTimeToLossMs(task.stage()));
    task.job().tableFolder().ifPresent(grant::setTableFolder);
    if (task.head() != null) {
      grant.setHead(task.head());
    }
    if (task.stage().commits()) {
      long nowMs = context.commitMs();
      transactions
          .basesOf(task.job())
          .forEach(base -> grant.addBases(base.toBuilder().setNowMs(nowMs)));
      if (grant.getBasesCount() > 0 && !grant.getBases(0).getOfferOnly()) {
        committers.commits(proxy, grant.getBases(0).getId());
      }
    }
    committers.hint(proxy, task).ifPresent(grant::setCommitAhead);
    Bundling.tellIfDue(context, task.job(), proxy);
    proxy.sendGrant(grant);
  }

  static boolean mayBePublished(Stage stage) {
    Stage last = stage.job().stages().getLast();
    return stage.equals(last)
        || ((last.commits() || last.job().isOpen())
            && last.spec().getInputsList().contains(stage.index()));
  }

  private SpeedProfile.Builder speedsFor(Job job) {
    ClusterSpeeds speeds = context.settings.speeds();
    return SpeedProfile.newBuilder()
        .setLinkBytesPerSecond(speeds.linkBytesPerSecond())
        .setStoreBytesPerSecond(speeds.storeBytesPerSecond())
        .setReadsPerSecond(speeds.readsPerSecond())
        .setWritesPerSecond(speeds.writesPerSecond())
        .setLatencyMs(speeds.latencyMs())
        .setScratchBuckets(ScratchUse.all(context))
        .setShare(queue.shareOfCluster(job));
  }

  private boolean hasSlack(Task task) {
    Stage stage = task.stage();
    return task.merge() != null
        || (stage.merges() != null && task.canBeCut())
        || stage.taskCount() - stage.finishedCount() - stage.leases().size()
            >= context.settings.slots();
  }

  /**
   * One loss says little, but after several the assumption counts for next to nothing. A wide stage
   * gets its grants in its first seconds, when a few bad starts would pass for a bad night. So it
   * assumes one more sound life for every hundred workers.
   */
  long meanTimeToLossMs(Stage stage) {
    if (stage.spec().hasMerges()) {
      // Each checkpoint of a merge writes its groups once more, which costs more than a rare redo.
      return 100 * ASSUMED_TIME_TO_LOSS_MS;
    }
    long lives = stage.job().tally(Tally.LOST) + 1;
    long assumed = Math.min(stage.taskCount(), context.settings.slots()) / 100;
    long livedMs = queue.usedMs(stage.job()) + ASSUMED_TIME_TO_LOSS_MS / (lives * lives);
    return (livedMs + assumed * ASSUMED_TIME_TO_LOSS_MS) / (lives + assumed);
  }
}
