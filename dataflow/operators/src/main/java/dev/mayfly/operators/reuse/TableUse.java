package dev.mayfly.operators.reuse;

/**
 * What a refresh does with one scan of a table.
 *
 * @param reused the parts whose stored results it takes
 * @param read the parts whose files it reads
 * @param dropped the stored parts that the query no longer reads
 * @param bytes the size of the files that it reads
 * @param note the same as a phrase, with the reasons
 */
public record TableUse(String table, int reused, int read, int dropped, long bytes, String note) {
  /** The same scan, in a refresh that has nothing to do. */
  public TableUse unread() {
    return new TableUse(
        table, reused + read, 0, 0, 0, "nothing has changed, so nothing is computed");
  }
}
