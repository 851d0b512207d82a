package dev.mayfly.protocol;

import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Findings;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SetAside;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a job's tasks have found in its input, as far as their committed work goes. */
public final class JobFindings {
  private static final int MOST_EXAMPLES = 100;

  /**
   * What a manifest says of the records that were set aside.
   *
   * @param examples by file and then by offset
   * @param lists the objects that have a row for each record
   */
  public record BadRecords(long count, List<BadFile> examples, List<ObjectRef> lists) {}

  private static final class File {
    final BadFile name;
    final Map<Long, BadRecord> records = new TreeMap<>();

    File(BadFile found) {
      name = found.toBuilder().clearRecords().build();
    }
  }

  private final Map<String, File> files = new TreeMap<>();
  private final Map<String, ColumnFinding> columns = new TreeMap<>();
  private final SetAsideCounts counts = new SetAsideCounts();
  private int examples;

  /**
   * Adds a checkpoint's findings, and returns why the job must fail, if they put a table over its
   * limit.
   */
  public Optional<String> add(int stage, int task, Findings found) {
    addFacts(found);
    for (SetAside each : found.getSetAsideList()) {
      counts.add(each.toBuilder().setStage(stage).setTask(task).build());
    }
    return found.getSetAsideCount() == 0
        ? Optional.empty()
        : counts.excess(false).map(this::withExample);
  }

  /** Takes back what {@link #toMessage} gave. */
  public void load(Findings saved) {
    addFacts(saved);
    saved.getSetAsideList().forEach(counts::add);
  }

  /** Forgets the counts of a task that starts again. Its other findings are still true. */
  public void rollBack(int stage, int task) {
    counts.forget(stage, task);
  }

  /** Inputs are pinned, so these are true whichever attempt found them, and however often. */
  private void addFacts(Findings found) {
    for (ColumnFinding column : found.getColumnsList()) {
      String key = column.getTable() + '\n' + column.getColumn();
      if (!column.getUnit().isEmpty()) {
        columns.putIfAbsent(key + '\n' + column.getUnit(), column);
      } else if (column.getAbsent().isEmpty() || !columns.containsKey(key)) {
        columns.put(key, column);
      }
    }
    for (BadFile bad : found.getBadFilesList()) {
      for (BadRecord record : bad.getRecordsList()) {
        if (examples < MOST_EXAMPLES) {
          keep(bad, record);
        }
      }
    }
  }

  private void keep(BadFile bad, BadRecord record) {
    File file = files.computeIfAbsent(bad.getFile(), _ -> new File(bad));
    if (file.records.putIfAbsent(record.getOffset(), record) == null) {
      examples++;
    }
  }

  private String withExample(SetAsideCounts.Excess excess) {
    return excess.message()
        + files.values().stream()
            .filter(file -> file.name.getTable().equals(excess.table()))
            .findFirst()
            .map(file -> example(file.name, file.records.values().iterator().next()))
            .orElse("");
  }

  private static String example(BadFile file, BadRecord record) {
    return " One is %s %s: %s"
        .formatted(
            file.getFile(),
            record.getLine() == 0 ? "byte " + record.getOffset() : "line " + record.getLine(),
            record.getProblem());
  }

  /** Once every task has finished: why the job must fail, if it must. */
  public Optional<String> verdict() {
    Map<List<String>, ColumnFinding> units = new HashMap<>();
    for (ColumnFinding column : columns.values()) {
      if (!column.getAbsent().isEmpty()) {
        return Optional.of(column.getAbsent());
      }
      ColumnFinding other =
          column.getUnit().isEmpty()
              ? null
              : units.put(List.of(column.getTable(), column.getColumn()), column);
      if (other != null) {
        return Optional.of(
            "column %s counts %s in %s, but %s in %s. Write the files with one unit, or read them as separate tables."
                .formatted(
                    column.getColumn(),
                    column.getUnit(),
                    column.getFile(),
                    other.getUnit(),
                    other.getFile()));
      }
    }
    return counts.excess(true).map(this::withExample);
  }

  public long badRecordCount() {
    return counts.total();
  }

  public BadRecords badRecords() {
    return new BadRecords(badRecordCount(), toMessage().getBadFilesList(), counts.lists());
  }

  /** The objects that a task's committed findings name. */
  public Stream<ObjectRef> listsOf(int stage, int task) {
    return counts.of(stage, task).stream().flatMap(each -> each.getListsList().stream());
  }

  public boolean isEmpty() {
    return files.isEmpty() && columns.isEmpty() && counts.all().isEmpty();
  }

  /** Everything, by file and then by offset. */
  public Findings toMessage() {
    Findings.Builder all =
        Findings.newBuilder().addAllColumns(columns.values()).addAllSetAside(counts.all());
    for (File file : files.values()) {
      all.addBadFiles(file.name.toBuilder().addAllRecords(file.records.values()));
    }
    return all.build();
  }
}
