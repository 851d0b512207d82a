package dev.mayfly.platform.host;

import dev.mayfly.http.Exchange;
import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.link.SandboxSpec;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One worker process, from its spawning to its exit, and the invocations that pass through it one
 * at a time. It is frozen while it waits for the next.
 */
final class Sandbox {
  /** Lambda's limit on initialisation. Here it also bounds the gap after a response. */
  private static final Duration TIME_TO_ASK = Duration.ofSeconds(10);

  /** Hears when a sandbox is done with an invocation, or done altogether. */
  interface Owner {
    void finished(HostedRun invocation, Ending ending, byte[] payload);

    /** A warm sandbox died before it took the invocation, which another can still run. */
    void neverTook(HostedRun invocation);

    void gone(Sandbox sandbox);
  }

  private record Outcome(Ending ending, byte[] payload) {}

  final String id;
  final SandboxSpec spec;
  private final String folderName = UUID.randomUUID().toString();
  private final SelectorLoop loop;
  private final Launcher launcher;
  private final StartGate gate;
  private final WorkerLog log;
  private final Owner owner;
  private final List<Runnable> closers = new ArrayList<>();
  private @Nullable WorkerProcess process;
  private @Nullable Relay controlRelay;
  private @Nullable Relay storageRelay;
  private @Nullable HostedRun invocation;

  /** The worker's unanswered {@code invocation/next}. It is frozen for as long as this is set. */
  private @Nullable Exchange waiting;

  /** Set when the host decides to end the process, to what its invocation's caller will be told. */
  private @Nullable Outcome doom;

  /** Set from the worker's response until its invocation ends. */
  private @Nullable Outcome answer;

  private SelectorLoop.Timer deadline = SelectorLoop.Timer.NONE;
  private boolean used;
  private Runnable leaveGate = () -> {};

  /** Written by the thread that reads the worker's output. */
  private volatile String lastLine = "";

  Sandbox(
      ToHost.Invoke first,
      SelectorLoop loop,
      Launcher launcher,
      StartGate gate,
      WorkerLog log,
      Owner owner) {
    this.id = first.sandbox();
    this.spec = first.spec();
    this.loop = loop;
    this.launcher = launcher;
    this.gate = gate;
    this.log = log;
    this.owner = owner;
  }

  boolean canRun(ToHost.Invoke order) {
    return idle() && doom == null && spec.equals(order.spec());
  }

  boolean idle() {
    return invocation == null;
  }

  @Nullable WorkerProcess liveProcess() {
    return doom == null ? process : null;
  }

  /** Any thread may ask. */
  long diskBytes() {
    return launcher.bytesIn(folderName);
  }

  @Nullable Relay controlRelay() {
    return controlRelay;
  }

  @Nullable Relay storageRelay() {
    return storageRelay;
  }

  void run(HostedRun next) {
    invocation = next;
    if (process == null) {
      loop.after(next.order.coldStart(), () -> gate.enter(leave -> listen(next, leave)));
    } else {
      next.report(new ToPlatform.Started(process.pid(), false));
      deliverIfAsked();
    }
  }

  private void listen(HostedRun first, Runnable leave) {
    leaveGate = leave;
    var _ =
        RuntimeApi.listen(loop, this)
            .whenCompleteAsync(
                (server, failure) -> {
                  if (failure == null) {
                    closers.add(server::close);
                    launch(first, server.port());
                  } else {
                    exited(String.valueOf(failure.getMessage()));
                  }
                },
                loop);
  }

  private void launch(HostedRun first, int runtimePort) {
    Map<String, String> addresses = new HashMap<>();
    addresses.put("AWS_LAMBDA_RUNTIME_API", loopback(runtimePort));
    try {
      if (spec.relay()) {
        controlRelay = openRelay(0);
        addresses.put("MAYFLY_DIAL_PROXY", loopback(controlRelay.port()));
      }
      if (spec.bandwidthMbit() > 0) {
        storageRelay = openRelay(spec.bandwidthMbit());
        addresses.put("MAYFLY_STORAGE_PROXY", loopback(storageRelay.port()));
      }
    } catch (IOException e) {
      exited(e.toString());
      return;
    }
    var _ =
        launcher
            .launch(folderName, first.order, addresses)
            .whenCompleteAsync(
                (spawned, failure) -> {
                  if (failure == null) {
                    launched(first, spawned);
                  } else {
                    exited(String.valueOf(failure.getMessage()));
                  }
                },
                loop);
  }

  private Relay openRelay(double mbit) throws IOException {
    Relay relay = new Relay(mbit);
    closers.add(relay::close);
    return relay;
  }

