package dev.mayfly.benchmarks.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** How clicks are written as text. */
enum Syntax {
  CSV("ts,account_id,user_id,url,bytes,duration_ms\n", "?,?,?,?,?,?\n"),
  JSON(
      "",
      "{\"ts\":?,\"account_id\":?,\"user_id\":?,\"url\":\"?\",\"bytes\":?,\"duration_ms\":?}\n");

  private final String header;
  private final String row;

  Syntax(String header, String row) {
    this.header = header;
    this.row = row;
  }

  byte[] header() {
    return header.getBytes(US_ASCII);
  }

  /** What comes before each of the six values, and after the last. */
  String[] punctuation() {
    return row.split("\\?", -1);
  }
}
