package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.pipeline.Source;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Connects stages. A small exchange is sized from its estimate. Any other is measured first, and
 * goes through as many levels of mergers as {@link Levels} finds worth while.
 */
final class Exchanges {
  /** Any number of readers up to this can take an exchange without a level between. */
  private static final int BUCKETS = 256;

  /** A join's right side has a bucket for about this much of each segment. */
  private static final long BYTES_PER_SIDE_BUCKET = 16 << 10;

  /** Up to this many reads are quicker than the round of planning that could save some. */
  private static final long CHEAP_READS = 1024;

  private static final int MOST_LEVELS = 4;

  /**
   * How to send rows on.
   *
   * @param keys the columns to partition by; none brings all rows to one task
   * @param estimate the guessed size of the rows
   * @param grouping how to aggregate them first, if at all
   */
  record Shuffle(List<Integer> keys, long estimate, @Nullable Grouping grouping) {}

  /** A closed stage's exchange. Its shuffle is the one that a merger would repeat. */
  record Sent(int stage, int producers, List<Type> types, int buckets, Shuffle shuffle) {}

  /** The stage that reads a measured exchange next: mergers, if they write any buckets. */
  private record Reading(
      List<Buckets> ranges, int groups, int buckets, int readsEach, String measure)
      implements Serializable {}

  private record Narrowed(Sent sent, Reading reading) {}

  private final Stages stages;
  private final Sizes sizes;
  private final Costs costs;
  private final Levels levels;
  private final BooleanSupplier mayPause;

  Exchanges(Stages stages, Sizes sizes, Costs costs, Levels levels, BooleanSupplier mayPause) {
    this.stages = stages;
    this.sizes = sizes;
    this.costs = costs;
    this.levels = levels;
    this.mayPause = mayPause;
  }

  /**
   * Ends a flow with an exchange, and starts one whose tasks each get all rows of some keys.
   *
   * @param heldBytes the memory that those tasks will fill between them
   */
  Flow shuffle(Flow flow, Shuffle shuffle, ToDoubleFunction<Measured> heldBytes) {
    int guess = shuffle.keys().isEmpty() ? 1 : sizes.partitions(shuffle.estimate());
    boolean cheap = isCheap(flow.width(), guess, shuffle.estimate());
    Sent sent = send(flow, shuffle, cheap || isSettled(shuffle) ? guess : BUCKETS);
    if (!measures(!cheap)) {
      return guessed(sent, Math.min(guess, sent.buckets())).partitionBy(shuffle.keys());
    }
    int tasks = isSettled(shuffle) ? guess : 0;
    Narrowed narrowed =
        narrow(sent, size -> new Levels.Readers(tasks, false, heldBytes.applyAsDouble(size)));
    return listed(narrowed.sent(), narrowed.reading(), "read").partitionBy(shuffle.keys());
  }

  /** Ends the flow of a join's right side, before it is known who will read it. */
  Sent sendSide(Flow flow, List<Integer> keys, long estimate) {
    long buckets = Long.highestOneBit(estimate / flow.width() / BYTES_PER_SIDE_BUCKET);
    return send(
        flow,
        new Shuffle(keys, estimate, null),
        Math.clamp(buckets, 1, keys.isEmpty() ? 1 : BUCKETS));
  }

  /** Sends a right side again, by other keys. */
  Sent resendSide(Sent side, List<Integer> keys) {
    long estimate = side.shuffle().estimate();
    return sendSide(
        share(List.of(side), sizes.sharers(estimate)).named("repartition"), keys, estimate);
  }

  /** Makes a right side an input of the flow. */
  Inlet inlet(Sent side, Flow flow, boolean broadcast) {
    Sent sent = side;
    if (measures(!isCheap(side.producers(), flow.width(), side.shuffle().estimate()))) {
      sent = narrow(side, _ -> new Levels.Readers(flow.width(), broadcast, 0)).sent();
    }
    return new Inlet(flow.read(sent.stage()), broadcast);
  }

  /** Ends a flow whose rows may go to any task. */
  Sent sendAnywhere(Flow flow, long estimate) {
    return send(flow, new Shuffle(List.of(), estimate, null), 1);
  }

  /** Starts a flow whose tasks share out whole segments. */
  Flow share(List<Sent> inputs, int wantedTasks) {
    long producers = inputs.stream().mapToLong(Sent::producers).sum();
    long count = Math.min(wantedTasks, producers);
    byte[] payload = new Share(Buckets.ALL, List.of()).encode();
    List<TaskGraph.Task> tasks = new ArrayList<>();
    for (long task = 0; task < count; task++) {
      long span = ExchangeSource.SPAN;
      tasks.add(new TaskGraph.Task(span * task / count, span * (task + 1) / count, 0, payload));
    }
    return fromLists(inputs, tasks, producers);
  }

