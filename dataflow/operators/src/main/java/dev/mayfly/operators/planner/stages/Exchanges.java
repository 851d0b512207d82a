package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.Diversion;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.exchange.MergeSource;
import dev.mayfly.operators.exchange.Read;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Levels;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Readings.Foreseen;
import dev.mayfly.operators.planner.stages.Readings.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Connects stages. A small exchange is sized from its estimate. Any other is measured first, and
 * goes through as many levels of mergers as {@link Levels} finds worth while.
 */
public final class Exchanges {
  /** So many readers can always take a measured exchange without a level between. */
  private static final int BUCKETS = Levels.BUCKETS_PER_RANGE;

  /** A join's right side has a bucket for about this much of each segment. */
  private static final long BYTES_PER_SIDE_BUCKET = 16 << 10;

  /** Up to this many reads are quicker than the round of planning that could save some. */
  private static final long CHEAP_READS = 1024;

  /** A task with more to send than this should not leave it all for its end. */
  private static final long BYTES_WORTH_A_FLUSH = 32 << 20;

  /**
   * A merger with this part of {@link Costs#guessedBytes} is long, and its pieces have an eighth.
   */
  private static final int LONG_MERGER_PARTS = 4;

  private static final int PIECES_OF_A_LONG_MERGER = 8;

  private static final int FEW_SEGMENTS = 16;
  private static final int MOST_LEVELS = 4;
  private static final int MOST_SORTED_COLUMNS = 4;

  private record Narrowed(Sent sent, Foreseen foreseen) {}

  private final Stages stages;
  private final Sizes sizes;
  private final Costs costs;
  private final Levels levels;
  private final Readings readings;
  private final BooleanSupplier mayPause;

  public Exchanges(
      Stages stages, Sizes sizes, Costs costs, Levels levels, BooleanSupplier mayPause) {
    this.stages = stages;
    this.sizes = sizes;
    this.costs = costs;
    this.levels = levels;
    this.readings = new Readings(stages, sizes, costs, levels);
    this.mayPause = mayPause;
  }

  /**
   * Ends a flow with an exchange, and starts one whose tasks each get all rows of some keys.
   *
   * @param heldBytes the memory that those tasks will fill between them
   */
  public Flow shuffle(Flow flow, Shuffle shuffle, ToDoubleFunction<Measured> heldBytes) {
    return shuffleThen(flow, shuffle, sent -> readMeasured(sent, heldBytes, null));
  }

  /** The same, where the caller reads the exchange if that is worth measuring. */
  public Flow shuffleThen(Flow flow, Shuffle shuffle, Function<Sent, Flow> ifMeasured) {
    boolean cheap = isCheap(flow, shuffle);
    Sent sent = sendByKeys(flow, shuffle, cheap);
    return measures(!cheap) ? ifMeasured.apply(sent) : readGuessed(sent);
  }

  /** The same, where the tasks also get the rows that an earlier job wrote by {@link #storing}. */
  public Flow shuffleWith(List<StoredSegment> stored, Flow flow, Shuffle shuffle) {
    Sent own = send(flow, shuffle, storedBuckets(shuffle));
    Sent sent =
        new Sent(
            own.stages(),
            false,
            own.producers() + stored.size(),
            own.types(),
            own.buckets(),
            own.shuffle(),
            stored.stream().map(StoredSegment::contents).toList(),
            BucketSet.ALL);
    return measures(!isCheap(sent.producers(), guessReaders(shuffle), shuffle.estimate()))
        ? readMeasured(sent, Measured::tableBytes, null)
        : readGuessed(sent);
  }

  /** Writes the rows of a shuffle so that a later job's can take them as they are. */
  public static ExchangeWriter.Spec storing(List<Type> types, Shuffle shuffle) {
    return writer(types, shuffle, storedBuckets(shuffle));
  }

  private static int storedBuckets(Shuffle shuffle) {
    return shuffle.keys().isEmpty() ? 1 : BUCKETS;
  }

  /** Whether an exchange is so small that measuring it would take longer than it could save. */
  public boolean isCheap(Flow flow, Shuffle shuffle) {
    return isCheap(flow.width(), guessReaders(shuffle), shuffle.estimate());
  }

  /** The first half of {@link #shuffle}. A cheap exchange has a bucket for each guessed reader. */
  public Sent sendByKeys(Flow flow, Shuffle shuffle, boolean cheap) {
    return send(
        flow,
        shuffle,
        cheap || sizes.settles(shuffle.keys()) ? guessReaders(shuffle) : bucketsFor(shuffle));
  }

