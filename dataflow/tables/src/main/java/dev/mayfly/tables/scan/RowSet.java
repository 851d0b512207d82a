package dev.mayfly.tables.scan;

import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/** The rows of a table that meet any of some conditions. */
public record RowSet(List<Wanted> parts) implements Serializable {
  public static final RowSet NONE = new RowSet(List.of());
  public static final RowSet ALL = new RowSet(List.of(Wanted.EVERYTHING));

  public RowSet plus(RowSet more) {
    return new RowSet(Stream.concat(parts.stream(), more.parts.stream()).toList());
  }

  public boolean isAll() {
    return parts.contains(Wanted.EVERYTHING);
  }
}
