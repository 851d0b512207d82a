package dev.mayfly.platform.host;

import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.link.Fault;
import dev.mayfly.platform.link.Payloads;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import dev.mayfly.platform.profile.FaultKind;
import java.util.function.Consumer;

/** One run of an invocation on this host, and the faults that are carried out on it. */
final class HostedRun {
  final ToHost.Invoke order;
  final WorkTracker activity;

  /** It changes if a warm sandbox dies before it takes the invocation. */
  Sandbox sandbox;

  boolean delivered;

  private final Consumer<ToPlatform> platform;
  private final Sabotage sabotage;

  HostedRun(
      SelectorLoop loop, ToHost.Invoke order, Sandbox sandbox, Consumer<ToPlatform> platform) {
    this.order = order;
    this.sandbox = sandbox;
    this.platform = platform;
    sabotage = new Sabotage(loop);
    activity = new WorkTracker(loop, this::report, this::strike);
  }

  void report(ToPlatform.Step step) {
    platform.accept(new ToPlatform.Progress(order.run(), step));
    if (step instanceof ToPlatform.Delivered) {
      activity.delivered();
    }
  }

  byte[] error(String type, String cause) {
    return Payloads.error(type, order.requestId(), cause);
  }

  /** Carries out a fault now, and reports that it fired or that there was nothing to hit. */
  void strike(Fault fault) {
    WorkerProcess process = sandbox.liveProcess();
    boolean fired = process != null && apply(fault, process);
    report(fired ? new ToPlatform.Fired(fault, activity.working()) : new ToPlatform.Missed(fault));
  }

  private boolean apply(Fault fault, WorkerProcess process) {
    switch (fault.kind()) {
      case KILL ->
          sandbox.destroy(
              Ending.KILLED,
              error("Runtime.ExitError", "Runtime exited with error: signal: killed"));
      case FREEZE -> sabotage.freeze(process, fault.duration());
      case SLOW -> sabotage.slow(process, fault.speed(), fault.duration());
      case CUT_RESET, CUT_SILENT, STALL -> {
        Relay relay =
            fault.kind() == FaultKind.STALL ? sandbox.storageRelay() : sandbox.controlRelay();
        if (relay == null) {
          return false;
        }
        boolean reset = fault.kind() == FaultKind.CUT_RESET;
        sabotage.repairAfter(fault.duration(), reset ? relay.cutWithReset() : relay.cutSilently());
      }
      // The platform carries these out. For a duplicate, the host only picks the moment.
      case DUPLICATE, DROP, DELAY -> {}
    }
    return true;
  }

  /** Tells a platform that has not heard of this run about it. */
  void introduce() {
    activity.disarm();
    platform.accept(new ToPlatform.StillRunning(order));
    WorkerProcess process = sandbox.liveProcess();
    if (process != null) {
      report(new ToPlatform.Started(process.pid(), false));
    }
    if (delivered) {
      report(new ToPlatform.Delivered());
    }
    activity.repeat();
  }

  void answer(Ending ending, byte[] payload) {
    activity.disarm();
    sabotage.repairAll();
    report(new ToPlatform.Answered(ending, payload));
  }

  void finish(Ending ending, byte[] payload) {
    activity.disarm();
    sabotage.repairAll();
    report(new ToPlatform.Finished(ending, payload, activity.worked()));
  }
}
