package dev.mayfly.scheduler.api.catalog;

/** The name of an entry. Names are compared exactly, so a client folds their case. */
public record EntryName(String schema, String name) {
  /** The most characters in either part. */
  public static final int MOST_CHARACTERS = 255;

  public static EntryName ofSchema(String schema) {
    return new EntryName(schema, "");
  }

  public static EntryName ofRole(String role) {
    return new EntryName("", role);
  }

  @Override
  public String toString() {
    return schema.isEmpty() || name.isEmpty() ? schema + name : schema + "." + name;
  }
}
