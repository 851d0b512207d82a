package dev.mayfly.protocol;

import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Finders;
import dev.mayfly.proto.Findings;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SetAside;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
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

  private record Fact<T>(T found, FinderSet finders) {}

  private static final class File {
    final BadFile name;
    final Map<Long, Fact<BadRecord>> records = new TreeMap<>();

    File(BadFile found) {
      name = found.toBuilder().clearRecords().build();
    }
  }

  private final Map<String, File> files = new TreeMap<>();
  private final Map<String, Fact<ColumnFinding>> columns = new TreeMap<>();
  private final SetAsideCounts counts = new SetAsideCounts();
  private int examples;

  /**
   * Adds a checkpoint's findings, and returns why the job must fail, if they put a table over its
   * limit.
   */
  public Optional<String> add(int stage, int task, Findings found) {
    found.getColumnsList().forEach(column -> note(column).add(stage, task));
    for (BadFile bad : found.getBadFilesList()) {
      bad.getRecordsList().forEach(record -> note(bad, record).add(stage, task));
    }
    for (SetAside each : found.getSetAsideList()) {
      counts.add(each.toBuilder().setStage(stage).setTask(task).build());
    }
    return found.getSetAsideCount() == 0
        ? Optional.empty()
        : counts.excess(false).map(this::withExample);
  }

  /** Takes back what {@link #toMessage} gave. */
  public void load(Findings saved) {
    saved.getColumnsList().forEach(column -> note(column).load(column.getFindersList()));
    for (BadFile bad : saved.getBadFilesList()) {
      bad.getRecordsList().forEach(record -> note(bad, record).load(record.getFindersList()));
    }
    saved.getSetAsideList().forEach(counts::add);
  }

  /** Forgets the counts of a task that starts again. Its other findings are still true. */
  public void rollBack(int stage, int task) {
    counts.forget(stage, task);
    columns.values().forEach(fact -> fact.finders().remove(stage, task));
    for (File file : files.values()) {
      file.records.values().forEach(fact -> fact.finders().remove(stage, task));
    }
  }

  /**
   * Takes over what some tasks of a failed job found. What only others found may have been mended.
   *
   * @param earlier that job's {@link #toMessage}
   * @param tasks for those tasks of its stage {@code from}, their numbers in the stage {@code to}
   */
  public void inherit(Findings earlier, int from, int to, Map<Integer, Integer> tasks) {
    UnaryOperator<List<Finders>> move = finders -> FinderSet.moved(finders, from, to, tasks);
    for (ColumnFinding column : earlier.getColumnsList()) {
      List<Finders> finders = move.apply(column.getFindersList());
      if (!finders.isEmpty()) {
        note(column).load(finders);
      }
    }
    for (BadFile bad : earlier.getBadFilesList()) {
      for (BadRecord record : bad.getRecordsList()) {
        List<Finders> finders = move.apply(record.getFindersList());
        if (!finders.isEmpty()) {
          note(bad, record).load(finders);
        }
      }
    }
    for (SetAside each : earlier.getSetAsideList()) {
      Integer task = each.getStage() == from ? tasks.get(each.getTask()) : null;
      if (task != null) {
        counts.add(each.toBuilder().setStage(to).setTask(task).build());
      }
    }
  }

  /** Inputs are pinned, so a fact is true whichever attempt found it, and however often. */
  private FinderSet note(ColumnFinding column) {
    String key = column.getAbsent().isEmpty() ? keyOf(column) : keyOf(column) + "\nabsent";
    return columns
        .computeIfAbsent(
            key, _ -> new Fact<>(column.toBuilder().clearFinders().build(), new FinderSet()))
        .finders();
  }

  private static String keyOf(ColumnFinding column) {
    return column.getTable() + '\n' + column.getColumn() + '\n' + column.getUnit();
  }

  private FinderSet note(BadFile bad, BadRecord record) {
    if (examples < MOST_EXAMPLES) {
      File file = files.computeIfAbsent(bad.getFile(), _ -> new File(bad));
      var fact = new Fact<>(record.toBuilder().clearFinders().build(), new FinderSet());
      if (file.records.putIfAbsent(record.getOffset(), fact) == null) {
        examples++;
      }
    }
    return Optional.ofNullable(files.get(bad.getFile()))
        .map(file -> file.records.get(record.getOffset()))
        .map(Fact::finders)
        .orElseGet(FinderSet::new);
  }

  private String withExample(SetAsideCounts.Excess excess) {
    return excess.message()
        + files.values().stream()
            .filter(file -> file.name.getTable().equals(excess.table()))
            .findFirst()
            .map(file -> example(file.name, file.records.values().iterator().next().found()))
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
    for (Fact<ColumnFinding> fact : columns.values()) {
      ColumnFinding column = fact.found();
      if (!column.getAbsent().isEmpty() && !columns.containsKey(keyOf(column))) {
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
    return new BadRecords(badRecordCount(), badFiles(Fact::found), counts.lists());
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
    Findings.Builder all = Findings.newBuilder().addAllSetAside(counts.all());
    columns
        .values()
        .forEach(
            fact -> all.addColumns(fact.found().toBuilder().addAllFinders(fact.finders().save())));
    return all.addAllBadFiles(
            badFiles(fact -> fact.found().toBuilder().addAllFinders(fact.finders().save()).build()))
        .build();
  }

  private List<BadFile> badFiles(Function<Fact<BadRecord>, BadRecord> form) {
    return files.values().stream()
        .map(
            file ->
                file.name.toBuilder()
                    .addAllRecords(file.records.values().stream().map(form).toList())
                    .build())
        .toList();
  }
}
