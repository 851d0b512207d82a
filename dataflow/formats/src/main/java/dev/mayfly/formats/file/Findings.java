package dev.mayfly.formats.file;

import dev.mayfly.api.task.Finding;
import dev.mayfly.formats.TableFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Collects what the readers of one scan find, until its task passes that on. */
public final class Findings {
  private static final int LONGEST_PROBLEM = 200;

  private final TableFormat format;
  private final Set<String> found = new HashSet<>();
  private final Set<String> absent = new HashSet<>();
  private final List<Finding> untaken = new ArrayList<>();
  private int badRecords;

  public Findings(TableFormat format) {
    this.format = format;
  }

  /** Notes that some input has a column. */
  public void found(String column) {
    if (!format.options().missingColumnsAreNull() && found.add(column)) {
      untaken.add(new Finding.ColumnFound(format.location(), column));
    }
  }

  /** Notes that JSON objects lack a column, with a sentence about what they have instead. */
  public void absent(String column, Supplier<String> instead) {
    if (!format.options().missingColumnsAreNull()
        && !found.contains(column)
        && absent.add(column)) {
      String message =
          "no input that the job read at '%s' has the column %s. %s Correct its name, or to read it as null, set the table option missing_columns = 'null'."
              .formatted(format.location(), column, instead.get());
      untaken.add(new Finding.ColumnAbsent(format.location(), column, message));
    }
  }

  /** Whether the table's limit leaves room for another bad record, as far as this scan knows. */
  public boolean allowsBadRecord() {
    return badRecords < format.options().maxBadRecords();
  }

  public void setAside(String file, long offset, long line, String problem) {
    badRecords++;
    boolean whole = problem.codePointCount(0, problem.length()) <= LONGEST_PROBLEM;
    String brief =
        whole
            ? problem
            : problem.substring(0, problem.offsetByCodePoints(0, LONGEST_PROBLEM)) + "...";
    untaken.add(
        new Finding.BadRecord(
            format.location(), format.options().maxBadRecords(), file, offset, line, brief));
  }

  /** Returns what is new since the last call. */
  public List<Finding> take() {
    List<Finding> taken = List.copyOf(untaken);
    untaken.clear();
    return taken;
  }
}
