package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.pipeline.Sink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Collects finished stages, and connects them with exchanges. */
final class Stages {
  /** A finished stage, as its consumers need to know it. */
  record Written(int stage, int producers, int partitions, List<Type> types) {
    /** Makes it an input of the flow. */
    Inlet inletOf(Flow flow) {
      return new Inlet(flow.read(stage), producers, partitions);
    }
  }

  /**
   * How to send rows on.
   *
   * @param keys the columns to partition by
   * @param bytes the estimated size of the rows
   * @param grouping how to aggregate them first, if at all
   */
  record Shuffle(List<Integer> keys, int partitions, long bytes, @Nullable Grouping grouping) {
    static Shuffle unpartitioned(long bytes) {
      return new Shuffle(List.of(), 1, bytes, null);
    }
  }

  private final Sizes sizes;
  private final List<TaskGraph.Stage> stages = new ArrayList<>();

  Stages(Sizes sizes) {
    this.sizes = sizes;
  }

  List<TaskGraph.Stage> all() {
    return stages;
  }

  /** Ends a flow with a sink, and returns the stage's index. */
  int close(Flow flow, Sink.Spec sink) {
    stages.add(flow.toStage(sink));
    return stages.size() - 1;
  }

  /**
   * Ends a flow with an exchange. If {@code readers} tasks each reading every producer's segment
   * would be a storm of small requests, a merging stage goes between: each of its tasks reads a few
   * whole segments.
   */
  Written write(Flow flow, Shuffle shuffle, int readers) {
    int mergers = sizes.mergers(flow.tasks().size(), readers, shuffle.bytes());
    if (mergers == 0) {
      return writeDirectly(flow, shuffle);
    }
    Grouping grouping = shuffle.grouping();
    Written pieces = writeDirectly(flow, new Shuffle(List.of(), 1, shuffle.bytes(), grouping));
    // Every piece of a split merge would be one more segment for each reader to fetch from.
    return writeDirectly(
        share(List.of(pieces), mergers).named("merge").unsplittable(),
        new Shuffle(
            shuffle.keys(),
            shuffle.partitions(),
            shuffle.bytes(),
            grouping == null ? null : grouping.ofStates()));
  }

  Written writeDirectly(Flow flow, Shuffle shuffle) {
    Grouping grouping = shuffle.grouping();
    List<Type> types = grouping == null ? flow.types() : grouping.stateTypes();
    List<Integer> keys = shuffle.partitions() == 1 ? List.of() : shuffle.keys();
    Sink.Spec sink = new ExchangeWriter.Spec(types, toArray(keys), shuffle.partitions());
    int stage = close(flow, grouping == null ? sink : new PartialAggregation.Spec(grouping, sink));
    return new Written(stage, flow.tasks().size(), shuffle.partitions(), types);
  }

  /** Ends a flow with an exchange, and starts one with a task for each partition. */
  Flow shuffle(Flow flow, Shuffle shuffle) {
    Written written = write(flow, shuffle, shuffle.partitions());
    TaskGraph.Task wholePartition = new TaskGraph.Task(0, written.producers());
    return read(List.of(written), Collections.nCopies(shuffle.partitions(), wholePartition))
        .partitionBy(shuffle.keys());
  }

  /** Starts a flow whose tasks share out the segments of unpartitioned stages. */
  Flow share(List<Written> inputs, int wantedTasks) {
    long producers = inputs.stream().mapToLong(Written::producers).sum();
    long count = Math.min(wantedTasks, producers);
    return read(
        inputs,
        LongStream.range(0, count)
            .mapToObj(
                task ->
                    new TaskGraph.Task(producers * task / count, producers * (task + 1) / count))
            .toList());
  }

  private static Flow read(List<Written> inputs, List<TaskGraph.Task> tasks) {
    List<Type> types = inputs.getFirst().types();
    List<Inlet> inlets =
        IntStream.range(0, inputs.size())
            .mapToObj(
                index ->
                    new Inlet(index, inputs.get(index).producers(), inputs.get(index).partitions()))
            .toList();
    Flow flow = new Flow(new ExchangeSource.Spec(types, inlets), types, tasks, 1);
    inputs.forEach(input -> flow.read(input.stage()));
    return flow;
  }

  static int[] toArray(List<Integer> columns) {
    return columns.stream().mapToInt(Integer::intValue).toArray();
  }
}