  /** More buckets make smaller blocks, so it has only as many as there are requests to read. */
  private int bucketsFor(Shuffle shuffle) {
    int slots = sizes.slots();
    long segment = Math.min(ExchangeWriter.LARGEST_SEGMENT_BYTES, shuffle.estimate() / slots);
    double readers = (double) segment * costs.perByte() / (slots * costs.perReadOf(slots));
    return shuffle.grouping() != null
        ? BUCKETS
        : Math.clamp(
            Long.highestOneBit((long) (2 * Math.min(readers, slots - 1))),
            BUCKETS,
            Buckets.MOST_IN_A_SEGMENT);
  }

  /** Ends the flow of a partitioned join's left side, which will be measured. */
  public Sent sendLeftSide(Flow flow, Shuffle shuffle) {
    return send(flow, shuffle, ofLeftSide(flow.types(), shuffle, flow.width()), true);
  }

  /** Where each task sends very many narrow rows, sorting leaves almost nothing of their keys. */
  private ExchangeWriter.Spec ofLeftSide(List<Type> types, Shuffle shuffle, int tasks) {
    int buckets = sizes.settles(shuffle.keys()) ? guessReaders(shuffle) : BUCKETS;
    int[] keys = Plans.toArray(shuffle.keys());
    boolean sorts =
        buckets >= BUCKETS
            && types.size() <= MOST_SORTED_COLUMNS
            && types.stream().noneMatch(Type::variesInSize)
            && shuffle.estimate() / tasks > costs.guessedBytes() / 2;
    return new ExchangeWriter.Spec(types, keys, buckets, new int[0], sorts ? keys : new int[0]);
  }

  /** Takes the rows whose last column is false out of a flow, and drops that column. */
  public IntFunction<Sent> divert(Flow flow, List<Type> types, Shuffle shuffle) {
    ExchangeWriter.Spec writer = ofLeftSide(types, shuffle, flow.width());
    flow.then(new Diversion.Spec(writer), types);
    return stage -> new Sent(List.of(stage), true, flow.width(), types, writer.buckets(), shuffle);
  }

  /** Ends a flow with an exchange by all its columns, whose notes count the different rows. */
  public Sent sendCounting(Flow flow, int buckets) {
    return sendCounting(flow, IntStream.range(0, flow.types().size()).boxed().toList(), buckets);
  }

  /** The same by some columns, whose different values the notes count. */
  public Sent sendCounting(Flow flow, List<Integer> by, int buckets) {
    int[] keys = Plans.toArray(by);
    int stage =
        stages.close(flow, new ExchangeWriter.Spec(flow.types(), keys, buckets, keys, new int[0]));
    return new Sent(
        List.of(stage), false, flow.width(), flow.types(), buckets, new Shuffle(by, 0, null));
  }

  /**
   * The second half of {@link #shuffle}, once the first has run.
   *
   * @param table a join's right side, if the rows only stream past it and need not stay partitioned
   */
  public Flow readMeasured(
      Sent sent, ToDoubleFunction<Measured> heldBytes, Levels.@Nullable Table table) {
    int tasks = sizes.settles(sent.shuffle().keys()) ? guessReaders(sent.shuffle()) : 0;
    Function<Measured, Levels.Readers> readers =
        size -> new Levels.Readers(tasks, false, heldBytes.applyAsDouble(size), table);
    Narrowed narrowed = narrow(sent, readers, table == null);
    Sent last = narrowed.sent();
    if (narrowed.foreseen().isKnown()) {
      return readForeseen(last, narrowed.foreseen());
    }
    Reading reading =
        stages.decide(
            () -> {
              Measured size = stages.measure(last);
              return readings.of(last, levels.direct(readings.load(last), readers.apply(size)));
            });
    return listed(last, reading, "read")
        .partitionBy(reading.groups() == 1 ? sent.shuffle().keys() : List.of());
  }

  /** Starts a flow of up to this many tasks, which share some buckets of a measured exchange. */
  public Flow readBuckets(Sent sent, Buckets range, int tasks) {
    Reading reading =
        stages.decide(
            () -> {
              int segments = (int) readings.load(sent).segments();
              int groups = Math.clamp(segments, 1, tasks);
              return new Reading(
                  List.of(range),
                  groups,
                  Math.max(1, segments / groups),
                  stages.measure(sent).describe());
            });
    return listed(sent, reading, "read");
  }

