package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.ColumnRecord;
import dev.mayfly.proto.ColumnSource;
import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.scheduler.api.ColumnOrigins;
import java.util.Optional;

/** What a reservation says of its columns, in the log's form. */
public final class LoggedColumns {
  private LoggedColumns() {}

  /** Empty unless they make a valid record. */
  public static Optional<ColumnRecord> of(ColumnOrigins columns) {
    ColumnRecord.Builder record =
        ColumnRecord.newBuilder().addAllNames(columns.names()).addAllConstants(columns.constants());
    for (ColumnOrigins.Source source : columns.sources()) {
      record.addSources(
          ColumnSource.newBuilder()
              .addAllPaths(source.paths())
              .addAllPicks(source.picks())
              .addAllFrom(source.from())
              .addAllTo(source.to())
              .addAllPassage(source.passage()));
    }
    return Optional.of(record.build()).filter(ColumnRecords::isValid);
  }
}
