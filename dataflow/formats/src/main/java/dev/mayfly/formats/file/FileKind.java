package dev.mayfly.formats.file;

import dev.mayfly.api.task.BadInputException;
import java.util.Locale;

/** A file's format and compression, which come from its name alone. */
public record FileKind(Syntax syntax, Compression compression) {
  /** How rows are written. */
  public enum Syntax {
    CSV,
    TSV,
    JSON_LINES,
    PARQUET
  }

  /** What is wrapped around the whole file. */
  public enum Compression {
    NONE,
    GZIP,
    ZSTD
  }

  /** Reads the kind from the end of a key, in any letter case. */
  public static FileKind of(String key) {
    String name = key.toLowerCase(Locale.ROOT);
    Compression compression =
        switch (extension(name)) {
          case "gz", "gzip" -> Compression.GZIP;
          case "zst", "zstd" -> Compression.ZSTD;
          default -> Compression.NONE;
        };
    if (compression != Compression.NONE) {
      name = name.substring(0, name.lastIndexOf('.'));
    }
    Syntax syntax =
        switch (extension(name)) {
          case "csv" -> Syntax.CSV;
          case "tsv", "tab" -> Syntax.TSV;
          case "jsonl", "ndjson", "json" -> Syntax.JSON_LINES;
          case "parquet" -> Syntax.PARQUET;
          default -> throw unknown(key);
        };
    if (syntax == Syntax.PARQUET && compression != Compression.NONE) {
      throw unknown(key);
    }
    return new FileKind(syntax, compression);
  }

  private static String extension(String name) {
    int dot = name.lastIndexOf('.');
    return dot < 0 ? "" : name.substring(dot + 1);
  }

  private static BadInputException unknown(String key) {
    return new BadInputException(
        key
            + ": can't tell the format from the name. It must end in .parquet, or in .csv, .tsv,"
            + " .jsonl, .ndjson or .json with an optional .gz or .zst. Rename the file, or leave it"
            + " out with a glob such as *.csv in the location.");
  }
}
