package dev.mayfly.formats.file;

import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.TableFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects what the readers of one scan find, until its task passes that on. */
public final class Findings {
  private static final int LONGEST_PROBLEM = 200;

  private final TableFormat format;
  private final Set<String> fields;
  private final Set<String> found = new HashSet<>();
  private final Set<String> absent = new HashSet<>();
  private final Set<List<String>> units = new HashSet<>();
  private final List<Finding> untaken = new ArrayList<>();
  private long badRecords;
  private @Nullable InputFile lastFile;
  private Finding.@Nullable TablePart lastPart;

  public Findings(TableFormat format) {
    this.format = format;
    this.fields = UsedFields.of(format);
  }

  /** Notes that some input has a column. */
  public void found(String column) {
    if (!format.options().missingColumnsAreNull() && found.add(column)) {
      untaken.add(new Finding.ColumnFound(format.location(), column));
    }
  }

  /** Notes that some object has a field of a row, which is named as in {@link UsedFields}. */
  public void foundField(String field) {
    if (fields.contains(field)) {
      found(field);
    }
  }

  /** Notes a file that is refused if it lacks a field. */
  public void foundEveryField() {
    fields.forEach(this::found);
  }

  /** Notes that objects lack a field, and have a key for which it may be a wrong spelling. */
  public void absentField(String field, String strayKey) {
    if (fields.contains(field)) {
      absent(field, () -> "The key " + ColumnNames.quote(strayKey) + " there names no field.");
    }
  }

  /** Whether no needed column or field can be one that the table's files lack. */
  public boolean hasFoundEveryColumn() {
    return format.options().missingColumnsAreNull()
        || (found.containsAll(format.neededNames()) && found.containsAll(fields));
  }

  /** Notes that JSON objects lack a column, with a sentence about what they have instead. */
  public void absent(String column, Supplier<String> instead) {
    boolean isKnown =
        found.contains(column) || (format.options().hadItsColumns() && !fields.contains(column));
    if (!format.options().missingColumnsAreNull() && !isKnown && absent.add(column)) {
      String message =
          "no input that the job read at '%s' has the %s %s. %s Correct its name, or to read it as null, set the table option missing_columns = 'null'."
              .formatted(
                  format.location(),
                  fields.contains(column) ? "field" : "column",
                  column,
                  instead.get());
      untaken.add(new Finding.ColumnAbsent(format.location(), column, message));
    }
  }

  /** Notes what a file's numbers in a column count. */
  public void unit(String column, String unit, InputFile file) {
    String name = column.strip().toLowerCase(Locale.ROOT);
    if (units.add(List.of(name, unit))) {
      untaken.add(new Finding.ColumnUnit(format.location(), name, unit, file.name()));
    }
  }

  /** Whether the table's limit leaves room for another bad record, as far as this scan knows. */
  public boolean allowsBadRecord() {
    Finding.Allowance allowed = format.options().maxBadRecords();
    return allowed.isShare() || badRecords < allowed.records();
  }

  public void setAside(InputFile file, long offset, long line, String problem) {
    badRecords++;
    boolean whole = problem.codePointCount(0, problem.length()) <= LONGEST_PROBLEM;
    String brief =
        whole
            ? problem
            : problem.substring(0, problem.offsetByCodePoints(0, LONGEST_PROBLEM)) + "...";
    untaken.add(new Finding.BadRecord(partOf(file), file.key(), offset, line, brief));
  }

  /** Notes rows of a table that allows a share of bad records. */
  public void read(InputFile file, int rows) {
    untaken.add(new Finding.GoodRecords(partOf(file), rows));
  }

  private Finding.TablePart partOf(InputFile file) {
    if (lastPart == null || !file.equals(lastFile)) {
      OtherScans others = format.others();
      lastFile = file;
      lastPart =
          new Finding.TablePart(
              format.location(),
              (format.declared() + " " + format.options()).hashCode() + others.statement(),
              others.parts().getOrDefault(file.folder(), 0),
              others.scan(),
              format.options().maxBadRecords());
    }
    return lastPart;
  }

  /** Returns what is new since the last call. */
  public List<Finding> take() {
    List<Finding> taken = List.copyOf(untaken);
    untaken.clear();
    return taken;
  }
}