  /**
   * Starts a flow whose tasks each take some rows of one bucket, and which keeps all slots busy
   * however few the buckets are.
   */
  public Flow readHot(Sent sent) {
    List<Buckets> ranges =
        sent.part().covering(sent.buckets()).chosen().stream()
            .mapToObj(bucket -> new Buckets(bucket, bucket + 1, sent.buckets()))
            .toList();
    long leastWeight = 1 + (long) (costs.perStage() / costs.perByte()) / 4;
    Reading reading =
        stages.decide(
            () -> {
              Measured size = stages.measure(sent);
              int segments = Math.max(1, size.segments());
              long tasks =
                  Math.min(sizes.slots(), costs.weight(size.bytes(), size.rows()) / leastWeight);
              int groups =
                  Math.clamp(tasks / ranges.size(), 1, Math.min(segments, Levels.MOST_TASKS));
              return new Reading(ranges, groups, segments / groups, size.describe());
            });
    return listed(sent, reading, "read hot buckets").spreadOver(sizes.slots(), leastWeight);
  }

  /** The same rows in the same buckets, for very many tasks that will each read them. */
  public Sent inFewSegments(Sent sent) {
    if (sent.producers() <= FEW_SEGMENTS) {
      return sent;
    }
    int writers =
        stages.decide(
            () ->
                Math.clamp(
                    stages.measure(sent).bytes() / ExchangeWriter.SEGMENT_BYTES,
                    FEW_SEGMENTS,
                    Math.max(FEW_SEGMENTS, sizes.slots())));
    Flow flow = readBuckets(sent, Buckets.ALL, writers).named("gather").unsplittable();
    Shuffle shuffle = sent.shuffle();
    return send(flow, new Shuffle(shuffle.keys(), 0, shuffle.grouping()), sent.buckets());
  }

  /** The second half of {@link #shuffle}, sized from its estimate. */
  public Flow readGuessed(Sent sent) {
    return readEvenly(sent, guessReaders(sent.shuffle()));
  }

  /** Starts a flow of up to this many tasks, which each take as many buckets. */
  public Flow readEvenly(Sent sent, int readers) {
    return read(sent, Readings.even(sent.buckets(), Math.min(readers, sent.buckets())), 0);
  }

  /** Starts a flow whose tasks find their ranges in the lists of segments. */
  private Flow read(Sent sent, List<Buckets> ranges, long weightOfEach) {
    List<TaskGraph.Task> tasks = new ArrayList<>();
    for (Buckets range : ranges) {
      byte[] payload = new Share(range, Read.of(sent.stored(), range)).encode();
      tasks.add(new TaskGraph.Task(0, ExchangeSource.SPAN, weightOfEach, payload));
    }
    return fromLists(List.of(sent), tasks, sent.producers()).partitionBy(sent.shuffle().keys());
  }

  private int guessReaders(Shuffle shuffle) {
    return shuffle.keys().isEmpty() ? 1 : sizes.partitions(shuffle.estimate());
  }

  /** Ends the flow of a join's right side, before it is known who will read it. */
  public Sent sendSide(Flow flow, List<Integer> keys, long estimate) {
    long buckets = Long.highestOneBit(estimate / flow.width() / BYTES_PER_SIDE_BUCKET);
    return send(
        flow,
        new Shuffle(keys, estimate, null),
        Math.clamp(buckets, 1, keys.isEmpty() ? 1 : BUCKETS));
  }

  /** The same for a side that is so large that a hot key must show in a bucket of its own. */
  public Sent sendLargeSide(Flow flow, Shuffle shuffle) {
    return send(flow, shuffle, shuffle.keys().isEmpty() ? 1 : BUCKETS);
  }

  /** Sends a right side again, by other keys. */
  public Sent resendSide(Sent side, List<Integer> keys) {
    long estimate = side.shuffle().estimate();
    return sendSide(
        share(List.of(side), sizes.sharers(estimate)).named("repartition"), keys, estimate);
  }

  /** Rewrites a right side with no more than this many writers. */
  public Sent gatherSide(Sent side, int tasks) {
    Flow flow = share(List.of(side), tasks).named("gather").unsplittable();
    return sendSide(flow, side.shuffle().keys(), side.shuffle().estimate());
  }

  /** Makes a right side an input of the flow. */
  public Inlet inlet(Sent side, Flow flow, boolean broadcast) {
    return inletAsItIs(narrowedFor(side, flow.width(), broadcast), flow, broadcast);
  }

