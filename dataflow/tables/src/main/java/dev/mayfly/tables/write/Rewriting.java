package dev.mayfly.tables.write;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.table.TableSource;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the stage that writes the live rows of some files again. Rows stay in their partitions, so
 * it needs no exchange: each task reads a share of one partition's files, or several partitions.
 *
 * @param leastBytes a partition is shared among tasks only in pieces of this size, since each makes
 *     a file
 */
public record Rewriting(FileLayout layout, int slots, Tuning tuning, long leastBytes)
    implements Serializable {
  /** Stands for the partition of a file from before the table's partitioning was changed. */
  public static final String MISPLACED = "?";

  /** With up to two tasks for each, a plan stays within its limit. */
  private static final int MOST_SLOTS = 10_000;

  /** Less is written in the time that it takes to start a task. */
  private static final double LEAST_TASK_BYTES = 4 << 20;

  private static final TableOptions PARQUET =
      TableOptions.parse(Map.of("format", "parquet", TableOptions.CUTS_TIMES, "true"));

  /** What stands for a partition, given its values in Iceberg's binary form. */
  public static String partitionOf(List<byte @Nullable []> values) {
    return values.stream()
        .map(value -> value == null ? "null" : HexFormat.of().formatHex(value))
        .collect(Collectors.joining("/"));
  }

  /** The most files that it makes of one partition's files, unless the first are full. */
  public long mostPieces(List<InputFile> partition) {
    return Math.max(1, bytesOf(partition) / leastBytes);
  }

  /** The stage for some files, by their {@linkplain #partitionOf partitions}. */
  public TaskGraph.Stage stageOf(SortedMap<String, List<InputFile>> partitions) {
    List<Type> types = layout.columns().types();
    List<Operator.Spec> operators = new ArrayList<>();
    layout
        .arrangementOf(types)
        .ifPresent(
            wanted -> {
              operators.add(wanted.keying());
              if (!layout.order().isEmpty() || partitions.containsKey(MISPLACED)) {
                operators.add(new Sort.Spec(wanted.types(), wanted.order(), 0, Plan.Sort.NO_LIMIT));
              }
            });
    TableFormat format =
        new TableFormat(
            layout.table(),
            layout.columns(),
            IntStream.range(0, types.size()).toArray(),
            PARQUET,
            Map.of(),
            Map.of(),
            new RowFilter.KeepsAll(),
            OtherScans.NONE,
            layout.fields());
    long files = partitions.values().stream().mapToLong(List::size).sum();
    return new TaskGraph.Stage(
        "rewrite %d %s of %s".formatted(files, files == 1 ? "file" : "files", layout.table()),
        new PipelineTask(
            new TableSource.Spec(format, false), operators, new DataFileSink.Spec(layout, types)),
        List.of(),
        tasksOf(partitions.values()),
        leastPiece());
  }

  private long leastPiece() {
    return tuning.bytesPerTask() == 0 ? leastBytes : TableFiles.MIN_SPLIT;
  }

  /** About one for each slot. */
  private List<TaskGraph.Task> tasksOf(Collection<List<InputFile>> partitions) {
    if (tuning.bytesPerTask() != 0) {
      TableFiles all = filesOf(partitions.stream().flatMap(List::stream).toList());
      return tuning.bytesPerTask() > 0 ? all.tasks(tuning.bytesPerTask()) : all.taskPerFile();
    }
    long total = partitions.stream().mapToLong(Rewriting::bytesOf).sum();
    double share = Math.max(LEAST_TASK_BYTES, (double) total / Math.clamp(slots, 1, MOST_SLOTS));
    List<TaskGraph.Task> tasks = new ArrayList<>();
    List<InputFile> small = new ArrayList<>();
    long smallBytes = 0;
    for (List<InputFile> partition : partitions) {
      long bytes = bytesOf(partition);
      long pieces = Math.min(Math.round((double) bytes / share), mostPieces(partition));
      if (pieces > 0) {
        tasks.addAll(filesOf(partition).evenTasks(pieces));
        continue;
      }
      small.addAll(partition);
      smallBytes += bytes;
      if ((double) smallBytes + (double) bytes / 2 >= share) {
        tasks.addAll(filesOf(small).evenTasks(1));
        small.clear();
        smallBytes = 0;
      }
    }
    tasks.addAll(small.isEmpty() ? List.of() : filesOf(small).evenTasks(1));
    return tasks;
  }

  private TableFiles filesOf(List<InputFile> files) {
    return TableFiles.of(files, PARQUET).readBy(slots);
  }

  private static long bytesOf(List<InputFile> files) {
    return files.stream().mapToLong(InputFile::size).sum();
  }
}
