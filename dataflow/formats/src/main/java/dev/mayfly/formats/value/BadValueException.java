package dev.mayfly.formats.value;

import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.formats.file.ColumnNames;

/**
 * A value that its column can't hold, or a record that can't be read. The reader that catches it
 * adds the file and the line.
 */
public final class BadValueException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String problem;

  /** For a fault of a whole record. */
  public BadValueException(String problem) {
    this.problem = problem;
  }

  /** The problem continues a sentence about the value, such as "is out of range." */
  public BadValueException(Column column, String value, String problem) {
    this.problem =
        "column %s (%s): %s %s"
            .formatted(column.name(), column.type(), ColumnNames.quote(value), problem);
  }

  @Override
  public String getMessage() {
    return problem;
  }
}