  /** A side's rows, after any levels of mergers that this many readers are better off with. */
  public Sent narrowedFor(Sent side, int readers, boolean broadcast) {
    return measures(!isCheap(side.producers(), readers, side.shuffle().estimate()))
        ? narrow(side, _ -> new Levels.Readers(readers, broadcast, 0, null), false).sent()
        : side;
  }

  /** The same for a side that is known to have few enough segments. */
  public static Inlet inletAsItIs(Sent side, Flow flow, boolean broadcast) {
    int first = flow.consuming(usedUp(side)).readBesideOthers(side.stages());
    return new Inlet(first, first + side.stages().size(), side.diverted(), broadcast, side.part());
  }

  /** The stages that need no measuring once this is read. Another flow may take the other part. */
  private static List<Integer> usedUp(Sent sent) {
    return sent.part().isAll() ? sent.stages() : List.of();
  }

  /** Ends a flow whose rows may go to any task. */
  public Sent sendAnywhere(Flow flow, long estimate) {
    return send(flow, new Shuffle(List.of(), estimate, null), 1);
  }

  /** Starts a flow whose tasks share out whole segments. */
  public Flow share(List<Sent> inputs, int wantedTasks) {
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
  public boolean measures(boolean worthIt) {
    return worthIt && stages.decide(mayPause::getAsBoolean);
  }

  private boolean isCheap(int producers, int readers, long estimate) {
    return estimate <= costs.guessedBytes() && (long) producers * readers <= CHEAP_READS;
  }

  private static ExchangeWriter.Spec writer(List<Type> types, Shuffle shuffle, int buckets) {
    Grouping grouping = shuffle.grouping();
    int[] groupKeys = grouping == null ? new int[0] : grouping.keyColumns();
    // Only an exchange that is worth measuring has this many buckets.
    boolean neverRepeats = groupKeys.length == 1 && types.get(groupKeys[0]).variesInSize();
    int[] sortKeys = buckets >= BUCKETS && !neverRepeats ? groupKeys : new int[0];
    return new ExchangeWriter.Spec(
        types,
        Plans.toArray(buckets == 1 ? List.of() : shuffle.keys()),
        buckets,
        groupKeys,
        sortKeys);
  }

  /** Ends a flow with an exchange of this many buckets. */
  public Sent send(Flow flow, Shuffle shuffle, int buckets) {
    return send(flow, shuffle, writer(flow, shuffle, buckets), true);
  }

  private static ExchangeWriter.Spec writer(Flow flow, Shuffle shuffle, int buckets) {
    Grouping grouping = shuffle.grouping();
    return writer(grouping == null ? flow.types() : grouping.stateTypes(), shuffle, buckets);
  }

  private Sent send(Flow flow, Shuffle shuffle, ExchangeWriter.Spec writer, boolean mergesEarly) {
    Grouping grouping = shuffle.grouping();
    List<Type> types = writer.types();
    int buckets = writer.buckets();
    Shuffle again =
        new Shuffle(
            shuffle.keys(), shuffle.estimate(), grouping == null ? null : grouping.ofStates());
    boolean large =
        mergesEarly
            && shuffle.estimate()
                > Math.min(costs.guessedBytes(), BYTES_WORTH_A_FLUSH * flow.width());
    Sink.Spec sink = sink(shuffle, grouping == null ? sized(writer) : writer);
    TaskGraph.Stage merging = large ? merging(types, buckets, again, writer) : null;
    if (!flow.isForked()) {
      int stage = stages.close(flow, sink, flow.canBeSplit() ? merging : null);
      return new Sent(List.of(stage), false, flow.width(), types, buckets, again);
    }
    // A merge could not tell the two kinds of segment apart.
    int first = stages.close(flow, sink);
    Flow rest = flow.rest(first);
    int second = stages.close(rest, sink, rest.canBeSplit() ? merging : null);
    stages.keepMeasuring(List.of(first));
    return new Sent(
        List.of(first, second), false, flow.width() + rest.width(), types, buckets, again);
  }

  /** Sorted rows pack the better the more there are, so their segments are never small. */
  private ExchangeWriter.Spec sized(ExchangeWriter.Spec writer) {
    long bytes = costs.segmentBytes(sizes.slots(), Math.max(BUCKETS, writer.buckets()));
    return writer.withSegmentsOf(
        writer.sortKeys().length == 0 ? bytes : Math.max(bytes, writer.segmentBytes()));
  }

  private static Sink.Spec sink(Shuffle shuffle, Sink.Spec writer) {
    Grouping grouping = shuffle.grouping();
    return grouping == null ? writer : new PartialAggregation.Spec(grouping, writer);
  }

  /**
   * The stage that rewrites some of an exchange's segments as the same exchange would have them.
   */
  private static TaskGraph.Stage merging(
      List<Type> types, int buckets, Shuffle again, Sink.Spec writer) {
    Source.Spec source =
        shrinks(again)
            ? new MergeSource.PartSpec(types, buckets)
            : new ExchangeSource.PartSpec(types, buckets);
    return TaskGraph.Stage.merging(
        "merge early",
        new PipelineTask(source, List.of(), sink(again, writer)),
        new TaskGraph.Merging(buckets, shrinks(again)));
  }

  private static boolean shrinks(Shuffle shuffle) {
    return shuffle.grouping() != null && !shuffle.grouping().grows();
  }

  /**
   * Adds levels of mergers until the readers are best off taking what is left.
   *
   * @param mayForesee whether the readers may be planned before the last level has run
   */
  private Narrowed narrow(
      Sent first, Function<Measured, Levels.Readers> readers, boolean mayForesee) {
    Sent sent = first;
    for (int level = 0; level < MOST_LEVELS; level++) {
      Sent current = sent;
      Levels.Step step = stages.decide(() -> readings.nextStep(current, readers));
      if (step.buckets() == 0) {
        break;
      }
      Reading reading = stages.decide(() -> readings.of(current, step));
      Foreseen foreseen =
          mayForesee
              ? stages.decide(() -> readings.foresee(current, step, readers))
              : Foreseen.NOTHING;
      Flow mergers = mergers(sent, reading);
      // An early merge would mix their ranges.
      sent = send(mergers, sent.shuffle(), writer(mergers, sent.shuffle(), step.buckets()), false);
      if (foreseen.isKnown()) {
        return new Narrowed(sent, foreseen);
      }
    }
    return new Narrowed(sent, Foreseen.NOTHING);
  }

  /**
   * Every piece of a split merger is one more segment for each reader to fetch from. That counts
   * for less than the redo of a long one that is lost.
   */
  private Flow mergers(Sent sent, Reading reading) {
    if (shrinks(sent.shuffle())) {
      return listed(new MergeSource.ListedSpec(sent.types()), sent, reading, "merge")
          .unsplittable();
    }
    Flow flow = listed(sent, reading, "merge");
    long each = stages.decide(() -> stages.measure(sent).bytes()) / flow.width();
    double least = (double) costs.guessedBytes() / LONG_MERGER_PARTS;
    return (double) each > least
        ? flow.splitsIntoAtLeast(least / PIECES_OF_A_LONG_MERGER / (double) each)
        : flow.unsplittableOnceCut();
  }

  private Flow readForeseen(Sent sent, Foreseen foreseen) {
    return read(sent, foreseen.ranges(), foreseen.weightOfEach()).named("read what was merged");
  }

  /** A flow whose payloads list their reads, so that no task has to fetch the whole list. */
  private Flow listed(Sent sent, Reading reading, String verb) {
    return listed(new ExchangeSource.Spec(sent.types(), 0, false), sent, reading, verb);
  }

  private Flow listed(Source.Spec source, Sent sent, Reading reading, String verb) {
    return new Flow(
            source,
            sent.types(),
            reading.ranges().size() * reading.groups(),
            () -> stages.measure(sent).tasks(reading.ranges(), reading.groups(), costs),
            ExchangeSource.SPAN / reading.readsEach())
        .consuming(usedUp(sent))
        .named(verb + " (" + reading.measure() + ")");
  }

  private Flow fromLists(List<Sent> inputs, List<TaskGraph.Task> tasks, long producers) {
    List<Type> types = inputs.getFirst().types();
    List<Integer> read = inputs.stream().flatMap(input -> input.stages().stream()).toList();
    // Stored segments are shared out by the payloads, so the others must keep to the same buckets.
    boolean gathers = !sizes.arePartitionsTuned() && inputs.getFirst().stored().isEmpty();
    Source.Spec source = new ExchangeSource.Spec(types, read.size(), gathers);
    Flow flow = new Flow(source, types, tasks.size(), () -> tasks, ExchangeSource.SPAN / producers);
    flow.read(read);
    return flow;
  }
}
