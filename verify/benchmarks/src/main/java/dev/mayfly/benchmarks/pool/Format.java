package dev.mayfly.benchmarks.pool;

import java.util.Locale;

/** The kinds of file that clicks come in. */
public enum Format {
  CSV,
  JSONL,
  CSV_GZ,
  JSONL_GZ,
  PARQUET;

  /** Whether ids can be rewritten as a file is served. Otherwise whole files repeat. */
  public boolean isPlainText() {
    return this == CSV || this == JSONL;
  }

  Syntax syntax() {
    return this == JSONL || this == JSONL_GZ ? Syntax.JSON : Syntax.CSV;
  }

  /** Its extension. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '.');
  }
}
