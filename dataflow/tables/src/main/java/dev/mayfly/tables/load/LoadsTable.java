package dev.mayfly.tables.load;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.scalar.Scalars;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The rows of {@code TABLE$loads}. Workers read them from the record, as from any JSON files. */
public final class LoadsTable {
  private static final Type TIME = Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(3);
  private static final Schema COLUMNS =
      Schema.of(
          new Schema.Column("path", Type.VARCHAR),
          new Schema.Column("size", Type.BIGINT),
          new Schema.Column("modified_at", TIME),
          new Schema.Column("loaded_at", TIME),
          new Schema.Column("status", Type.VARCHAR));

  private LoadsTable() {}

  /** Its paths are spelled as {@code "$path"} spells them. */
  public static Plan of(LoadRecord record, String name, String ownBucket) {
    // A part whose lines have no time gets it as a column of its folder.
    List<InputFile> files =
        record.parts().stream()
            .map(
                part ->
                    part.names()
                        .inFolder(
                            part.loadedMs() == 0
                                ? ""
                                : "loaded_at=" + Instant.ofEpochMilli(part.loadedMs())))
            .toList();
    Plan scan =
        new Plan.Scan(name, COLUMNS, Map.of("missing_columns", "null"))
            .withIndex(new FixedFiles(files));
    List<Expr> columns = new ArrayList<>(Plans.identity(COLUMNS.types()));
    Expr path = columns.getFirst();
    columns.set(
        0,
        new Expr.Case(
            Scalars.apply("starts_with", path, Exprs.literal("s3://")),
            path,
            Scalars.apply("||", Exprs.literal("s3://" + ownBucket + "/"), path)));
    return new Plan.Project(scan, columns, Plans.names(COLUMNS));
  }
}
