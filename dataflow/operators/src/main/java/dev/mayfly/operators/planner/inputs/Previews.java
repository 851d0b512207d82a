package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.FolderColumns;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Syntax;
import dev.mayfly.formats.file.UsedFields;
import dev.mayfly.formats.parquet.NestedShape;
import dev.mayfly.formats.parquet.ShapeSurvey;
import dev.mayfly.formats.parquet.StoredColumns;
import dev.mayfly.operators.function.JsonFunctions;
import dev.mayfly.operators.planner.plans.Plans;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads a little of a table on the client, for what no single task can know. Each result of a job
 * has its own, so that one statement can't change how another reads.
 */
public final class Previews {
  private static final long FIRST_BYTES = 256 << 10;
  private static final int MOST_STEPS = 8;

  private final FileSource source;
  private final UnaryOperator<List<InputFile>> spelledOut;

  /** By location. */
  private final Map<String, List<ShapeSurvey>> surveys = new HashMap<>();

  private boolean looksIntoJson;

  Previews(FileSource source, UnaryOperator<List<InputFile>> spelledOut) {
    this.spelledOut = spelledOut;
    this.source = source;
  }

  /** Notes every step of a plan, which it returns. That must precede the survey of any scan. */
  public Plan note(Plan step) {
    Stream<Expr> exprs =
        switch (step) {
          case Plan.Filter filter -> Stream.of(filter.condition());
          case Plan.Project project -> project.exprs().stream();
          case Plan.Aggregate aggregate ->
              Stream.concat(
                  aggregate.keys().stream(),
                  aggregate.aggregations().stream().map(each -> each.argument()));
          case Plan.Join join ->
              Stream.concat(
                  Stream.of(join.condition()),
                  join.keys().stream().flatMap(key -> Stream.of(key.left(), key.right())));
          default -> Stream.empty();
        };
    looksIntoJson |=
        (step instanceof Plan.Unnest unnest && !unnest.input().schema().type(0).isNested())
            || exprs.anyMatch(Previews::takesAPath);
    return Plans.mapInputs(step, this::note);
  }

  private static boolean takesAPath(Expr expr) {
    return (expr instanceof Expr.Call call && JsonFunctions.takesAPath(call))
        || Exprs.children(expr).stream().anyMatch(Previews::takesAPath);
  }

  /**
   * Finds how a scan's nested columns are usually stored. The names are those of the files that it
   * reads. The types are of the whole table, so that scans of different folders agree.
   *
   * @return what to ask once every scan has been surveyed
   */
  public Supplier<Map<String, NestedShape>> survey(
      Plan.Scan scan, List<InputFile> scanned, List<InputFile> table) {
    TableOptions options = TableOptions.parse(scan.options());
    List<InputFile> read = only(Syntax.PARQUET, scanned, options);
    List<InputFile> all = only(Syntax.PARQUET, table, options);
    if (!looksIntoJson || ScanOptions.fieldIds(scan) != null || read.isEmpty() || all.size() < 2) {
      return Map::of;
    }
    TableFormat format = new TableFormat(scan.location(), scan.table(), new int[0], options);
    FolderColumns folders = FolderColumns.of(read.getFirst(), format);
    Set<String> columns = new HashSet<>();
    for (int column : scan.columns()) {
      if (scan.table().type(column).equals(Type.VARCHAR) && !folders.has(column)) {
        columns.add(scan.table().name(column));
      }
    }
    if (columns.isEmpty()) {
      return Map::of;
    }
    ShapeSurvey own = new ShapeSurvey(columns, source);
    // No sample will do, since any two files may be the ones that disagree.
    own.read(spelledOut.apply(read));
    if (read.size() < all.size()) {
      own.read(StoredColumns.sample(spelledOut.apply(StoredColumns.sample(all))));
    }
    List<ShapeSurvey> ofTable = surveys.computeIfAbsent(scan.location(), _ -> new ArrayList<>());
    ofTable.add(own);
    return () ->
        columns.stream()
            .collect(Collectors.toMap(name -> name, name -> own.shapeOf(name, ofTable)));
  }

  /** Whether the first rows show that every column and field that a scan uses is in some file. */
  public boolean showsEveryColumn(TableFormat format, List<InputFile> files) {
    TableOptions options = format.options();
    boolean readsObjects =
        !only(Syntax.JSONL, files, options).isEmpty()
            || (!UsedFields.of(format).isEmpty()
                && only(Syntax.PARQUET, files, options).size() < files.size());
    if (options.missingColumnsAreNull() || !readsObjects) {
      return true;
    }
    List<InputFile> front = spelledOut.apply(files.subList(0, 1));
    TaskGraph.Task first = TableFiles.of(front.subList(0, 1), options).whole();
    try (Scan scan =
        format.open(source, first.payload(), 0, Math.min(FIRST_BYTES, first.end()), null)) {
      for (int step = 0; step < MOST_STEPS && !scan.hasFoundEveryColumn(); step++) {
        scan.next(Batch.ROWS);
      }
      return scan.hasFoundEveryColumn();
    } catch (BadInputException e) {
      // The job will report it, if it reads that far.
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<InputFile> only(Syntax syntax, List<InputFile> files, TableOptions options) {
    return files.stream().filter(file -> FileKind.isNamedAs(syntax, file, options)).toList();
  }
}