  private static String loopback(int port) {
    return "127.0.0.1:" + port;
  }

  private void launched(HostedRun first, WorkerProcess spawned) {
    process = spawned;
    first.report(new ToPlatform.Started(spawned.pid(), true));
    // Lambda gives an initialisation that overruns a second chance, within the function's timeout.
    expireAfter(TIME_TO_ASK.plus(first.order.lifetime()));
    spawned.watch(this::printed, how -> loop.execute(() -> exited(how)));
    if (doom != null) {
      spawned.kill();
    } else if (waiting != null) {
      spawned.hold();
      deliverIfAsked();
    }
  }

  /** Runs on the thread that reads the worker's output. */
  private void printed(String line) {
    int mark = line.indexOf(WorkTracker.MARK);
    if (mark < 0) {
      lastLine = line;
    } else {
      String[] words = line.substring(mark + WorkTracker.MARK.length()).split(" ", 6);
      loop.execute(
          () -> {
            if (invocation != null) {
              invocation.activity.heard(words);
            }
          });
    }
    log.write(id, line);
  }

  /** A worker that asks again without having answered gets the same invocation. */
  void askedForNext(Exchange request) {
    leaveGate.run();
    if (waiting == null && process != null) {
      process.hold();
    }
    waiting = request;
    finishIfAnswered();
    if (invocation == null) {
      deadline.cancel();
    }
    deliverIfAsked();
  }

  private void deliverIfAsked() {
    if (invocation == null || waiting == null || process == null || doom != null) {
      return;
    }
    if (!invocation.delivered) {
      if (!process.exists()) {
        return;
      }
      invocation.delivered = true;
      used = true;
      invocation.report(new ToPlatform.Delivered());
      expireAfter(invocation.order.lifetime());
    }
    process.release();
    RuntimeApi.deliver(waiting, invocation.order);
    waiting = null;
  }

  /** A worker need not say which run of the request it answers. */
  boolean isRunning(String requestId, @Nullable String run) {
    return invocation != null
        && invocation.delivered
        && answer == null
        && invocation.order.requestId().equals(requestId)
        && (run == null || invocation.order.run().equals(run));
  }

  /** As on Lambda, the invocation lasts until the worker asks for the next one, or exits. */
  void answered(Ending ending, byte[] payload) {
    if (invocation != null && invocation.delivered && doom == null && answer == null) {
      answer = new Outcome(ending, payload);
      invocation.answer(ending, payload);
      expireAfter(TIME_TO_ASK);
    }
  }

  private void finishIfAnswered() {
    HostedRun done = invocation;
    Outcome given = answer;
    if (done != null && given != null) {
      invocation = null;
      answer = null;
      owner.finished(done, given.ending(), given.payload());
    }
  }

  private void expireAfter(Duration time) {
    deadline.cancel();
    deadline =
        loop.after(
            time,
            () -> {
              double seconds = time.toMillis() / 1000.0;
              String cause =
                  String.format(Locale.ROOT, "Task timed out after %.2f seconds", seconds);
              destroy(Ending.TIMED_OUT, "Sandbox.Timedout", cause);
            });
  }

  void destroy(Ending ending, String errorType, String cause) {
    destroy(ending, invocation == null ? new byte[0] : invocation.error(errorType, cause));
  }

  /** The ending is reported only once the process is dead, so that a caller can rely on it. */
  void destroy(Ending ending, byte[] payload) {
    if (doom == null) {
      doom = new Outcome(ending, payload);
      if (process != null) {
        process.kill();
      }
    }
  }

  void retire() {
    destroy(Ending.EXITED, "Sandbox.Failure", "The sandbox was shut down");
  }

  private void exited(String how) {
    leaveGate.run();
    deadline.cancel();
    closers.forEach(Runnable::run);
    launcher.deleteFolder(folderName);
    finishIfAnswered();
    owner.gone(this);
    HostedRun last = invocation;
    invocation = null;
    if (last == null) {
      return;
    }
    String cause = "Runtime exited with error: " + how;
    String output = lastLine.isBlank() ? "" : ". Its last output: " + lastLine;
    Outcome end =
        doom != null
            ? doom
            : new Outcome(Ending.EXITED, last.error("Runtime.ExitError", cause + output));
    if (last.delivered || end.ending() == Ending.KILLED) {
      owner.finished(last, end.ending(), end.payload());
    } else if (used) {
      owner.neverTook(last);
    } else {
      owner.finished(last, Ending.NOT_STARTED, end.payload());
    }
  }
}
