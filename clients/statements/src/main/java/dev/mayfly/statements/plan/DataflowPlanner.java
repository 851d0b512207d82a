package dev.mayfly.statements.plan;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.TableJob;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.submit.JobPlanner;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.rewrites.StoredRoundings;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.Target;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.commit.Commit;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a {@link TableJob}. Each of its reads, and its append, is judged as the same SQL is. */
public record DataflowPlanner(CatalogReader catalog, SqlSettings settings) {
  /**
   * Runs the job's code twice: once to learn its names, and then with all of them from one place in
   * the log.
   */
  public PlannedTransaction plan(
      TableJob job, List<String> arguments, boolean appends, @Nullable CommitKey key)
      throws IOException {
    return JobPlanner.blaming(
        job,
        () -> {
          try {
            return appends
                ? Roundings.beingMarked().call(() -> planTwice(job, arguments, true, key))
                : planTwice(job, arguments, false, key);
          } catch (SqlException e) {
            // Its place is in SQL that the job's author never saw.
            throw new BadInputException(e.problem(), e);
          }
        });
  }

  private PlannedTransaction planTwice(
      TableJob job, List<String> arguments, boolean appends, @Nullable CommitKey key)
      throws Exception {
    Binder binder = newBinder();
    Map<String, ParsedQuery> scans = new HashMap<>();
    Optional<String> destination =
        job.define(
                name -> {
                  scans.put(name, scanOf(name));
                  return readAlone(name);
                },
                arguments)
            .table();
    if (destination.isPresent() != appends) {
      throw new BadInputException(
          appends
              ? "the job writes files, so say where to publish them, with --output PATH"
              : "the job appends to a table, so it has no output to publish");
    }
    List<Target> targets = destination.stream().map(name -> Target.table(name, settings)).toList();
    ResolvedNames names =
        binder.resolve(
            targets, scans.values().stream().flatMap(scan -> scan.tables().stream()).toList());
    Output result =
        job.define(
            name -> {
              requireSameTables(scans.containsKey(name));
              return Dataflow.of(binder.plans(scanOf(name)).findFirst().orElseThrow());
            },
            arguments);
    requireSameTables(result.table().equals(destination));
    if (!appends) {
      return PlannedTransaction.ofQuery(Planner.plan(result, catalog.storage()), binder.reads());
    }
    CatalogEntry entry = names.requireTable(targets.getFirst());
    Write write = catalog.commit(entry, List.of(Privilege.INSERT));
    return new PlannedTransaction(
            append(
                result,
                catalog.table(entry),
                CommitTerms.usedBeside(
                    entry.id(),
                    /* onlyAppends= */ true,
                    binder.reads(),
                    List.of(write),
                    catalog.level()),
                targets.getFirst().place()),
            new Transaction(binder.reads(), List.of(write), key),
            List.of())
        .noting(RetryGuard.notesOn(List.of(entry.name()), List.of(entry)));
  }

  private TaskGraph append(Output result, Table table, List<String> used, Place place)
      throws IOException {
    List<Identifier> columns =
        result.plan().schema().columns().stream()
            .map(column -> new Identifier(column.name().toLowerCase(Locale.ROOT), place))
            .toList();
    Identifier.requireDistinct(columns);
    Plan rows =
        NewRows.ofDataflow(table, settings.dialect())
            .inserted(result.plan(), columns, Map.of(), place);
    return TableWrite.append(table)
        .under(new Commit.Terms(null, used, List.of()))
        .plan(
            Stream.of(StoredRoundings.refuse(rows)),
            result.tuning(),
            catalog.storage(),
            Costs.of(catalog.storage().speeds()));
  }

  private static void requireSameTables(boolean same) {
    if (!same) {
      throw new IllegalArgumentException("define must name the same tables each time that it runs");
    }
  }

  private Dataflow readAlone(String name) throws IOException {
    Binder binder = newBinder();
    ParsedQuery scan = scanOf(name);
    var _ = binder.resolve(List.of(), scan.tables());
    return Dataflow.of(binder.plans(scan).findFirst().orElseThrow());
  }

  private ParsedQuery scanOf(String name) {
    TableName table = Target.table(name, settings).name();
    return newBinder()
        .parse(
            QueryText.of(
                Stream.of(table.catalog(), table.schema(), table.table())
                    .map(Tokens::quoteName)
                    .collect(Collectors.joining(".", "SELECT * FROM ", ""))));
  }

  /** One for a file that declares nothing. */
  private Binder newBinder() {
    return new Binder(Script.read("SELECT 1", settings), catalog, catalog.storage()::columns);
  }
}
