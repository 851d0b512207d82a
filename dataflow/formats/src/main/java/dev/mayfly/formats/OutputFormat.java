package dev.mayfly.formats;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.csv.CsvWriter;
import dev.mayfly.formats.json.JsonLinesWriter;
import dev.mayfly.formats.parquet.ParquetWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.Map;

/** The formats that a job can publish. Each reads back as the same rows. */
public enum OutputFormat {
  CSV,
  JSONL,
  PARQUET;

  /** The gateway's option of JSON Lines, with which instants have the names of their zones. */
  public static final String ZONE_NAMES = "zone names";

  /** Reads a format's name, in any letter case. */
  public static OutputFormat parse(String name) {
    for (OutputFormat format : values()) {
      if (format.name().equalsIgnoreCase(name)) {
        return format;
      }
    }
    throw new BadInputException(
        "Unknown output format '" + name + "'. The formats are csv, jsonl and parquet.");
  }

  /** The end of a file's name, without the dot. */
  public String extension() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Refuses what {@link #open} would, so that a job can fail before it is submitted. */
  public void check(Schema schema, Map<String, String> options) {
    for (String option : options.keySet()) {
      if (this == PARQUET || !option.equalsIgnoreCase(this == CSV ? "header" : ZONE_NAMES)) {
        throw new BadInputException(
            "Output as %s has no option %s. The only output option is CSV's header."
                .formatted(extension(), option));
      }
    }
    // A CSV file without a header is the only one that doesn't name its columns.
    boolean named = this != CSV || options.isEmpty() || TableOptions.parse(options).header();
    for (int column = 0; named && column < schema.size(); column++) {
      if (schema.find(schema.name(column)) != column) {
        throw new BadInputException(
            "The output has more than one column named " + schema.name(column) + ". Rename one.");
      }
    }
  }

  /** Starts a file with the default options. */
  public BatchWriter open(Schema schema, OutputStream out) throws IOException {
    return open(schema, Map.of(), out);
  }

  /** Starts a file. CSV takes the option {@code header}. */
  public BatchWriter open(Schema schema, Map<String, String> options, OutputStream out)
      throws IOException {
    check(schema, options);
    return switch (this) {
      case CSV -> CsvWriter.open(schema, TableOptions.parse(options).header(), out);
      case JSONL -> JsonLinesWriter.open(schema, out, options.containsKey(ZONE_NAMES));
      case PARQUET -> ParquetWriter.open(schema, out);
    };
  }
}
