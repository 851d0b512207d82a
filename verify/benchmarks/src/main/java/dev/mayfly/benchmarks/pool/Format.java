package dev.mayfly.benchmarks.pool;

import java.util.Locale;

/** The kinds of file that clicks come in. */
public enum Format {
  CSV(Syntax.CSV),
  JSONL(Syntax.JSON);

  final Syntax syntax;

  Format(Syntax syntax) {
    this.syntax = syntax;
  }

  /** Its extension. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '.');
  }
}
