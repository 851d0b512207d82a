package dev.mayfly.protocol;

import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Findings;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The union of findings. A record is known by its file and offset, so it counts once however often
 * it is read: after a roll-back, by a backup, or by two scans of one table.
 */
public final class JobFindings {
  private static final class File {
    final BadFile name;
    final Map<Long, BadRecord> records = new TreeMap<>();

    File(BadFile found) {
      name = found.toBuilder().clearRecords().build();
    }
  }

  private final Map<String, File> files = new TreeMap<>();
  private final Map<String, ColumnFinding> columns = new TreeMap<>();
  private final Map<String, Integer> countByTable = new HashMap<>(0);
  private int badRecords;

  /** Adds findings, and returns why the job must fail, if they put a table over its limit. */
  public Optional<String> add(Findings found) {
    for (ColumnFinding column : found.getColumnsList()) {
      String key = column.getTable() + '\n' + column.getColumn();
      if (column.getAbsent().isEmpty() || !columns.containsKey(key)) {
        columns.put(key, column);
      }
    }
    String excess = null;
    for (BadFile bad : found.getBadFilesList()) {
      File file = files.get(bad.getFile());
      if (file == null) {
        file = new File(bad);
        files.put(bad.getFile(), file);
      }
      String table = file.name.getTable();
      for (BadRecord record : bad.getRecordsList()) {
        if (file.records.putIfAbsent(record.getOffset(), record) == null) {
          badRecords++;
          countByTable.put(table, countByTable.getOrDefault(table, 0) + 1);
        }
        if (excess == null && countByTable.getOrDefault(table, 0) > bad.getAllowed()) {
          excess = excess(bad, record);
        }
      }
    }
    return Optional.ofNullable(excess);
  }

  private static String excess(BadFile file, BadRecord record) {
    return "'%s' has more bad records than max_bad_records = %s allows. One is %s %s: %s"
        .formatted(
            file.getTable(),
            file.getAllowed(),
            file.getFile(),
            record.getLine() == 0 ? "byte " + record.getOffset() : "line " + record.getLine(),
            record.getProblem());
  }

  /** Once every task has finished: why the job must fail, if no input has some column. */
  public Optional<String> missingColumn() {
    for (ColumnFinding column : columns.values()) {
      if (!column.getAbsent().isEmpty()) {
        return Optional.of(column.getAbsent());
      }
    }
    return Optional.empty();
  }

  public int badRecords() {
    return badRecords;
  }

  public boolean isEmpty() {
    return files.isEmpty() && columns.isEmpty();
  }

  /** Everything, by file and then by offset. */
  public Findings toMessage() {
    Findings.Builder all = Findings.newBuilder().addAllColumns(columns.values());
    for (File file : files.values()) {
      all.addBadFiles(file.name.toBuilder().addAllRecords(file.records.values()));
    }
    return all.build();
  }
}
