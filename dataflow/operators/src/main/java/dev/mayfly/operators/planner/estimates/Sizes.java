package dev.mayfly.operators.planner.estimates;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.planner.plans.PartStep;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Guesses sizes from the inputs' sizes alone, and makes the decisions that can't wait for a measure
 * or are not worth one. A wrong guess costs only time: every operator spills.
 */
public final class Sizes {
  private static final long LEAST_PARTITION_BYTES = 4 << 20;
  private static final long MOST_PARTITION_BYTES = 256 << 20;

  /** More partitions than this are for memory's sake alone: each costs every producer a request. */
  private static final int PARTITIONS_FOR_SPEED = 64;

  private static final long MOST_BROADCAST_BYTES = 64 << 20;
  private static final long TRIVIAL_BYTES = 1 << 20;
  public static final long BYTES_PER_VALUE = 10;

  /** Rows of less than this part of a cheap exchange take less time than a filter of them would. */
  private static final int UNFILTERED_PARTS = 128;

  /** A chain of steps that each join the last with itself must not overflow the estimate. */
  private static final long MOST_SHARED_BYTES = 1L << 50;

  /** What is known of a job's tables, and of the slots that their scans share. */
  public interface Inputs {
    int slots();

    /** Has a scan that is about to be compiled take only a part of the slots. */
    void giveSlots(Plan.Scan scan, double part);

    /** Roughly what a scan yields, as bytes of text. */
    long bytes(Plan.Scan scan);

    Estimate estimate(Plan.Scan scan);

    long tasksWorthHaving(long bytes);
  }

  private final Inputs scans;
  private final Tuning tuning;
  private final IdentityHashMap<Plan, Long> ofShared = new IdentityHashMap<>();

  private final Estimates estimates;
  private boolean keepsParts;

  public Sizes(Inputs scans, Tuning tuning) {
    this.scans = scans;
    this.tuning = tuning;
    this.estimates = newEstimates();
  }

  /**
   * For a plan whose {@code LastRewrite} groups the rows of each scan itself, whatever its size.
   */
  public Sizes forKeptParts() {
    keepsParts = true;
    return this;
  }

  /** Whether a plan's shared steps leave each grouping the scan of its own that parts need. */
  public boolean allowsItsSharing(Plan plan) {
    return !keepsParts
        || Plans.steps(plan).stream()
            .filter(Plan.Shared.class::isInstance)
            .allMatch(
                shared -> Plans.steps(shared).stream().anyMatch(Plan.Aggregate.class::isInstance));
  }

  public boolean keepsParts() {
    return keepsParts;
  }

  public int slots() {
    return scans.slots();
  }

  /** Has a scan that is about to be compiled take only a part of the slots. */
  public void giveSlots(Plan.Scan scan, double part) {
    scans.giveSlots(scan, part);
  }

  /** Roughly what a plan yields, as bytes of text. */
  public long bytes(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> scans.bytes(scan);
      case Plan.Values values -> BYTES_PER_VALUE * values.rows().size() * values.schema().size();
      case Plan.Filter filter -> bytes(filter.input()) * 2 / 3;
      case Plan.Project project -> bytes(project.input());
      case Plan.FlatMap map -> bytes(map.input());
      case Plan.Fold fold -> bytes(fold.input());
      case Plan.Internal internal -> PartStep.of(internal).bytes(bytes(internal.input()));
      case Plan.Window window -> bytes(window.input());
      case Plan.Unnest unnest -> 2 * bytes(unnest.input());
      case Plan.Shared shared -> sharedBytes(shared);
      case Plan.Join join ->
          bytes(join.left()) + (join.kind().yieldsRight() ? bytes(join.right()) : 0);
      case Plan.Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? BYTES_PER_VALUE * aggregate.names().size()
              : bytes(aggregate.input()) / 2;
      case Plan.UnionAll union -> union.inputs().stream().mapToLong(this::bytes).sum();
      case Plan.Sort sort ->
          Math.min(
              bytes(sort.input()),
              (long) ((double) BYTES_PER_VALUE * sort.limit() * sort.schema().size()));
    };
  }

  private long sharedBytes(Plan.Shared shared) {
    Long known = ofShared.get(shared);
    if (known == null) {
      known = Math.min(bytes(shared.input()), MOST_SHARED_BYTES);
      ofShared.put(shared, known);
    }
    return known;
  }

  public Estimate estimate(Plan plan) {
    return estimates.of(plan);
  }

  /** Estimates that start as its own do, and that the caller may correct. */
  public Estimates newEstimates() {
    return new Estimates(scans::estimate);
  }

  public boolean isWorthFiltering(Plan plan, Costs costs) {
    return bytes(plan) > costs.guessedBytes() / UNFILTERED_PARTS;
  }

  public boolean isTrivial(Plan plan) {
    return isTrivial(bytes(plan));
  }

  public static boolean isTrivial(long bytes) {
    return bytes <= TRIVIAL_BYTES;
  }

  public boolean arePartitionsTuned() {
    return tuning.partitions() > 0;
  }

  /** Whether the number of readers of an exchange by these keys does not depend on its size. */
  public boolean settles(List<Integer> keys) {
    return keys.isEmpty() || arePartitionsTuned();
  }

  /** How many tasks should read an exchange of this size. */
  public int partitions(long bytes) {
    long forSpeed =
        Math.min(Math.min(slots(), PARTITIONS_FOR_SPEED), scans.tasksWorthHaving(bytes));
    long guess = Math.max(forSpeed, bytes / MOST_PARTITION_BYTES);
    return Math.clamp(
        arePartitionsTuned() ? tuning.partitions() : guess, 1, Buckets.MOST_IN_A_SEGMENT);
  }

  /** How many tasks should share out rows that need no keys. Each segment is still read once. */
  public int sharers(long bytes) {
    long guess = Math.min(slots(), bytes / LEAST_PARTITION_BYTES);
    return Math.clamp(arePartitionsTuned() ? tuning.partitions() : guess, 1, Levels.MOST_TASKS);
  }

  /** Whether a flow of so many tasks may do it all, rather than feed an exchange. */
  public boolean staysInOneTask(int width) {
    return width == 1 && tuning.partitions() <= 1;
  }

  public boolean broadcasts(Plan.Join join) {
    if (join.keys().isEmpty() || join.strategy() != Plan.JoinStrategy.AUTO) {
      return join.keys().isEmpty() || join.strategy() == Plan.JoinStrategy.BROADCAST;
    }
    long left = bytes(join.left());
    long right = bytes(join.right());
    long loaders = Math.clamp(left / LEAST_PARTITION_BYTES, 1, slots());
    return right <= TRIVIAL_BYTES
        || (right <= MOST_BROADCAST_BYTES && right * loaders <= 2 * (left + right));
  }

  /**
   * Whether the right side is too large to ignore, and the left likely has many rows for a key. If
   * grouping would cross two keys, the right side must also be too large for a broadcast.
   */
  public boolean isWorthGroupingFirst(Plan.Join join, boolean crossesKeys) {
    long right = bytes(join.right());
    long ignorable = crossesKeys ? MOST_BROADCAST_BYTES : TRIVIAL_BYTES;
    return !keepsParts
        && join.strategy() != Plan.JoinStrategy.BROADCAST
        && (right > ignorable || join.strategy() == Plan.JoinStrategy.PARTITIONED)
        && bytes(join.left()) > 8 * right;
  }
}
