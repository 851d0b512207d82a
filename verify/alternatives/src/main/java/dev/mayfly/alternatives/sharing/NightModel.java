package dev.mayfly.alternatives.sharing;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.night.NightPlan;
import dev.mayfly.benchmarks.night.NightPlan.Arrival;
import dev.mayfly.benchmarks.night.NightPlan.Size;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One night under one policy, in steps of a scheduler's tick. It has no faults and no refusals. */
final class NightModel {
  /**
   * How a night went.
   *
   * @param slowdown the p95 over the burst's small jobs
   * @param useful the share of slots that did work while tasks waited
   * @param starved the most seconds in a row for which an analyst waited and held no slot
   */
  record Outcome(double slowdown, double useful, int yields, double starved) {}

  static final class Analyst {
    int dealt;
    double recentUse;
    private int headStarts;
    private double servedAt;
  }

  static final class Job {
    final Analyst analyst;
    final double arrivedAt;
    boolean mayBeSmall;
    private final Arrival arrival;
    private final Deque<Task> waiting = new ArrayDeque<>();
    private final List<Task> running = new ArrayList<>();
    private int dealt;
    private double used;

    private Job(Arrival arrival, Analyst analyst, double now) {
      this.arrival = arrival;
      this.analyst = analyst;
      arrivedAt = now;
      for (int i = 0; i < arrival.job().tasks(); i++) {
        waiting.add(new Task(taskSeconds()));
      }
    }

    private double taskSeconds() {
      return (double) arrival.job().taskTime().toMillis() / 1000;
    }

    private int unfinished() {
      return waiting.size() + running.size();
    }
  }

  private static final class Task {
    double left;
    double startedAt;

    Task(double left) {
      this.left = left;
    }
  }

  private static final double STEP = 0.05;

  /** What a slot loses to each start: a commit, a grant and a restore. */
  private static final double START = 0.1;

  private static final double HALF_LIFE = 60;
  private static final double SMALL_SECONDS = 20;
  private static final int HEAD_STARTS_EACH = 3;

  private final Policy policy;
  private final int slots;
  private final Deque<Arrival> coming;
  private final Map<Integer, Analyst> analysts = new HashMap<>();
  private final List<Job> jobs = new ArrayList<>();
  private final List<Double> slowdowns = new ArrayList<>();
  private double now;
  private double offered;
  private double worked;
  private double starved;
  private int yields;

  NightModel(Policy policy, NightPlan plan, int slots) {
    this.policy = policy;
    this.slots = slots;
    coming = new ArrayDeque<>(plan.arrivals());
  }

  Outcome run() {
    for (; !coming.isEmpty() || !jobs.isEmpty(); now += STEP) {
      admit();
      move(deal());
      work();
    }
    return new Outcome(Report.percentile(slowdowns, 0.95), worked / offered, yields, starved);
  }

  private void admit() {
    while (!coming.isEmpty() && (double) coming.element().at().toMillis() <= now * 1000) {
      Arrival arrival = coming.remove();
      Analyst analyst = analysts.computeIfAbsent(arrival.analyst(), _ -> new Analyst());
      if (jobs.stream().noneMatch(job -> job.analyst == analyst)) {
        analyst.servedAt = now;
      }
      Job job = new Job(arrival, analyst, now);
      job.mayBeSmall = job.unfinished() < SMALL_SECONDS && analyst.headStarts++ < HEAD_STARTS_EACH;
      jobs.add(job);
    }
  }

  /** Deals every slot anew, and returns who got each, in order. */
  private List<Job> deal() {
    analysts.values().forEach(analyst -> analyst.dealt = 0);
    jobs.forEach(job -> job.dealt = 0);
    List<Job> order = new ArrayList<>();
    for (int left = slots; left > 0; left--) {
      Job best = null;
      double bestRank = Policy.NEVER;
      for (Job job : jobs) {
        double rank = job.dealt < job.unfinished() ? policy.rank(job, left, slots) : Policy.NEVER;
        if (rank < bestRank || (best != null && rank == bestRank && winsTie(job, best))) {
          best = job;
          bestRank = rank;
        }
      }
      if (best != null) {
        best.dealt++;
        best.analyst.dealt++;
        order.add(best);
      }
    }
    return order;
  }

  /** An analyst's jobs share evenly, and no slot moves between equals. */
  private static boolean winsTie(Job job, Job other) {
    if (job.analyst == other.analyst && job.dealt != other.dealt) {
      return job.dealt < other.dealt;
    }
    return job.dealt < job.running.size() && other.dealt >= other.running.size();
  }

  private void move(List<Job> order) {
    for (Job job : jobs) {
      while (job.running.size() > job.dealt
          && now - job.running.getFirst().startedAt >= policy.shortestTurn()) {
        job.waiting.addFirst(job.running.removeFirst());
        yields++;
      }
    }
    int free = slots - jobs.stream().mapToInt(job -> job.running.size()).sum();
    for (Job job : order) {
      if (free > 0 && job.running.size() < job.dealt) {
        Task task = job.waiting.remove();
        task.startedAt = now;
        job.running.add(task);
        free--;
      }
    }
  }

  private void work() {
    boolean contended = jobs.stream().anyMatch(job -> !job.waiting.isEmpty());
    offered += contended ? slots : 0;
    analysts.values().forEach(analyst -> analyst.recentUse *= Math.pow(0.5, STEP / HALF_LIFE));
    for (Job job : jobs) {
      for (Task task : job.running) {
        job.used += STEP;
        job.analyst.recentUse += STEP;
        job.analyst.servedAt = now;
        if (now - task.startedAt > START - STEP / 2) {
          task.left -= STEP;
          worked += contended ? 1 : 0;
        }
      }
      job.running.removeIf(task -> task.left <= 0);
      job.mayBeSmall &= job.used + job.unfinished() < SMALL_SECONDS;
      if (job.unfinished() == 0 && job.arrival.size() == Size.SMALL && job.arrival.inBurst()) {
        slowdowns.add((now + STEP - job.arrivedAt) / (job.taskSeconds() + START));
      }
    }
    jobs.forEach(job -> starved = Math.max(starved, now - job.analyst.servedAt));
    jobs.removeIf(job -> job.unfinished() == 0);
  }
}
