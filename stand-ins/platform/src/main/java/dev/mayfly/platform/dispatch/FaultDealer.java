package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.InvocationView.Origin;
import dev.mayfly.platform.link.Fault;
import dev.mayfly.platform.link.Phase;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.platform.profile.Profile;
import dev.mayfly.platform.profile.Range;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives the profile's faults a victim and a moment.
 *
 * <p>The moment is an amount of time spent inside tasks, which the host counts. A run may end
 * before it has worked that long. Its fault then passes to another run, with a new moment within
 * the time that the first did work, so faults find runs of any length and none is lost.
 *
 * <p>Dialling back, fetching and restoring are too short to be hit by chance, so one fault in five
 * is aimed at them.
 */
final class FaultDealer {
  /** Beyond this, nothing is doing any work, and further faults are forgotten. */
  private static final int MAX_WAITING = 1000;

  /** A run spends the rest of its lifetime starting and handing off. */
  private static final double WORKING_SHARE_OF_LIFETIME = 0.8;

  private static final int ONE_EARLY_IN = 5;

  /** About as long as a cold worker takes to dial, or to fetch a small task. */
  private static final Range EARLY_WINDOW = Range.upTo(Duration.ofMillis(100));

  private record Timed(Fault fault, Phase phase, Duration after) {}

  private final Collection<Run> running;
  private final Deque<Timed> waitingForWorker = new ArrayDeque<>();
  private final Deque<Fault> waitingForRequest = new ArrayDeque<>();
  private Profile profile;
  private FaultDeck deck;

  /** Used once for each fault dealt, so the sequence of faults follows from the seed alone. */
  private SplittableRandom dealing;

  /** Used for choices whose order depends on timing. */
  private final SplittableRandom passing;

  private long faultsMade;
  private long drawn;
  private long fromDeck;

  /** {@code running} is a live view. */
  FaultDealer(Profile profile, Collection<Run> running) {
    this.running = running;
    this.profile = profile;
    this.dealing = new SplittableRandom(profile.seed());
    this.deck = new FaultDeck(profile.faults(), dealing.split());
    this.passing = new SplittableRandom(~profile.seed());
  }

  /** A new mix or seed starts a new deck, and withdraws the faults that have not fired. */
  void use(Profile next) {
    if (next.seed() != profile.seed() || !next.faults().equals(profile.faults())) {
      dealing = new SplittableRandom(next.seed());
      deck = new FaultDeck(next.faults(), dealing.split());
      fromDeck = 0;
      waitingForWorker.clear();
      waitingForRequest.clear();
      for (Run run : running) {
        if (!run.armed.isEmpty()) {
          run.armed.clear();
          run.host().link.send(new ToHost.Disarm(run.id));
        }
      }
    }
    profile = next;
  }

  /**
   * Deals to a run that its host has not heard of yet. Returns the drop or delay that it gets, if
   * any; other faults are left in {@link Run#armed}.
   */
  @Nullable Fault admitted(Run run) {
    if (run.origin == Origin.DUPLICATE) {
      return null;
    }
    if (profile.faultsPer() == Profile.Basis.INVOCATION) {
      draw();
    }
    Fault beforeStart = waitingForRequest.poll();
    if (beforeStart == null && !waitingForWorker.isEmpty()) {
      arm(run, waitingForWorker.remove());
    }
    return beforeStart;
  }

  void attemptStarted(Run run) {
    if (profile.faultsPer() == Profile.Basis.ATTEMPT) {
      draw();
    }
    Timed next = waitingForWorker.peek();
    boolean free = run.armed.isEmpty() || profile.faultsPer() == Profile.Basis.ATTEMPT;
    if (next != null && free && canTake(run, next.fault())) {
      run.host().link.send(arm(run, waitingForWorker.remove()));
    }
  }

  void fired(Run run, Fault fault) {
    run.armed.removeIf(arm -> arm.fault().id() == fault.id());
  }

  /** Passes on the faults of a run that is no longer among those running. */
  void ended(Run run, Duration worked) {
    for (ToHost.Arm missed : run.armed) {
      Duration after =
          run.attempts == 0 || missed.phase() != Phase.TASK
              ? missed.after()
              : Range.upTo(worked).at(passing.nextDouble());
      Timed again = new Timed(missed.fault(), missed.phase(), after);
      Run heir = anyOf(running.stream().filter(other -> canInherit(other, again)).toList());
      if (heir != null) {
        heir.host().link.send(arm(heir, again));
      } else {
        addBounded(waitingForWorker, again);
      }
    }
  }

  Fault injected(FaultKind kind, @Nullable Duration duration) {
    return newFault(
        kind, duration != null ? duration : profile.faultDuration().at(passing.nextDouble()), true);
  }

  void giveToNextRequest(Fault fault) {
    addBounded(waitingForRequest, fault);
  }

  @Nullable Run anyOf(List<Run> runs) {
    return runs.isEmpty() ? null : runs.get(passing.nextInt(runs.size()));
  }

  long drawn() {
    return drawn;
  }

  static boolean canTake(Run run, Fault fault) {
    return fault.kind() == FaultKind.STALL
        ? run.spec.bandwidthMbit() > 0
        : run.spec.relay() || !fault.kind().needsRelay();
  }

  private static boolean canInherit(Run run, Timed timed) {
    return run.working() && run.armed.isEmpty() && canTake(run, timed.fault());
  }

  private void draw() {
    FaultKind kind = deck.draw();
    if (kind == null) {
      return;
    }
    drawn++;
    fromDeck++;
    Fault fault = newFault(kind, profile.faultDuration().at(dealing.nextDouble()), false);
    if (kind.beforeStart()) {
      giveToNextRequest(fault);
    } else if (fromDeck % ONE_EARLY_IN == 0) {
      Phase phase = fromDeck / ONE_EARLY_IN % 2 == 0 ? Phase.DIAL : Phase.FETCH;
      addBounded(waitingForWorker, new Timed(fault, phase, EARLY_WINDOW.at(dealing.nextDouble())));
    } else {
      Duration mostWork = Range.upTo(profile.lifetime()).at(WORKING_SHARE_OF_LIFETIME);
      Range window = Range.upTo(Collections.min(List.of(profile.faultWindow(), mostWork)));
      addBounded(waitingForWorker, new Timed(fault, Phase.TASK, window.at(dealing.nextDouble())));
    }
  }

  private Fault newFault(FaultKind kind, Duration duration, boolean injected) {
    Duration lasting = kind.lasts() ? duration : Duration.ZERO;
    return new Fault(++faultsMade, kind, lasting, profile.slowSpeed(), injected);
  }

  private static ToHost.Arm arm(Run run, Timed timed) {
    ToHost.Arm arm = new ToHost.Arm(run.id, timed.fault(), timed.phase(), timed.after());
    run.armed.add(arm);
    return arm;
  }

  private static <T> void addBounded(Deque<T> waiting, T fault) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(fault);
    }
  }
}
