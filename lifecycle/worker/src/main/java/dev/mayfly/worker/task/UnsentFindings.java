package dev.mayfly.worker.task;

import dev.mayfly.api.task.Finding;
import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Findings;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** What a task has found since its last checkpoint. Only the task's thread uses it. */
final class UnsentFindings {
  /** A checkpoint goes into the log, so it describes only the first few of its bad records. */
  private static final int MOST_EXAMPLES = 10;

  private final Map<Finding.TablePart, BadRecordLists> parts = new LinkedHashMap<>();
  private final Map<String, ColumnFinding> columns = new LinkedHashMap<>();
  private Findings.Builder unsent = Findings.newBuilder();

  void add(Finding finding) {
    if (finding instanceof Finding.BadRecord bad) {
      listsOf(bad.part()).add(bad);
      if (unsent.getBadFilesCount() < MOST_EXAMPLES) {
        unsent.addBadFiles(
            BadFile.newBuilder()
                .setTable(bad.table())
                .setFile(bad.file())
                .addRecords(
                    BadRecord.newBuilder()
                        .setOffset(bad.offset())
                        .setLine(bad.line())
                        .setProblem(bad.problem())));
      }
    } else if (finding instanceof Finding.GoodRecords good) {
      listsOf(good.part()).count(good.count());
    } else if (finding instanceof Finding.ColumnAbsent absent) {
      addColumn(absent.table(), absent.column(), absent.message());
    } else if (finding instanceof Finding.Notice notice) {
      unsent.setNotice(notice.text());
    } else if (finding instanceof Finding.ColumnFound found) {
      addColumn(found.table(), found.column(), "");
    } else if (finding instanceof Finding.ColumnUnit unit) {
      columns.putIfAbsent(
          String.join("\n", unit.table(), unit.column(), "in", unit.unit()),
          ColumnFinding.newBuilder()
              .setTable(unit.table())
              .setColumn(unit.column())
              .setUnit(unit.unit())
              .setFile(unit.file())
              .build());
    }
  }

  private BadRecordLists listsOf(Finding.TablePart part) {
    return parts.computeIfAbsent(part, BadRecordLists::new);
  }

  private void addColumn(String table, String name, String absent) {
    columns.put(
        table + '\n' + name + '\n' + absent.isEmpty(),
        ColumnFinding.newBuilder().setTable(table).setColumn(name).setAbsent(absent).build());
  }

  /** Keeps bad records from piling up in memory between two checkpoints. */
  void write(Writes writes) throws IOException {
    for (BadRecordLists lists : parts.values()) {
      lists.write(writes);
    }
  }

  /** Call it before the checkpoint's objects are taken from {@code writes}. */
  void moveTo(Checkpoint.Builder checkpoint, Writes writes) throws IOException {
    for (BadRecordLists lists : parts.values()) {
      unsent.addSetAside(lists.finish(writes));
    }
    if (!parts.isEmpty() || !columns.isEmpty() || !unsent.getNotice().isEmpty()) {
      checkpoint.setFindings(unsent.addAllColumns(columns.values()));
      unsent = Findings.newBuilder();
      parts.clear();
      columns.clear();
    }
  }
}
