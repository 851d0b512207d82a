package dev.mayfly.platform.host;

import dev.mayfly.platform.link.Fault;
import dev.mayfly.platform.link.Phase;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import dev.mayfly.platform.link.ToPlatform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows what a worker says it is doing, counts the time that it spends inside tasks, and sets off
 * armed faults by that count. A fault for an earlier phase goes off at that phase's end at the
 * latest.
 */
final class WorkTracker {
  static final String MARK = "mayfly attempt-";

  private record Armed(Fault fault, Duration due) {}

  private final SelectorLoop loop;
  private final Consumer<ToPlatform.Step> report;
  private final Consumer<Fault> fire;
  private final Queue<Armed> armed = new PriorityQueue<>(Comparator.comparing(Armed::due));

  /** Faults for the phases before a task runs. */
  private final List<ToHost.Arm> early = new ArrayList<>();

  /** Those of them whose phase has begun. */
  private final List<ToHost.Arm> due = new ArrayList<>();

  private boolean dialling;
  private ToPlatform.@Nullable AttemptStarted attempt;
  private Duration workedBefore = Duration.ZERO;
  private boolean working;
  private long workingSinceNanos;
  private SelectorLoop.Timer timer = SelectorLoop.Timer.NONE;

  WorkTracker(SelectorLoop loop, Consumer<ToPlatform.Step> report, Consumer<Fault> fire) {
    this.loop = loop;
    this.report = report;
    this.fire = fire;
  }

  /** {@code words} is what follows {@link #MARK} on a line, such as {@code running 17}. */
  void heard(String[] words) {
    boolean current = attempt != null && words.length > 1 && words[1].equals(attempt.token());
    if (words[0].equals("start") && words.length >= 5) {
      setWorking(false);
      attempt = new ToPlatform.AttemptStarted(words[1], words[2], words[3], words[4]);
      report.accept(attempt);
      dialling = false;
      endPhase();
      begin(Phase.FETCH);
    } else if (words[0].equals("running") && current) {
      report.accept(new ToPlatform.AttemptRunning());
      setWorking(true);
      endPhase();
    } else if (words[0].equals("end") && current) {
      setWorking(false);
      attempt = null;
      report.accept(new ToPlatform.AttemptEnded());
    }
  }

  /** Tells a platform that has just met this run about the attempt in progress. */
  void repeat() {
    if (attempt != null) {
      report.accept(attempt);
    }
    if (working) {
      report.accept(new ToPlatform.AttemptRunning());
    }
  }

  /** The worker has taken the invocation. */
  void delivered() {
    dialling = attempt == null;
    begin(Phase.DIAL);
  }

  void arm(ToHost.Arm order) {
    if (order.phase() == Phase.TASK) {
      armed.add(new Armed(order.fault(), worked().plus(order.after())));
      schedule();
    } else {
      early.add(order);
      if (dialling) {
        begin(Phase.DIAL);
      }
    }
  }

  void disarm() {
    armed.clear();
    early.clear();
    due.clear();
    schedule();
  }

  boolean working() {
    return working;
  }

  Duration worked() {
    return working ? workedBefore.plusNanos(System.nanoTime() - workingSinceNanos) : workedBefore;
  }

  /** A fault that came too late for the dial takes the next fetch. */
  private void begin(Phase phase) {
    for (ToHost.Arm order : List.copyOf(early)) {
      if (phase == Phase.FETCH || order.phase() == phase) {
        early.remove(order);
        due.add(order);
        loop.after(order.after(), () -> goOffEarly(order));
      }
    }
  }

  private void endPhase() {
    List.copyOf(due).forEach(this::goOffEarly);
  }

  private void goOffEarly(ToHost.Arm order) {
    if (due.remove(order)) {
      fire.accept(order.fault());
    }
  }

  private void setWorking(boolean now) {
    workedBefore = worked();
    workingSinceNanos = System.nanoTime();
    working = now;
    schedule();
  }

  private void schedule() {
    timer.cancel();
    Armed next = armed.peek();
    if (working && next != null) {
      timer = loop.after(next.due().minus(worked()), this::goOff);
    }
  }

  private void goOff() {
    fire.accept(armed.remove().fault());
    schedule();
  }
}
