package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.script.Target;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.Upkeep;
import dev.mayfly.tables.commit.KeptCommits;
import dev.mayfly.tables.commit.Retention;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Plans ALTER TABLE ... EXECUTE, which is for a table's owner. */
final class Procedures {
  private static final Pattern AMOUNT =
      Pattern.compile("\\s*(\\d+(?:\\.\\d+)?)\\s*([a-zA-Z]+)\\s*");
  private static final Map<String, Long> MILLISECONDS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES =
      Map.of("B", 1L, "kB", 1L << 10, "MB", 1L << 20, "GB", 1L << 30, "TB", 1L << 40);

  private final Binder binder;
  private final CatalogReader catalog;
  private final Statement.AlterTable statement;
  private final Alteration.Execute call;

  Procedures(
      Binder binder,
      CatalogReader catalog,
      Statement.AlterTable statement,
      Alteration.Execute call) {
    this.binder = binder;
    this.catalog = catalog;
    this.statement = statement;
    this.call = call;
  }

  Draft draft() throws IOException {
    Identifier procedure = call.procedure();
    // Whether there is anything to compact tells of the rows, so it takes the right to read them.
    List<TableReference> read =
        List.of("optimize", "upkeep").contains(procedure.name())
                || (procedure.name().equals("expire_snapshots") && retention().erases())
            ? chosenRows().tables()
            : List.of();
    ResolvedNames names = binder.resolve(List.of(statement.target()), read);
    if (statement.ifExists() && names.find(statement.target()) == null) {
      return Draft.NOTHING;
    }
    CatalogEntry entry = names.requireTable(statement.target());
    Table table = catalog.table(entry);
    return switch (procedure.name()) {
      case "optimize" -> optimize(entry, table);
      case "upkeep" -> upkeep(entry, table);
      case "expire_snapshots" -> expire(entry, table);
      case "rollback_to_snapshot" -> rollBack(entry, table.withHistory());
      default ->
          throw procedure
              .place()
              .error(Code.NOT_SUPPORTED, "EXECUTE " + procedure.name() + " is not supported");
    };
  }

  private Draft optimize(CatalogEntry entry, Table table) throws IOException {
    allow("file_size_threshold");
    long small = amount("file_size_threshold", "100MB", BYTES);
    Plan rows = binder.plans(chosenRows()).findFirst().orElseThrow();
    return Upkeep.optimize(table, rows, small, catalog.storage())
        .map(job -> Draft.ofRows(Write.commit(entry, List.of()), job))
        .orElse(Draft.NOTHING);
  }

  private Draft upkeep(CatalogEntry entry, Table table) throws IOException {
    if (!call.arguments().isEmpty()) {
      throw wrong("no arguments, since the table's properties say what it does");
    }
    // A read pins the files that the job may write again.
    var _ = binder.plans(chosenRows()).findFirst();
    return Upkeep.due(table, Instant.now(), catalog.storage())
        .map(job -> Draft.ofRows(Write.commit(entry, List.of()), job))
        .orElse(Draft.NOTHING);
  }

  private ParsedQuery chosenRows() {
    Target table = statement.target();
    return binder.parse(
        ChangeQueries.of(new Statement.Delete(table, table.name().table(), call.where())));
  }

  private Draft expire(CatalogEntry entry, Table table) throws IOException {
    if (Upkeep.readsToExpire(table, retention())) {
      // A read pins the files that the job is to write again.
      var _ = binder.plans(chosenRows()).findFirst();
    }
    return Draft.ofRows(
        Write.commit(entry, List.of()), Upkeep.expire(table, retention(), catalog.storage()));
  }

  private Retention retention() {

    allow("retention_threshold", "retain_last");
    Duration age = Duration.ofMillis(amount("retention_threshold", "7d", MILLISECONDS));
    String last = argument("retain_last", "1");
    if (!last.matches("[1-9]\\d{0,8}")) {
      throw wrong("a retain_last of 1 or more");
    }
    return new Retention(age, Integer.parseInt(last));
  }

  private Draft rollBack(CatalogEntry entry, Table table) {
    allow("snapshot_id");
    long snapshot;
    try {
      snapshot = Long.parseLong(argument("snapshot_id", ""));
    } catch (NumberFormatException e) {
      throw wrong("the id of a snapshot");
    }
    KeptCommits kept = table.commitsIn(snapshot);
    return Draft.inTurn(
        Write.commit(entry, List.of()).rollingBackTo(kept.version(), kept.jobs()),
        table,
        List.of(new TableChange.RollBack(snapshot)));
  }

  private void allow(String... names) {
    for (Statement.Property argument : call.arguments()) {
      Identifier name = argument.name();
      if (!List.of(names).contains(name.name())) {
        throw name.place()
            .error(
                Code.NOT_SUPPORTED,
                "%s takes %s, and no %s"
                    .formatted(call.procedure().name(), String.join(" and ", names), name.name()));
      }
    }
  }

  private String argument(String name, String otherwise) {
    return call.arguments().stream()
        .filter(argument -> argument.name().name().equals(name))
        .map(argument -> String.join(",", argument.values()))
        .findFirst()
        .orElse(otherwise);
  }

  private long amount(String name, String otherwise, Map<String, Long> units) {
    Matcher parts = AMOUNT.matcher(argument(name, otherwise));
    Long unit = parts.matches() ? units.get(parts.group(2)) : null;
    if (unit == null) {
      throw wrong(
          "a %s such as '%s', in one of the units %s"
              .formatted(name, otherwise, String.join(", ", new TreeSet<>(units.keySet()))));
    }
    return (long) (Double.parseDouble(parts.group(1)) * unit.doubleValue());
  }

  private SqlException wrong(String wanted) {
    Identifier procedure = call.procedure();
    return procedure.place().error(Code.TYPE_MISMATCH, procedure.name() + " takes " + wanted);
  }
}
