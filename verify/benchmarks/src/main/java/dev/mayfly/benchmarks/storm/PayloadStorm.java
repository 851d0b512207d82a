package dev.mayfly.benchmarks.storm;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A job whose tasks each have a payload of their own, which the client uploads as it submits. */
public final class PayloadStorm {
  private final List<TaskGraph.Task> tasks;

  public PayloadStorm(long seed, int count, int payloadBytes, Duration taskTime) {
    SplittableRandom random = new SplittableRandom(seed);
    long steps = taskTime.toSeconds() * StormTask.STEPS_A_SECOND;
    tasks =
        IntStream.range(0, count)
            .mapToObj(
                _ -> {
                  byte[] payload = new byte[payloadBytes];
                  random.nextBytes(payload);
                  return new TaskGraph.Task(0, steps, 0, payload);
                })
            .toList();
  }

  public Submission submission() throws IOException {
    var stage = new TaskGraph.Stage("storm", new StormTask(), List.of(), tasks, 0);
    return Submission.of(
        "storm",
        Installation.find().jar("benchmarks"),
        new TaskGraph(List.of(stage), "csv", List.of()),
        Run.freshOutput());
  }

  /** Fails unless every task wrote exactly its line. */
  public void check(Testbed bed, String output) throws IOException {
    StormTask.check(
        bed.lines(output),
        tasks.stream().map(task -> StormTask.checksum(task.payload())).toList(),
        tasks.getFirst().end());
  }
}
