package dev.mayfly.tables;

/** A statement that changes single rows. Each has a table property that says how. */
public enum RowChange {
  DELETE("write.delete.mode"),
  UPDATE("write.update.mode"),
  MERGE("write.merge.mode");

  /** The value with which it writes delete files. */
  public static final String MERGE_ON_READ = "merge-on-read";

  /** The value with which it writes again every file that it changes, as it does with none. */
  public static final String COPY_ON_WRITE = "copy-on-write";

  private final String property;

  RowChange(String property) {
    this.property = property;
  }

  /** As Iceberg names it. */
  public String property() {
    return property;
  }
}
