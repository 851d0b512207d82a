package dev.mayfly.worker.task;

import dev.mayfly.api.task.Finding;
import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Findings;
import dev.mayfly.protocol.JobFindings;

/** What a task has found since its last checkpoint. Only the task's thread uses it. */
final class UnsentFindings {
  /** Beyond this much text a record goes without its problem, so that the checkpoint still fits. */
  private static final int PROBLEM_BYTES = 128 << 10;

  private JobFindings unsent = new JobFindings();
  private int problemBytes;

  void add(Finding finding) {
    Findings.Builder one = Findings.newBuilder();
    if (finding instanceof Finding.BadRecord bad) {
      BadRecord.Builder record = BadRecord.newBuilder().setOffset(bad.offset()).setLine(bad.line());
      if (problemBytes < PROBLEM_BYTES) {
        problemBytes += record.setProblem(bad.problem()).getProblemBytes().size();
      }
      one.addBadFiles(
          BadFile.newBuilder()
              .setTable(bad.table())
              .setAllowed(bad.allowed())
              .setFile(bad.file())
              .addRecords(record));
    } else if (finding instanceof Finding.ColumnAbsent absent) {
      one.addColumns(column(absent.table(), absent.column()).setAbsent(absent.message()));
    } else if (finding instanceof Finding.ColumnFound found) {
      one.addColumns(column(found.table(), found.column()));
    }
    // The scheduler judges the limit, since it sees every task.
    var _ = unsent.add(one.build());
  }

  private static ColumnFinding.Builder column(String table, String name) {
    return ColumnFinding.newBuilder().setTable(table).setColumn(name);
  }

  void moveTo(Checkpoint.Builder checkpoint) {
    if (!unsent.isEmpty()) {
      checkpoint.setFindings(unsent.toMessage());
      unsent = new JobFindings();
      problemBytes = 0;
    }
  }
}
