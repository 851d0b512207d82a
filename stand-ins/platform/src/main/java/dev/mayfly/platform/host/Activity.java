package dev.mayfly.platform.host;

import dev.mayfly.platform.link.Fault;
import dev.mayfly.platform.link.Loop;
import dev.mayfly.platform.link.ToPlatform;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows what a worker says it is doing, counts the time that it spends inside tasks, and sets off
 * armed faults by that count. So a fault can only go off mid-task.
 */
final class Activity {
  static final String MARK = "mayfly attempt-";

  private record Armed(Fault fault, Duration due) {}

  private final Loop loop;
  private final Consumer<ToPlatform.Step> report;
  private final Consumer<Fault> fire;
  private final Queue<Armed> armed = new PriorityQueue<>(Comparator.comparing(Armed::due));
  private ToPlatform.@Nullable AttemptStarted attempt;
  private Duration workedBefore = Duration.ZERO;
  private boolean working;
  private long workingSinceNanos;
  private Loop.Timer timer = Loop.Timer.NONE;

  Activity(Loop loop, Consumer<ToPlatform.Step> report, Consumer<Fault> fire) {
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
    } else if (words[0].equals("running") && current) {
      report.accept(new ToPlatform.AttemptRunning());
      setWorking(true);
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

  void arm(Fault fault, Duration after) {
    armed.add(new Armed(fault, worked().plus(after)));
    schedule();
  }

  void disarm() {
    armed.clear();
    schedule();
  }

  boolean working() {
    return working;
  }

  Duration worked() {
    return working ? workedBefore.plusNanos(System.nanoTime() - workingSinceNanos) : workedBefore;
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
