package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Dismiss;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Welcome;
import dev.mayfly.protocol.Limits;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.failures.Budgets;
import dev.mayfly.scheduler.core.leader.failures.Expiry;
import dev.mayfly.scheduler.core.leader.fleet.Fleet;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.leader.tables.Transactions;
import dev.mayfly.scheduler.core.report.Timeline;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Task;

/** Takes in what workers and the platform say. Nothing here decides whether a commit counts. */
record Reception(
    LeaderContext context,
    Executors executors,
    Workforce workforce,
    Fleet fleet,
    Expiry expiry,
    Budgets budgets,
    Attempts attempts,
    Recovery recovery,
    Vouching vouching,
    Transactions transactions,
    Timeline timeline) {
  void dialled(Event.Dialled dial) {
    Hello hello = dial.hello();
    if (hello.getLease().getToken() > context.state.lastToken()) {
      // Another member has granted leases since this one led.
      context.emit(new Effect.Close(dial.connection()));
      return;
    }
    boolean known = executors.knows(dial.worker());
    if (!known && dial.ticketExpired()) {
      turnAway(dial, Dismiss.newBuilder().setReason("the ticket has expired"));
      return;
    }
    int level = context.classes.level(hello.getProtocolVersion());
    WorkerClass workerClass =
        fleet
            .classOf(dial.invocation())
            .orElseGet(() -> context.classes.ofWorker(level, hello.getMemoryMb()));
    if (workerClass.level() != level) {
      String reason =
          "the function's alias %s gave a worker of level %d; point it at the right release"
              .formatted(Release.aliasOf(workerClass.level()), level);
      turnAway(dial, Dismiss.newBuilder().setReason(reason).setRefused(true));
      return;
    }
    context.count(Metric.DIAL_BACKS, known ? "redial" : "first");
    ExecutorProxy proxy =
        executors.obtain(dial.worker(), hello.getHost(), workerClass, hello.getMemoryMb());
    // It is dialling, so a reported end was that of another run of its invocation.
    proxy.reportEnd(null);
    expiry.endIfOverdue(proxy);
    expiry.dialled(proxy);
    executors.attach(proxy, dial.connection(), dial.invocation());
    proxy.heard();
    proxy.reportTimeLeft(hello.getTimeLeftMs());
    if (!hello.getDedicatedTo().isEmpty()) {
      proxy.dedicateTo(hello.getDedicatedTo());
    }
    if (hello.getCommitter()) {
      proxy.becomeCommitter();
    }
    budgets.seen(proxy.host());
    boolean late = !known && fleet.isOverdue(dial.invocation());
    if (!known) {
      fleet.dialled(dial.invocation());
    }
    proxy.send(
        ToWorker.newBuilder()
            .setWelcome(
                Welcome.newBuilder()
                    .setHeartbeatMs(context.settings.heartbeat().toMillis())
                    .setLeaseMs(context.settings.lease().toMillis())));
    reconcile(proxy, hello);
    if (late) {
      workforce.cameLate(proxy);
    }
    workforce.update(proxy);
  }

  private void turnAway(Event.Dialled dial, Dismiss.Builder dismissal) {
    context.count(Metric.DIAL_BACKS, "refused");
    if (dial.hello().hasLease() && !endedByHolder(dial.hello().getLease())) {
      fenced(dial.hello().getLease().getToken(), "hello");
    }
    context.send(dial.connection(), ToWorker.newBuilder().setDismiss(dismissal));
    context.emit(new Effect.Close(dial.connection()));
  }

  /** Repeats whatever the worker may have missed while it was away. */
  private void reconcile(ExecutorProxy proxy, Hello hello) {
    long claimed = hello.getLease().getToken();
    LiveAttempt attempt = proxy.attempt();
    if (claimed != 0 && proxy.attempt(claimed) == null) {
      if (endedByHolder(hello.getLease())) {
        // It will repeat its last commit, and get the same answer.
        proxy.released(claimed);
      } else {
        fenced(claimed, "hello");
        proxy.tellLeaseLost(claimed, "the lease has ended");
      }
    }
    if (attempt == null || !attempt.running()) {
      return;
    }

    if (attempt.lease.token() != claimed) {
      attempts.remind(proxy, attempt);
    } else {
      proxy.repeatRequests();
    }
  }

  private boolean endedByHolder(LeaseRef claim) {
    Task task = context.state.task(claim);
    return task != null && task.releasedBy(claim.getToken());
  }

  void received(long connection, FromWorker message) {
    ExecutorProxy proxy = executors.byConnection(connection);
    if (proxy == null) {
      return;
    }
    expiry.endIfOverdue(proxy);
    proxy.heard();
    LiveAttempt attempt = proxy.attempt();
    if (attempt == null) {
      route(proxy, message);
      return;
    }
    timeline.heard(attempt.lease, message);
    Job job = attempt.lease.task().job();
    Runnable step = () -> context.serve(job, () -> route(proxy, message));
    if (mayFailItsJob(message)) {
      transactions.unlessRepeat(
          job,
          proxy,
          () -> {
            // Its lease may have ended meanwhile, and its worker have come back with another proxy.
            if (attempt.equals(proxy.attempt()) && proxy.equals(executors.byWorker(proxy.id()))) {
              step.run();
            }
          });
    } else {
      step.run();
    }
  }

  private static boolean mayFailItsJob(FromWorker message) {
    Checkpoint checkpoint = message.getCommit().getCheckpoint();
    return message.hasFailure()
        || checkpoint.getFindings().getSetAsideCount() > 0
        || checkpoint.getPlanCount() > 0;
  }

  private void route(ExecutorProxy proxy, FromWorker message) {
    switch (message.getMessageCase()) {
      case HEARTBEAT -> heartbeat(proxy, message.getHeartbeat());
      case COMMIT -> attempts.commit(proxy, message.getCommit());
      case FAILURE -> failure(proxy, message.getFailure());
      case WRITING -> attempts.writing(proxy, message.getWriting());
      case WANT_NEXT -> attempts.hint(proxy, message.getWantNext().getToken());
      case GOODBYE -> proxy.enter(ExecutorProxy.State.GONE);
      case HELLO, MESSAGE_NOT_SET -> executors.hangUp(proxy);
    }
    workforce.update(proxy);
  }

  private void heartbeat(ExecutorProxy proxy, Heartbeat heartbeat) {
    proxy.reportTimeLeft(heartbeat.getTimeLeftMs());
    LiveAttempt attempt = proxy.attempt();
    long token = heartbeat.getToken();
    if (attempt != null && attempt.lease.token() == token) {
      attempts.heard(attempt, heartbeat);
      return;
    }
    if (!proxy.hasReleased(token)) {
      fenced(token, "heartbeat");
      proxy.tellLeaseLost(token, "the lease has ended");
    }
    if (attempt != null
        && attempt.working()
        && !heartbeat.getReceiving()
        && proxy.grantIsOverdue()) {
      attempts.remind(proxy, attempt);
    }
  }

  private void failure(ExecutorProxy proxy, Failure reported) {
    Failure failure = reported.toBuilder().clearDiskMarker().build();
    proxy.reportTimeLeft(failure.getTimeLeftMs());
    long token = failure.getLease().getToken();
    LiveAttempt attempt = proxy.attempt(token);
    if (attempt == null) {
      proxy.tellLeaseLost(token, "the lease has ended");
      return;
    }
    if (failure.getCause() != Failure.Cause.BAD_INPUT
        && failure.getCause() != Failure.Cause.LOST_OBJECT) {
      end(proxy, failure);
      return;
    }
    // What is missing or changed may only be so in a bucket that has gone back in time.
    boolean lostAlready =
        vouching.loss() != null
            || (reported.hasDiskMarker() && reported.getDiskMarker() < attempt.marker);
    vouching.look(
        () -> {
          boolean excused = lostAlready || vouching.loss() != null;
          end(
              proxy,
              excused ? failure.toBuilder().setCause(Failure.Cause.RETURNED).build() : failure);
        });
  }

  private void end(ExecutorProxy proxy, Failure failure) {
    long token = failure.getLease().getToken();
    LiveAttempt attempt = proxy.attempt(token);
    if (attempt == null || attempt.state() == LiveAttempt.State.REVOKED) {
      return;
    }
    proxy.released(token);
    if (failure.getCause() == Failure.Cause.LOST_OBJECT) {
      recovery.reported(attempt.lease, failure.getLostKey());
    }
    budgets.reported(
        proxy,
        attempt,
        failure.toBuilder()
            .setMessage(cut(failure.getMessage()))
            .setStackTrace(cut(failure.getStackTrace()))
            .setErrorName(cut(failure.getErrorName()))
            .build());
  }

  private static String cut(String text) {
    return text.length() <= Limits.FAILURE_TEXT ? text : text.substring(0, Limits.FAILURE_TEXT);
  }

  private void fenced(long token, String kind) {
    context.count(Metric.FENCED_MESSAGES, kind);
    timeline.fenced(token, context.wallMs());
  }

  void disconnected(long connection) {
    ExecutorProxy proxy = executors.byConnection(connection);
    if (proxy == null) {
      return;
    }
    executors.detach(proxy);
    if (proxy.engaged() && proxy.state() != ExecutorProxy.State.GONE) {
      expiry.reset(proxy);
      expiry.endIfOverdue(proxy);
    }
    workforce.update(proxy);
  }

  void invocationEnded(Event.InvocationEnded end) {
    fleet.ended(end);
    if (end.result() != Event.InvocationResult.DIED
        && end.result() != Event.InvocationResult.RETURNED) {
      return;
    }
    for (ExecutorProxy proxy : executors.byInvocation(end.invocation())) {
      proxy.reportEnd(cut(end.detail()));
      expiry.endIfOverdue(proxy);
    }
  }
}
