package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileColumns;
import dev.mayfly.formats.FolderColumns;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Leaves out the files whose {@code key=value} folders show that a filter passes no row of them.
 */
public final class FolderFilters {
  private FolderFilters() {}

  /**
   * Tells each scan the conditions that {@code FilterPushdown} left on it. The filters themselves
   * stay.
   */
  public static Plan apply(Plan plan) {
    return apply(plan, List.of());
  }

  private static Plan apply(Plan plan, List<Expr> above) {
    return switch (plan) {
      case Plan.Scan scan ->
          scan.withConditions(
              above.stream().map(each -> Plans.renumber(each, scan.columns()::get)).toList());
      case Plan.Filter filter -> {
        List<Expr> conditions = new ArrayList<>(above);
        conditions.addAll(Exprs.conjuncts(filter.condition()));
        yield Plans.mapInputs(filter, input -> apply(input, conditions));
      }
      default -> Plans.mapInputs(plan, FolderFilters::apply);
    };
  }

  /** Whether the files of a file's folder may hold a row that meets the scan's conditions. */
  public static Predicate<InputFile> of(Plan.Scan scan, TableOptions options) {
    TableFormat format = new TableFormat(scan.location(), scan.table(), new int[0], options);
    Map<String, Boolean> byFolder = new HashMap<>();
    return file ->
        byFolder.computeIfAbsent(
            file.folder(),
            _ -> {
              FolderColumns folders = FolderColumns.ofFolders(file, format);
              return scan.conditions().stream().allMatch(each -> mayHold(each, folders, scan));
            });
  }

  /**
   * The same for one file, by its {@link FileColumns} too, or nothing if no condition has those.
   */
  public static Optional<Predicate<InputFile>> byFile(Plan.Scan scan, TableOptions options) {
    TableFormat format = new TableFormat(scan.location(), scan.table(), new int[0], options);
    List<Expr> conditions =
        scan.conditions().stream()
            .filter(
                each ->
                    Exprs.columns(List.of(each)).stream()
                        .anyMatch(column -> FileColumns.isOne(scan, scan.table().name(column))))
            .toList();
    return conditions.isEmpty()
        ? Optional.empty()
        : Optional.of(
            file -> {
              FolderColumns values = FolderColumns.of(file, format);
              return conditions.stream().allMatch(each -> mayHold(each, values, scan));
            });
  }

  /** The folders that any of some scans of one location reads. */
  public record Needed(List<Plan.Scan> scans) implements FolderChoice {
    @Override
    public boolean takes(String path) {
      InputFile any = new InputFile(path + "/any", 0, "");
      try {
        return scans.stream()
            .anyMatch(
                scan ->
                    scan.conditions().isEmpty()
                        || of(scan, TableOptions.parse(scan.options())).test(any));
      } catch (BadInputException e) {
        // The plan is refused for it, if the folder has a file of the table.
        return true;
      }
    }

    @Override
    public boolean decidesBy(String name) {
      return scans.stream().noneMatch(scan -> scan.conditions().isEmpty())
          && scans.stream().anyMatch(scan -> asksAbout(scan, name));
    }

    private static boolean asksAbout(Plan.Scan scan, String name) {
      TableOptions options = TableOptions.parse(scan.options());
      FolderColumns folder =
          FolderColumns.ofFolders(
              new InputFile(name + "/any", 0, ""),
              new TableFormat(scan.location(), scan.table(), new int[0], options));
      return Exprs.columns(scan.conditions()).stream().anyMatch(folder::has);
    }
  }

  private static boolean mayHold(Expr condition, FolderColumns folders, Plan.Scan scan) {
    int[] columns = Exprs.columns(List.of(condition)).stream().toArray();
    if (columns.length == 0 || !Arrays.stream(columns).allMatch(folders::has)) {
      return true;
    }
    Batch row = new Batch(scan.table().types());
    for (int column = 0; column < row.width(); column++) {
      if (Arrays.binarySearch(columns, column) >= 0) {
        folders.append(column, row.column(column));
      } else {
        row.column(column).appendNull();
      }
    }
    row.setSize(1);
    try {
      Vector result = Evaluator.of(condition).evaluate(row);
      return !result.isNull(0) && result.getLong(0) != 0;
    } catch (ArithmeticException e) {
      // The filter will fail on it, if a row gets that far.
      return true;
    }
  }
}
