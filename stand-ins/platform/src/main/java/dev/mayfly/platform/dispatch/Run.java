package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.AnnouncedAttempt;
import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.InvocationView.Origin;
import dev.mayfly.platform.link.SandboxSpec;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One run of a request, from its admission to its end. It holds a slot all that time. */
final class Run {
  final String id;
  final InvokeRequest request;
  final Origin origin;
  final SandboxSpec spec;
  private final Consumer<InvokeRequest.Result> caller;

  /** Faults that the host has been told to time, and that have not fired. */
  final List<ToHost.Arm> armed = new ArrayList<>();

  SandboxName sandbox;
  int failedStarts;
  int attempts;
  long pid;

  private final long invokedAt = System.currentTimeMillis();
  private boolean cold;
  private boolean replied;
  private long startedAt;
  private long startedNanos;
  private long deliveredAt;
  private long endedAt;
  private @Nullable Ending ending;
  private @Nullable AnnouncedAttempt firstAttempt;
  private @Nullable AnnouncedAttempt attempt;

  Run(
      String id,
      InvokeRequest request,
      Origin origin,
      SandboxName sandbox,
      SandboxSpec spec,
      Consumer<InvokeRequest.Result> caller) {
    this.id = id;
    this.request = request;
    this.origin = origin;
    this.sandbox = sandbox;
    this.spec = spec;
    this.caller = caller;
  }

  Host host() {
    return sandbox.host();
  }

  void started(ToPlatform.Started started) {
    pid = started.pid();
    cold = started.cold();
    if (startedAt == 0) {
      startedAt = System.currentTimeMillis();
      startedNanos = System.nanoTime();
    }
  }

  void delivered() {
    deliveredAt = System.currentTimeMillis();
  }

  void attemptStarted(ToPlatform.AttemptStarted start) {
    attempts++;
    long now = System.currentTimeMillis();
    setAttempt(
        new AnnouncedAttempt(start.job(), start.stage(), start.task(), start.token(), now, 0, 0));
  }

  void updateAttempt(UnaryOperator<AnnouncedAttempt> change) {
    if (attempt != null) {
      setAttempt(change.apply(attempt));
    }
  }

  private void setAttempt(AnnouncedAttempt latest) {
    attempt = latest;
    if (attempts == 1) {
      firstAttempt = latest;
    }
  }

  /** The caller hears only the first result. */
  void reply(InvokeRequest.Result result) {
    if (!replied) {
      replied = true;
      caller.accept(result);
    }
  }

  void end(Ending how) {
    ending = how;
    endedAt = System.currentTimeMillis();
  }

  boolean ended() {
    return ending != null;
  }

  boolean working() {
    return attempt != null && attempt.working();
  }

  /** Rounded up to a millisecond, as Lambda bills. */
  long billedMillisSoFar() {
    return startedAt == 0 ? 0 : Math.ceilDiv(System.nanoTime() - startedNanos, 1_000_000);
  }

  InvocationView view() {
    return new InvocationView(
        id,
        request.id(),
        origin,
        host().hello.name(),
        sandbox.id(),
        pid,
        cold,
        spec.bandwidthMbit(),
        invokedAt,
        startedAt,
        deliveredAt,
        endedAt,
        ending,
        attempts,
        firstAttempt,
        attempt);
  }
}
