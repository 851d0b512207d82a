package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SealJob;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.leader.tables.Transactions;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.rules.Answers;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Ends a query whose whole result is in the log, with no trip to storage after its last task. Its
 * answer counts if a look at the markers that began after its submit has found nothing wrong. That
 * look runs beside its tasks. The model is {@code answers.pml}.
 */
final class Answering {
  private static final class Look {
    final BooleanSupplier unbroken;
    boolean ended;

    Look(BooleanSupplier unbroken) {
      this.unbroken = unbroken;
    }
  }

  private final LeaderContext context;
  private final Vouching vouching;
  private final Transactions transactions;
  private final Consumer<Job> proceed;
  private final Map<Job, Look> looks = new HashMap<>();

  Answering(
      LeaderContext context, Vouching vouching, Transactions transactions, Consumer<Job> proceed) {
    this.context = context;
    this.vouching = vouching;
    this.transactions = transactions;
    this.proceed = proceed;
  }

  /** Call when a job has started, or this leader has inherited it. */
  void begin(Job job) {
    if (job.state() == JobState.RUNNING && Answers.suit(context.state, job)) {
      Look look = new Look(vouching.unbroken());
      looks.put(job, look);
      vouching.look(
          () -> {
            look.ended = true;
            if (job.readyToSeal() && Answers.canEnd(context.state, job)) {
              proceed.accept(job);
            }
          });
    }
  }

  /** Call for a job that can end so, while the bucket is trusted. */
  void end(Job job) {
    Look look = looks.get(job);
    if (look == null || (look.ended && !look.unbroken.getAsBoolean())) {
      begin(job);
    } else if (look.ended && !transactions.rejectIfDenied(job)) {
      context.propose(
          LogRecord.newBuilder()
              .setSeal(
                  SealJob.newBuilder()
                      .setJob(job.id())
                      .setEpoch(job.epoch())
                      .setAnswersAfter(context.state.catalog().lastSealed().getSequence())));
    }
  }

  /** A right may have changed while the record was on its way. */
  void decided(SealJob seal) {
    Job job = context.state.job(seal.getJob());
    if (seal.hasAnswersAfter() && job != null && job.readyToSeal()) {
      proceed.accept(job);
    }
  }

  void jobEnded(Job job) {
    looks.remove(job);
  }
}
