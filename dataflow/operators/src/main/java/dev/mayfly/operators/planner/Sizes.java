package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Pins the inputs and makes every decision that rests on their sizes. The estimates are rough, and
 * a wrong one costs only time: every operator spills.
 */
final class Sizes {
  private static final long MIN_TASK_BYTES = 4 << 20;
  private static final long MAX_TASK_BYTES = 2L << 30;

  /** More partitions than this are for memory's sake alone: each costs every producer a request. */
  private static final int PARTITIONS_FOR_SPEED = 64;

  private static final int MAX_PARTITIONS = 4096;
  private static final long MAX_PARTITION_BYTES = 256 << 20;
  private static final long MAX_BROADCAST_BYTES = 64 << 20;
  private static final long TRIVIAL_BYTES = 1 << 20;

  /** Up to this many reads of an exchange are quicker than one more stage. */
  private static final long CHEAP_READS = 4096;

  private static final long BYTES_PER_VALUE = 10;

  private final Catalog catalog;
  private final Tuning tuning;
  private final int slots;
  private final Map<List<?>, TableFiles> tables = new HashMap<>();

  Sizes(Catalog catalog, Tuning tuning) {
    this.catalog = catalog;
    this.tuning = tuning;
    this.slots = Math.max(1, catalog.slots());
  }

  /** A table is listed once, so that every scan of it sees the same files. */
  private TableFiles files(Plan.Scan scan) {
    return tables.computeIfAbsent(
        List.of(scan.location(), scan.options()),
        _ -> {
          try {
            TableOptions options = TableOptions.parse(scan.options());
            return TableFiles.of(catalog.resolve(scan.location(), options.hiddenFiles()), options);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Roughly what a plan yields, as bytes of text. */
  long bytes(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan ->
          files(scan).estimatedBytes() * Math.max(1, scan.columns().size()) / scan.table().size();
      case Plan.Values values -> BYTES_PER_VALUE * values.rows().size() * values.schema().size();
      case Plan.Filter filter -> bytes(filter.input()) * 2 / 3;
      case Plan.Project project -> bytes(project.input());
      case Plan.FlatMap map -> bytes(map.input());
      case Plan.Fold fold -> bytes(fold.input());
      case Plan.Window window -> bytes(window.input());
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

  /** Divides a scan into whole waves of tasks. */
  List<TaskGraph.Task> tasks(Plan.Scan scan) {
    TableFiles files = files(scan);
    if (tuning.bytesPerTask() != 0) {
      return tuning.bytesPerTask() == Tuning.TASK_PER_FILE
          ? files.taskPerFile()
          : files.tasks(tuning.bytesPerTask());
    }
    long bytes = files.estimatedBytes();
    long wanted = slots * Math.max(1, Math.ceilDiv(bytes, slots * MAX_TASK_BYTES));
    long target = Math.max(MIN_TASK_BYTES, Math.ceilDiv(bytes, wanted));
    List<TaskGraph.Task> tasks = files.tasks(target);
    // Files pack unevenly, and one task too many would be a wave of its own.
    for (int percent = 102; tasks.size() > wanted && percent <= 130; percent += 2) {
      tasks = files.tasks(target * percent / 100);
    }
    return tasks;
  }

  /** How many tasks should read an exchange of this size. */
  int partitions(long bytes) {
    if (tuning.partitions() > 0) {
      return Math.min(MAX_PARTITIONS, tuning.partitions());
    }
    long forSpeed = Math.min(Math.min(slots, PARTITIONS_FOR_SPEED), bytes / MIN_TASK_BYTES);
    long forMemory = bytes / MAX_PARTITION_BYTES;
    return Math.clamp(
        forMemory > slots ? Math.ceilDiv(forMemory, slots) * slots : Math.max(forSpeed, forMemory),
        1,
        MAX_PARTITIONS);
  }

  /** Whether one task may do it all, rather than feed an exchange. */
  boolean staysInOneTask(Flow flow) {
    return flow.tasks().size() == 1 && tuning.partitions() <= 1;
  }

  /** How many tasks should merge these producers' segments before consumers read them, or zero. */
  int mergers(int producers, int consumers, long bytes) {
    long mergers = Math.max((long) Math.ceil(Math.sqrt(producers)), bytes / MAX_PARTITION_BYTES);
    long reads = (long) producers * consumers;
    return reads > CHEAP_READS && bytes / reads < TRIVIAL_BYTES && 4 * mergers <= producers
        ? (int) mergers
        : 0;
  }

  boolean broadcasts(Plan.Join join) {
    if (join.keys().isEmpty() || join.strategy() != Plan.JoinStrategy.AUTO) {
      return join.keys().isEmpty() || join.strategy() == Plan.JoinStrategy.BROADCAST;
    }
    long left = bytes(join.left());
    long right = bytes(join.right());
    long loaders = Math.clamp(left / MIN_TASK_BYTES, 1, slots);
    return right <= TRIVIAL_BYTES
        || (right <= MAX_BROADCAST_BYTES && right * loaders <= 2 * (left + right));
  }

  /** Whether the right side is too large to ignore, and the left likely has many rows for a key. */
  boolean isWorthGroupingFirst(Plan.Join join) {
    long right = bytes(join.right());
    return join.strategy() != Plan.JoinStrategy.BROADCAST
        && (right > TRIVIAL_BYTES || join.strategy() == Plan.JoinStrategy.PARTITIONED)
        && bytes(join.left()) > 8 * right;
  }
}
