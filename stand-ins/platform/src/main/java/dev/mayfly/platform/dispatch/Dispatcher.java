package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.admin.FaultReport;
import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.admin.HostView;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.InvocationView.Origin;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.platform.link.Fault;
import dev.mayfly.platform.link.Payloads;
import dev.mayfly.platform.link.SandboxSpec;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.platform.profile.Profile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows each invocation from admission to its end. Call it on its loop only. */
public final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final Duration TICK = Duration.ofMillis(50);
  private static final int MAX_FAILED_STARTS = 3;
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  private final SelectorLoop loop;
  private final Map<String, Run> runs = new LinkedHashMap<>();
  private final HostPool fleet = new HostPool();
  private final StartRate startRate = new StartRate();
  private final Ledger ledger = new Ledger();
  private final EventQueue events;
  private final FaultDealer dealer;
  private final Injector injector;
  private final FaultLog faultLog;
  private Profile profile;

  public Dispatcher(SelectorLoop loop, Profile profile, Path faultFile) {
    this.loop = loop;
    this.profile = profile;
    faultLog = new FaultLog(faultFile);
    dealer = new FaultDealer(profile, runs.values());
    injector = new Injector(loop, dealer, runs.values());
    events = new EventQueue(loop, this);
    loop.every(TICK, this::tick);
  }

  /** Starts a synchronous call, or says why not. {@code caller} hears how it ended. */
  public @Nullable ThrottleCause call(
      InvokeRequest request, Consumer<InvokeRequest.Result> caller) {
    return counted(start(request, Origin.CALL, caller));
  }

  /** Accepts an event, or says why not. */
  public @Nullable ThrottleCause enqueue(InvokeRequest request) {
    return counted(events.offer(request) ? null : ThrottleCause.QUEUE_FULL);
  }

  private @Nullable ThrottleCause counted(@Nullable ThrottleCause throttle) {
    if (throttle != null) {
      ledger.throttles++;
    }
    return throttle;
  }

  /**
   * A duplicate ignores the concurrency limit and the start rate. Otherwise a full platform would
   * hold every duplicate back until the original was done, and the fault would test nothing.
   */
  @Nullable ThrottleCause start(
      InvokeRequest request, Origin origin, Consumer<InvokeRequest.Result> caller) {
    boolean limited = origin != Origin.DUPLICATE;
    if (limited && atLimit()) {
      return ThrottleCause.CONCURRENCY;
    }
    int memoryMb = profile.memoryMbOf(request.function());
    SandboxName sandbox = fleet.takeWarm(request.alias(), memoryMb);
    if (sandbox == null) {
      Host host = fleet.leastLoaded(request.alias());
      if (host == null) {
        return ThrottleCause.NO_HOST;
      }
      if (limited
          && !startRate.tryStart(request.function(), profile.startRate(), System.nanoTime())) {
        return ThrottleCause.START_RATE;
      }
      sandbox = fleet.newSandbox(host);
    }
    ledger.invocations++;
    String id = UUID.randomUUID().toString();
    Run run =
        new Run(id, request, origin, sandbox, specOf(sandbox, request.alias(), memoryMb), caller);
    track(run);
    Fault beforeStart = dealer.admitted(run);
    if (beforeStart == null) {
      send(run);
    } else {
      holdBack(run, beforeStart);
    }
    return null;
  }

  /** A quiet host's runs do not count, so that their places can be filled on other hosts. */
  private boolean atLimit() {
    return runs.size() >= profile.workers()
        && runs.size() - fleet.runsInDoubt() >= profile.workers();
  }

  private void track(Run run) {
    runs.put(run.id, run);
    run.host().running++;
  }

  private void holdBack(Run run, Fault fault) {
    faultLog.record(fault, false, run);
    loop.after(
        fault.duration(),
        () -> {
          if (run.ended()) {
            return;
          }
          if (fault.kind() == FaultKind.DELAY) {
            send(run);
          } else {
            run.host().link.send(new ToHost.Retire(run.sandbox.id()));
            abandon(run, Ending.DROPPED, "The invocation was lost");
          }
        });
  }

  /** Multiples of the golden ratio spread slow downloaders evenly without favouring any host. */
  private SandboxSpec specOf(SandboxName sandbox, String alias, int memoryMb) {
    double place = (sandbox.number() + Math.floorMod(profile.seed(), 1000)) * GOLDEN_RATIO % 1;
    boolean slow = place * 100 < profile.slowDownloaders();
    return new SandboxSpec(
        alias,
        memoryMb,
        profile.mbPerCore() == 0 ? 0 : (double) memoryMb / profile.mbPerCore(),
        profile.diskMb(),
        profile.relaysControl(),
        slow ? profile.slowDownloaderMbit() : profile.bandwidthMbit());
  }

  private void send(Run run) {
    // Cubing gives the shape of real cold starts: most are quick, with a long tail.
    double luck = new SplittableRandom(profile.seed() * 31 + run.sandbox.number()).nextDouble();
    run.host()
        .link
        .send(
            new ToHost.Invoke(
                run.id,
                run.request.id(),
                run.request.function(),
                run.request.payload(),
                profile.lifetime(),
                run.sandbox.id(),
                run.spec,
                profile.coldStart().at(Math.pow(luck, 3))));
    run.armed.forEach(run.host().link::send);
  }

  public void joined(Host host) {
    Host earlier = fleet.find(host.hello.instance());
    if (earlier != null) {
      left(earlier, true);
      earlier.link.close();
    }
    fleet.add(host);
    host.link.send(new ToHost.Welcome());
    LOG.info("Host {} joined", host.hello.name());
  }

  public void left(Host host, boolean silent) {
    if (!fleet.remove(host)) {
      return;
    }
    String cause = "Host " + host.hello.name() + (silent ? " stopped answering" : " went away");
    LOG.warn("{} with {} invocations", cause, host.running);
    for (Run run : runs.values().stream().filter(each -> each.host() == host).toList()) {
      abandon(run, silent ? Ending.HOST_SILENT : Ending.HOST_LOST, cause);
    }
  }

  public void received(Host host, ToPlatform message) {
    switch (message) {
      case ToPlatform.Hello _ -> throw new IllegalStateException("a second hello");
      case ToPlatform.SandboxGone(String sandbox) -> fleet.forget(sandbox);
      case ToPlatform.StillRunning(ToHost.Invoke invoke) -> adopt(host, invoke);
      case ToPlatform.Progress(String id, ToPlatform.Step step) -> {
        Run run = runs.get(id);
        if (run != null && run.host() == host) {
          advance(run, step);
        }
      }
    }
  }

  /** The caller is gone, but the run must still hold a slot and be billed. */
  private void adopt(Host host, ToHost.Invoke invoke) {
    InvokeRequest request =
        new InvokeRequest(
            invoke.requestId(), invoke.function(), invoke.spec().alias(), invoke.payload());
    SandboxName sandbox = fleet.existingSandbox(invoke.sandbox(), host);
    track(new Run(invoke.run(), request, Origin.ADOPTED, sandbox, invoke.spec(), _ -> {}));
  }

  private void advance(Run run, ToPlatform.Step step) {
    long now = System.currentTimeMillis();
    switch (step) {
      case ToPlatform.Started started -> {
        run.started(started);
        ledger.coldStarts += started.cold() ? 1 : 0;
      }
      case ToPlatform.Delivered _ -> run.delivered();
      case ToPlatform.AttemptStarted started -> {
        run.attemptStarted(started);
        dealer.attemptStarted(run);
      }
      case ToPlatform.AttemptRunning _ -> {
        run.updateAttempt(attempt -> attempt.running(now));
        run.host().succeeded();
      }
      case ToPlatform.AttemptEnded _ -> run.updateAttempt(attempt -> attempt.ended(now));
      case ToPlatform.Fired(Fault fault, boolean midTask) -> fired(run, fault, midTask);
      case ToPlatform.Missed(Fault fault) -> injector.answered(fault, List.of());
      case ToPlatform.Answered(Ending ending, byte[] payload) -> {
        if (profile.earlyReplies()) {
          run.reply(new InvokeRequest.Result(ending, payload));
        }
      }
      case ToPlatform.Finished finished -> finished(run, finished);
    }
  }

  private void fired(Run run, Fault fault, boolean midTask) {
    if (fault.kind() == FaultKind.DUPLICATE
        && start(run.request, Origin.DUPLICATE, _ -> {}) != null) {
      // No host has room. A dealt fault stays armed here, and passes on when this run ends.
      injector.answered(fault, List.of());
      return;
    }
    dealer.fired(run, fault);
    injector.answered(fault, List.of(faultLog.record(fault, midTask, run)));
  }

  private void finished(Run run, ToPlatform.Finished finished) {
    Ending ending = finished.ending();
    if (ending == Ending.RESPONDED) {
      run.host().succeeded();
    } else if (run.attempts == 0 && ending != Ending.KILLED) {
      run.host().failed();
    }
    if (ending == Ending.NOT_STARTED && moveToHealthyHost(run)) {
      return;
    }
    if (ending.keepsSandbox()) {
      fleet.keepWarm(run.sandbox, run.pid, run.spec);
    }
    end(run, new InvokeRequest.Result(ending, finished.payload()), finished.worked());
  }

  /** The function never saw the request, so trying elsewhere is not a second run. */
  private boolean moveToHealthyHost(Run run) {
    Host other = fleet.leastLoaded(run.spec.alias());
    if (++run.failedStarts >= MAX_FAILED_STARTS || other == null || other.benched()) {
      return false;
    }
    run.host().running--;
    run.sandbox = fleet.newSandbox(other);
    other.running++;
    send(run);
    return true;
  }

  private void abandon(Run run, Ending ending, String cause) {
    byte[] error = Payloads.error("Sandbox.Failure", run.request.id(), cause);
    end(run, new InvokeRequest.Result(ending, error), profile.faultWindow());
  }

  private void end(Run run, InvokeRequest.Result result, Duration worked) {
    runs.remove(run.id);
    run.host().running--;
    run.end(result.ending());
    ledger.close(run);
    dealer.ended(run, worked);
    injector.ended(run);
    run.reply(result);
    events.pump();
  }

  private void tick() {
    fleet.retireIdleFor(profile.warmFor());
    events.pump();
  }

  /** Whether hosts have joined, and none has a program for the alias. */
  public boolean lacks(String alias) {
    return fleet.lacks(alias);
  }

  public Profile profile() {
    return profile;
  }

  /** Runs that have started keep their lifetime and their sandbox's settings. */
  public Profile use(Profile next) {
    profile = next;
    dealer.use(next);
    return next;
  }

  public CompletableFuture<List<FiredFault>> inject(Injection injection) {
    if (injection.kind().needsRelay() && !profile.relaysControl()) {
      throw new IllegalArgumentException(
          "connections can't be cut without a relay: set \"relay\": true in the profile, or pass"
              + " --relay, before the workers start");
    }
    return injector.inject(injection);
  }

  public int dropWarm() {
    return fleet.retireIdleFor(Duration.ZERO);
  }

  public Meter meter() {
    return ledger.read(runs.values(), fleet, events.size());
  }

  public FaultReport faults() {
    return faultLog.report(dealer.drawn());
  }

  public List<HostView> hosts() {
    return fleet.views(runs.values());
  }

  public List<InvocationView> invocations() {
    return ledger.views(runs.values());
  }
}
