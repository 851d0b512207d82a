package dev.mayfly.formats;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.InputFile;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The columns that tell of a row's file, as in Trino. A table of files has them only in a query
 * that names them, and {@code *} leaves them out.
 */
public final class FileColumns {
  public static final Schema.Column PATH = new Schema.Column("$path", Type.VARCHAR);
  public static final Schema.Column MODIFIED =
      new Schema.Column("$file_modified_time", Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(3));

  private FileColumns() {}

  /** Those that a query's text may name. */
  public static List<Schema.Column> namedIn(String query) {
    String text = query.toLowerCase(Locale.ROOT);
    return Stream.of(PATH, MODIFIED)
        .filter(column -> text.contains('"' + column.name() + '"'))
        .toList();
  }

  /** A whole table with some of them after its own, unless it declares one of their names. */
  public static Plan.Scan addTo(Plan.Scan table, List<Schema.Column> columns, String ownBucket) {
    if (columns.isEmpty()
        || table.index() != null
        || Stream.of(PATH, MODIFIED).anyMatch(column -> table.table().find(column.name()) >= 0)) {
      return table;
    }
    Map<String, String> options = new HashMap<>(table.options());
    options.put(TableOptions.OWN_BUCKET, ownBucket);
    return new Plan.Scan(table.location(), table.table().concat(new Schema(columns)), options);
  }

  /** Whether a column of some rows is one of them. */
  public static boolean isOne(Plan rows, String column) {
    return rows instanceof Plan.Scan scan
        && scan.options().containsKey(TableOptions.OWN_BUCKET)
        && (column.equals(PATH.name()) || column.equals(MODIFIED.name()));
  }

  /** A file's values as text, by the index of the declared column. An unknown time is empty. */
  static Map<Integer, String> of(InputFile file, TableFormat format) {
    String bucket = format.options().ownBucket();
    Map<Integer, String> texts = new HashMap<>();
    if (bucket != null) {
      String key = file.key();
      texts.put(
          format.declared().find(PATH.name()),
          key.startsWith("s3://") ? key : "s3://" + bucket + "/" + key);
      texts.put(
          format.declared().find(MODIFIED.name()),
          file.modifiedMs() == 0 ? "" : Instant.ofEpochMilli(file.modifiedMs()).toString());
      texts.remove(-1);
    }
    return texts;
  }
}
