package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers those who ask whether the cluster is current, and the operator who accepts a loss. */
final class Inquiries {
  /** Clients repeat their requests for as long as storage is away. */
  private static final int MOST_WAITING = 10_000;

  private final LeaderContext context;
  private final Vouching vouching;
  private final Adoption adoption;
  private int waiting;

  Inquiries(LeaderContext context, Vouching vouching, Adoption adoption) {
    this.context = context;
    this.vouching = vouching;
    this.adoption = adoption;
  }

  void received(Event.Vouch request) {
    long number = request.request();
    if (waiting == MOST_WAITING) {
      context.emit(
          new Effect.Refuse(
              number, new Refusal(Refusal.Reason.UNAVAILABLE, "storage does not answer")));
      return;
    }
    waiting++;
    vouching.look(() -> looked(request.kind(), () -> answer(number)));
  }

  private void looked(Event.Vouch.Kind kind, Runnable answer) {
    boolean lost = vouching.loss() != null;
    if (kind == Event.Vouch.Kind.ACCEPT_LOSS && lost) {
      accept(answer);
    } else if (kind == Event.Vouch.Kind.MARK && !lost) {
      vouching.mark(answer);
    } else {
      answer.run();
    }
  }

  private void answer(long request) {
    waiting--;
    String loss = vouching.loss();
    context.emit(
        loss == null
            ? new Effect.Vouched(request)
            : new Effect.Refuse(request, new Refusal(Refusal.Reason.STALE, loss)));
  }

  /** A job that this log has not seen to its last sweep may have published in the lost history. */
  private void accept(Runnable answer) {
    List<Job> doubtful =
        context.state.jobs().stream()
            .filter(job -> !job.swept() && job.state() != JobState.SUCCEEDED)
            .toList();
    Set<Job> left = new HashSet<>(doubtful);
    Runnable proceed =
        () -> {
          if (left.isEmpty() && vouching.loss() == null) {
            // A repeat of this request got there first, or the right disk is back.
            vouching.mark(answer);
          } else if (left.isEmpty()) {
            context.count(Metric.LOSSES, "accepted");
            vouching.acceptLoss(answer);
          }
        };
    proceed.run();
    for (Job job : doubtful) {
      adoption.find(
          job,
          () -> true,
          version -> {
            if (version > 0) {
              adoption.adopt(job, version);
            }
            left.remove(job);
            proceed.run();
          });
    }
  }
}