  /** Whether to wait for a size that would be worth having. Every round gives the same answer. */
  boolean measures(boolean worthIt) {
    return worthIt && stages.decide(mayPause::getAsBoolean);
  }

  private boolean isCheap(int producers, int readers, long estimate) {
    return estimate <= costs.guessedBytes() && (long) producers * readers <= CHEAP_READS;
  }

  /** Whether the number of readers does not depend on the size. */
  private boolean isSettled(Shuffle shuffle) {
    return shuffle.keys().isEmpty() || sizes.arePartitionsTuned();
  }

  private Sent send(Flow flow, Shuffle shuffle, int buckets) {
    Grouping grouping = shuffle.grouping();
    List<Type> types = grouping == null ? flow.types() : grouping.stateTypes();
    int[] groupKeys = grouping == null ? new int[0] : grouping.keyColumns();
    // Only an exchange that is worth measuring has this many buckets.
    int[] sortKeys =
        Arrays.stream(groupKeys)
            .filter(key -> buckets >= BUCKETS && !types.get(key).equals(Type.VARCHAR))
            .toArray();
    Sink.Spec writer =
        new ExchangeWriter.Spec(
            types,
            Plans.toArray(buckets == 1 ? List.of() : shuffle.keys()),
            buckets,
            groupKeys,
            sortKeys);
    int stage =
        stages.close(
            flow, grouping == null ? writer : new PartialAggregation.Spec(grouping, writer));
    Shuffle again =
        new Shuffle(
            shuffle.keys(), shuffle.estimate(), grouping == null ? null : grouping.ofStates());
    return new Sent(stage, flow.width(), types, buckets, again);
  }

  /** Adds levels of mergers until the readers are best off taking what is left. */
  private Narrowed narrow(Sent first, Function<Measured, Levels.Readers> readers) {
    Sent sent = first;
    for (int level = 0; ; level++) {
      Sent current = sent;
      boolean mayMerge = level < MOST_LEVELS;
      Reading reading = stages.decide(() -> choose(current, readers, mayMerge));
      if (reading.buckets() == 0) {
        return new Narrowed(sent, reading);
      }
      // Every piece of a split merger would be one more segment for each reader to fetch from.
      sent = send(listed(sent, reading, "merge").unsplittable(), sent.shuffle(), reading.buckets());
    }
  }

  private Reading choose(
      Sent sent, Function<Measured, Levels.Readers> readersOf, boolean mayMerge) {
    Measured size = stages.measure(sent.stage());
    Levels.Load load = size.load(sent.buckets(), sent.shuffle().grouping() != null);
    Levels.Readers readers = readersOf.apply(size);
    boolean refines = !isSettled(sent.shuffle()) && !readers.broadcast();
    Levels.Step step =
        mayMerge
            ? levels.next(load, readers, refines ? Buckets.MOST : sent.buckets())
            : levels.direct(load, readers);
    List<Buckets> ranges =
        step.ranges() >= sent.buckets()
            ? even(sent.buckets(), sent.buckets())
            : size.ranges(sent.buckets(), step.ranges(), costs);
    int readsEach = (int) Math.max(1, load.reads(ranges.size()) / ranges.size());
    return new Reading(ranges, step.groups(), step.buckets(), readsEach, size.describe());
  }

  private static List<Buckets> even(int buckets, int count) {
    List<Buckets> ranges = new ArrayList<>();
    for (int range = 0; range < count; range++) {
      ranges.add(new Buckets(buckets * range / count, buckets * (range + 1) / count, buckets));
    }
    return ranges;
  }

  /** A flow whose payloads list their reads, so that no task has to fetch the whole list. */
  private Flow listed(Sent sent, Reading reading, String verb) {
    return new Flow(
            new ExchangeSource.Spec(sent.types(), 0),
            sent.types(),
            reading.ranges().size() * reading.groups(),
            () -> stages.measure(sent.stage()).tasks(reading.ranges(), reading.groups(), costs),
            ExchangeSource.SPAN / reading.readsEach())
        .consuming(sent.stage())
        .named(verb + " (" + reading.measure() + ")");
  }

  private static Flow guessed(Sent sent, int count) {
    List<TaskGraph.Task> tasks = new ArrayList<>();
    for (Buckets range : even(sent.buckets(), count)) {
      tasks.add(
          new TaskGraph.Task(0, ExchangeSource.SPAN, 0, new Share(range, List.of()).encode()));
    }
    return fromLists(List.of(sent), tasks, sent.producers());
  }

  private static Flow fromLists(List<Sent> inputs, List<TaskGraph.Task> tasks, long producers) {
    List<Type> types = inputs.getFirst().types();
    Source.Spec source = new ExchangeSource.Spec(types, inputs.size());
    Flow flow = new Flow(source, types, tasks.size(), () -> tasks, ExchangeSource.SPAN / producers);
    inputs.forEach(input -> flow.read(input.stage()));
    return flow;
  }
}
