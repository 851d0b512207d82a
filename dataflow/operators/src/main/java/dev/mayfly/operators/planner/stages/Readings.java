package dev.mayfly.operators.planner.stages;

import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Levels;
import dev.mayfly.operators.planner.estimates.Sizes;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Decides how the tasks of the next stage share out an exchange that has been measured. */
record Readings(Stages stages, Sizes sizes, Costs costs, Levels levels) {
  /** How the tasks of a stage share out a measured exchange. */
  record Reading(List<Buckets> ranges, int groups, int readsEach, String measure)
      implements Serializable {}

  /** The readers of a level that has yet to run, if they can be planned already. */
  record Foreseen(List<Buckets> ranges, long weightOfEach) implements Serializable {
    static final Foreseen NOTHING = new Foreseen(List.of(), 0);

    boolean isKnown() {
      return !ranges.isEmpty();
    }
  }

  /** The next level, or a step with no buckets if the readers should come next. */
  Levels.Step nextStep(Sent sent, Function<Measured, Levels.Readers> readersOf) {
    Levels.Readers readers = readersOf.apply(stages.measure(sent));
    Levels.Step step = levels.next(load(sent), readers, mostBuckets(sent, readers));
    return step.buckets() > Buckets.MOST_IN_A_SEGMENT
        ? new Levels.Step(
            step.ranges(), step.groups(), bucketsOf(step, of(sent, step)), step.seconds())
        : step;
  }

  /**
   * Totals of a fixed size can only shrink, so their readers need no further round of planning.
   * Only measuring could divide a hot bucket, though.
   */
  Foreseen foresee(Sent sent, Levels.Step level, Function<Measured, Levels.Readers> readersOf) {
    Grouping grouping = sent.shuffle().grouping();
    // A reader must get exactly the rows of its range, whose bounds are those of today's buckets.
    if (grouping == null || grouping.grows() || level.buckets() % sent.buckets() != 0) {
      return Foreseen.NOTHING;
    }
    Measured size = stages.measure(sent);
    Levels.Readers readers = readersOf.apply(size);
    Levels.Sequel sequel = levels.after(load(sent), level, readers, mostBuckets(sent, readers));
    if (sequel.readers() == 0 || sequel.readers() * size.hottestPart(sent.buckets(), costs) > 1) {
      return Foreseen.NOTHING;
    }
    List<Buckets> ranges = size.ranges(sent.buckets(), sequel.readers(), costs);
    return new Foreseen(ranges, 1 + costs.weight(sequel.bytes(), sequel.rows()) / ranges.size());
  }

  /** The tasks of a level, or the readers themselves. */
  Reading of(Sent sent, Levels.Step step) {
    Measured size = stages.measure(sent);
    List<Buckets> ranges =
        step.ranges() >= sent.buckets()
            ? even(sent.buckets(), sent.buckets())
            : size.ranges(sent.buckets(), step.ranges(), costs);
    int readsEach = (int) Math.max(1, load(sent).reads(ranges.size()) / ranges.size());
    return new Reading(ranges, step.groups(), readsEach, size.describe());
  }

  /** The level's buckets, or fewer if a merger's range would span more than a note can list. */
  private static int bucketsOf(Levels.Step level, Reading reading) {
    int old = reading.ranges().getFirst().count();
    int widest =
        reading.ranges().stream().mapToInt(each -> each.to() - each.from()).max().orElse(1);
    int most = (int) Math.min(level.buckets(), (long) Buckets.MOST_IN_A_SEGMENT * old / widest);
    return most == level.buckets() || most < old ? most : most - most % old;
  }

  static List<Buckets> even(int buckets, int count) {
    List<Buckets> ranges = new ArrayList<>();
    for (int range = 0; range < count; range++) {
      ranges.add(new Buckets(buckets * range / count, buckets * (range + 1) / count, buckets));
    }
    return ranges;
  }

  Levels.Load load(Sent sent) {
    return stages.measure(sent).load(sent.buckets(), sent.shuffle().grouping() != null);
  }

  private int mostBuckets(Sent sent, Levels.Readers readers) {
    return sizes.settles(sent.shuffle().keys()) || readers.broadcast()
        ? sent.buckets()
        : Buckets.MOST;
  }
}
