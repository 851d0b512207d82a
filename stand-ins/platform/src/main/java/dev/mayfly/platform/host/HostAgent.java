package dev.mayfly.platform.host;

import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's sandboxes and invocations. They don't depend on the link: while the platform is away,
 * running workers carry on under the same caps.
 */
final class HostAgent implements Sandbox.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(HostAgent.class);
  private static final long LOG_FILE_BYTES = 32L << 20;
  private static final Duration MEMORY_CHECK_PERIOD = Duration.ofMillis(250);

  record Watched(Sandbox sandbox, WorkerProcess process) {}

  private final SelectorLoop loop;
  private final Launcher launcher;
  private final StartGate gate;
  private final WorkerLog log;
  private final Map<String, Sandbox> sandboxes = new HashMap<>();
  private final Map<String, HostedRun> invocations = new HashMap<>();
  private Consumer<ToPlatform> platform = _ -> {};
  private boolean linked;

  HostAgent(SelectorLoop loop, HostSettings settings) throws IOException {
    this.loop = loop;
    Files.createDirectories(settings.folder());
    launcher = new Launcher(settings);
    gate = new StartGate(loop, settings.startsAtOnce());
    log = new WorkerLog(settings.folder().resolve("workers.log"), LOG_FILE_BYTES);
    loop.after(MEMORY_CHECK_PERIOD, this::checkMemory);
    new CpuShares(loop, this::busy).start();
  }

  void linked(Consumer<ToPlatform> link) {
    platform = link;
    linked = true;
    invocations.values().forEach(HostedRun::introduce);
  }

  /** The platform forgets a lost host's warm sandboxes, so nothing would ever reap them. */
  void unlinked() {
    platform = _ -> {};
    linked = false;
    sandboxes.values().stream().filter(Sandbox::idle).forEach(Sandbox::retire);
  }

  void received(ToHost order) {
    switch (order) {
      case ToHost.Welcome _ -> LOG.info("Joined the platform");
      case ToHost.Invoke invoke -> {
        HostedRun invocation = new HostedRun(loop, invoke, sandboxFor(invoke), this::report);
        invocations.put(invoke.run(), invocation);
        invocation.sandbox.run(invocation);
      }
      case ToHost.Arm arm -> ifRunning(arm.run(), run -> run.activity.arm(arm));
      case ToHost.Disarm(String id) -> ifRunning(id, run -> run.activity.disarm());
      case ToHost.Strike strike -> strike(strike);
      case ToHost.Retire(String id) -> {
        Sandbox sandbox = sandboxes.get(id);
        if (sandbox != null) {
          sandbox.retire();
        }
      }
    }
  }

  private void report(ToPlatform message) {
    platform.accept(message);
  }

  private void ifRunning(String id, Consumer<HostedRun> action) {
    HostedRun invocation = invocations.get(id);
    if (invocation != null) {
      action.accept(invocation);
    }
  }

  private void strike(ToHost.Strike strike) {
    HostedRun victim = invocations.get(strike.run());
    if (victim != null && (victim.activity.working() || !strike.onlyMidTask())) {
      victim.strike(strike.fault());
    } else {
      report(new ToPlatform.Progress(strike.run(), new ToPlatform.Missed(strike.fault())));
    }
  }

  private Sandbox sandboxFor(ToHost.Invoke order) {
    Sandbox warm = sandboxes.get(order.sandbox());
    if (warm != null) {
      if (warm.canRun(order)) {
        return warm;
      }
      warm.retire();
    }
    Sandbox fresh = new Sandbox(order, loop, launcher, gate, log, this);
    sandboxes.put(fresh.id, fresh);
    return fresh;
  }

  @Override
  public void finished(HostedRun invocation, Ending ending, byte[] payload) {
    invocations.remove(invocation.order.run());
    invocation.finish(ending, payload);
    if (!ending.keepsSandbox()) {
      LOG.info("Sandbox {} ended: {}", invocation.sandbox.id, ending);
    } else if (!linked) {
      invocation.sandbox.retire();
    }
  }

  @Override
  public void neverTook(HostedRun invocation) {
    invocation.sandbox = sandboxFor(invocation.order);
    invocation.sandbox.run(invocation);
  }

  @Override
  public void gone(Sandbox sandbox) {
    if (sandboxes.remove(sandbox.id, sandbox) && sandbox.idle()) {
      report(new ToPlatform.SandboxGone(sandbox.id));
    }
  }

  private List<Watched> busy() {
    return invocations.values().stream()
        .<Watched>mapMulti(
            (invocation, keep) -> {
              WorkerProcess process = invocation.sandbox.liveProcess();
              if (process != null) {
                keep.accept(new Watched(invocation.sandbox, process));
              }
            })
        .toList();
  }

  /** Reads /proc off the loop, since a read can wait for a busy process's memory lock. */
  private void checkMemory() {
    List<Watched> busy = busy();
    Thread.startVirtualThread(
        () -> {
          try {
            busy.forEach(this::killIfOverCap);
          } finally {
            loop.after(MEMORY_CHECK_PERIOD, this::checkMemory);
          }
        });
  }

  private void killIfOverCap(Watched watched) {
    int capMb = watched.sandbox().spec.memoryMb();
    if (watched.process().residentBytes() > (long) capMb << 20) {
      String cause =
          "Runtime exited with error: signal: killed (it used more than " + capMb + " MB)";
      loop.execute(
          () -> watched.sandbox().destroy(Ending.OUT_OF_MEMORY, "Runtime.OutOfMemory", cause));
    }
    int diskMb = watched.sandbox().spec.diskMb();
    if (diskMb > 0 && watched.sandbox().diskBytes() > (long) diskMb << 20) {
      String cause = "No space left on device (its folder held more than " + diskMb + " MB)";
      loop.execute(() -> watched.sandbox().destroy(Ending.EXITED, "Runtime.ExitError", cause));
    }
  }
}
