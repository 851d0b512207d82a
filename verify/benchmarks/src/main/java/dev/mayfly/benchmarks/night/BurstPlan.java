package dev.mayfly.benchmarks.night;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.benchmarks.recovery.StopwatchJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Two jobs for each analyst, which arrive evenly. Of every twenty, 14 have one task of 0.2 s, five
 * have about 10 tasks of 2 s, and one has about 106 tasks of 4.3 s.
 */
record BurstPlan(List<BurstPlan.Job> jobs) {
  record Job(int analyst, Duration at, List<TaskGraph.Task> tasks) {
    boolean small() {
      return tasks.size() == 1;
    }

    double atSeconds() {
      return (double) at.toMillis() / 1000;
    }

    double workSeconds() {
      return (double)
              (tasks.stream().mapToLong(TaskGraph.Task::end).sum() * StopwatchJob.STEP.toMillis())
          / 1000;
    }
  }

  static BurstPlan of(long seed, int count, Duration window) {
    Random random = new Random(seed);
    List<List<TaskGraph.Task>> shapes = new ArrayList<>();
    List<Integer> analysts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      analysts.add(i / 2);
      shapes.add(
          i % 20 < 14
              ? StopwatchJob.tasks(1, Duration.ofMillis(200))
              : i % 20 < 19 ? about(10, 2000, random) : about(106, 4300, random));
    }
    Collections.shuffle(shapes, random);
    Collections.shuffle(analysts, random);
    List<Job> jobs = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      jobs.add(new Job(analysts.get(i), window.multipliedBy(i).dividedBy(count), shapes.get(i)));
    }
    return new BurstPlan(jobs);
  }

  private static List<TaskGraph.Task> about(int count, int millis, Random random) {
    List<TaskGraph.Task> tasks = new ArrayList<>();
    for (int left = random.nextInt(count / 2, count * 3 / 2 + 1); left > 0; left--) {
      tasks.addAll(
          StopwatchJob.tasks(1, Duration.ofMillis(random.nextInt(millis / 2, millis * 3 / 2))));
    }
    return tasks;
  }

  int analysts() {
    return Math.ceilDiv(jobs.size(), 2);
  }

  int tasks() {
    return jobs.stream().mapToInt(job -> job.tasks().size()).sum();
  }

  double workSeconds() {
    return jobs.stream().mapToDouble(Job::workSeconds).sum();
  }

  /** When the last job would end if all slots shared whatever work had arrived. */
  double idealSeconds(int slots) {
    double end = 0;
    for (Job job : jobs) {
      end = Math.max(end, job.atSeconds()) + job.workSeconds() / slots;
    }
    return end;
  }
}
