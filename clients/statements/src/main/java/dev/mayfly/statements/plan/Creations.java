package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.catalogs.TableCreation;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.CatalogSource;
import dev.mayfly.catalogs.reading.StoredDefinition;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.Ways;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.script.Target;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableDefinition;
import dev.mayfly.tables.TableWrite;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Plans CREATE. */
final class Creations {

  /** The level from which every member and client knows the type INTERVAL. */
  private static final int LEVEL_OF_INTERVALS = 7;

  private final Binder binder;
  private final CatalogReader catalog;
  private final Script script;

  /** The name that is being given, and the entry that makes way. */
  private record Vacancy(EntryName name, EntryKind kind, @Nullable CatalogEntry replaced) {
    Write fill(@Nullable Head head) {
      return Write.create(name, kind, head, replaced);
    }
  }

  Creations(Binder binder, CatalogReader catalog, Script script) {
    this.binder = binder;
    this.catalog = catalog;
    this.script = script;
  }

  /** Resolves the statement's names. Returns null if IF NOT EXISTS leaves nothing to do. */
  private @Nullable Vacancy vacancy(
      Target target, EntryKind kind, Statement.IfExists ifExists, List<TableReference> read)
      throws IOException {
    ResolvedNames names = binder.resolve(List.of(target), read);
    EntryName name = names.requireUsable(target);
    CatalogEntry old = names.find(target);
    if (old != null && ifExists == Statement.IfExists.SKIP) {
      return null;
    } else if (old != null && ifExists == Statement.IfExists.FAIL) {
      throw ResolvedNames.taken(target);
    } else if (old != null && old.kind() != kind) {
      throw ResolvedNames.wrongKind(target, old, "which only its like can replace");
    }
    return new Vacancy(name, kind, old);
  }

  Draft schema(Statement.CreateSchema create) throws IOException {
    Vacancy vacancy = vacancy(create.target(), EntryKind.SCHEMA, create.ifExists(), List.of());
    if (vacancy == null) {
      return Draft.NOTHING;
    }
    Write write = vacancy.fill(null);
    return Draft.of(create.owner() == null ? write : write.ownedBy(create.owner()));
  }

  Draft role(Target role) throws IOException {
    if (role.name().table().equals(CatalogSource.EVERYONE)) {
      throw ResolvedNames.taken(role);
    }
    return Draft.of(
        Objects.requireNonNull(vacancy(role, EntryKind.ROLE, Statement.IfExists.FAIL, List.of()))
            .fill(null));
  }

  Draft table(Statement.CreateTable create) throws IOException {
    List<TableColumn> columns = create.columns().stream().map(Creations::column).toList();
    if (create.target().name().isAttached()) {
      var creation =
          new TableCreation(catalog.attachedChanges(), create, UsedNames.nameOf(create.target()));
      TableDefinition definition =
          TableProperties.of(creation.properties())
              .withoutUpkeep()
              .define(columns, create.comment(), Table.SETTINGS_LEVEL);
      return Draft.of(creation.run(define(create.target(), definition), script.words()));
    }
    TableProperties properties = TableProperties.of(create.properties());
    Vacancy vacancy = vacancy(create.target(), EntryKind.TABLE, create.ifExists(), List.of());
    if (vacancy == null) {
      return Draft.NOTHING;
    }
    return Draft.storing(
        define(create.target(), properties.define(columns, create.comment(), catalog.level())),
        vacancy::fill);
  }

  static TableColumn column(Statement.Column column) {
    return new TableColumn(
        column.name().name(), column.type(), column.required(), column.comment());
  }

  Draft tableAs(Statement.CreateTableAs create) throws IOException {
    TableProperties properties = TableProperties.of(create.properties());
    ParsedQuery query = binder.parse(create.query());
    Vacancy vacancy = vacancy(create.target(), EntryKind.TABLE, create.ifExists(), query.tables());
    if (vacancy == null) {
      return Draft.NOTHING;
    }
    Ways ways = Ways.withFirstCompiled(binder.plans(query));
    boolean isDeclared = !create.columns().isEmpty();
    if (!isDeclared && create.names().isEmpty()) {
      query.requireNames();
    }
    Place place = create.query().place();
    List<TableColumn> columns =
        isDeclared
            ? create.columns().stream().map(Creations::column).toList()
            : optional(NewColumns.of(ways.best().schema(), create.names(), place));
    Table table =
        define(create.target(), properties.define(columns, create.comment(), catalog.level()));
    NewRows rows = NewRows.ofSql(table, script.settings().dialect());
    UnaryOperator<Plan> shape =
        way -> isDeclared ? rows.inserted(way, List.of(), Map.of(), place) : way;
    if (!create.withData()) {
      var _ = shape.apply(ways.best());
      return Draft.storing(table, vacancy::fill);
    }
    return Draft.writing(
        vacancy.fill(null).byCommitStage(), TableWrite.append(table), ways.all().map(shape));
  }

  private Table define(Target target, TableDefinition definition) throws IOException {
    return Located.at(target.place(), () -> catalog.define(target.name(), definition));
  }

  private static List<TableColumn> optional(Schema columns) {
    return columns.columns().stream()
        .map(column -> new TableColumn(column.name(), column.type(), false, null))
        .toList();
  }

  private void refuseDeclarations() {
    if (!script.tables().isEmpty()) {
      throw script
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "A view outlives this file's declarations; store them, with their schema in their"
                  + " names");
    }
  }

  private void refuseLoop(Target view, Vacancy vacancy) {
    CatalogEntry old = vacancy.replaced();
    if (old != null && binder.reads().stream().anyMatch(read -> read.id().equals(old.id()))) {
      throw view.place().error(Code.INVALID_VIEW, "The view " + old.name() + " would read itself");
    }
  }

  Draft view(Statement.CreateView create) throws IOException {
    refuseDeclarations();
    ParsedQuery query = binder.parse(create.query());
    Vacancy vacancy = vacancy(create.target(), EntryKind.VIEW, create.ifExists(), query.tables());
    if (vacancy == null) {
      return Draft.NOTHING;
    }
    Plan rows = binder.plans(query, List.of()).findFirst().orElseThrow();
    query.requireNames();
    refuseLoop(create.target(), vacancy);
    for (TableReference table : query.tables()) {
      if (table.name().isTemporary()) {
        throw table
            .place()
            .error(
                Code.NOT_SUPPORTED, "A view can't read a temporary table, which it would outlive");
      }
    }
    Schema columns = NewColumns.of(rows.schema(), List.of(), create.query().place());
    requireKnownTypes(create.target(), columns);
    return Draft.storing(
        StoredDefinition.ofView(columns, create.comment(), create.text(), script.settings())
            .upload(),
        head -> vacancy.fill(head).reading(binder.viewReads(query.tables())));
  }

  Draft materializedView(Statement.CreateMaterializedView create, Refreshes refreshes)
      throws IOException {
    refuseDeclarations();
    TableProperties properties = TableProperties.of(create.properties()).withoutUpkeep();
    ParsedQuery query = binder.parse(create.query());
    Vacancy vacancy =
        vacancy(create.target(), EntryKind.MATERIALIZED_VIEW, create.ifExists(), query.tables());
    if (vacancy == null) {
      return Draft.NOTHING;
    }
    Ways ways = Ways.withFirstCompiled(binder.plans(query));
    query.requireNames();
    refuseLoop(create.target(), vacancy);
    Schema columns = NewColumns.of(ways.best().schema(), List.of(), create.query().place());
    return Draft.ofRows(
        vacancy.fill(null).byCommitStage().reading(binder.viewReads(query.tables())),
        refreshes.first(
            define(
                create.target(),
                properties.define(optional(columns), create.comment(), catalog.level())),
            StoredDefinition.ofView(columns, null, create.text(), script.settings()),
            ways.all()));
  }

  Draft externalTable(Statement.CreateExternalTable create) throws IOException {
    Vacancy vacancy = vacancy(create.target(), EntryKind.EXTERNAL, create.ifExists(), List.of());
    if (vacancy == null) {
      return Draft.NOTHING;
    }
    StoredDefinition definition = binder.define(create.table());
    requireKnownTypes(create.target(), definition.schema());
    return Draft.storing(definition.upload(), vacancy::fill);
  }

  /** The release before could not list the columns of a schema that has one of an unknown type. */
  private void requireKnownTypes(Target target, Schema columns) throws IOException {
    if (columns.types().stream().anyMatch(Creations::holdsAnInterval)
        && catalog.level() < LEVEL_OF_INTERVALS) {
      throw target
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "A column of the type INTERVAL needs the cluster to be at level "
                  + LEVEL_OF_INTERVALS);
    }
  }

  private static boolean holdsAnInterval(Type type) {
    return type.equals(Type.INTERVAL)
        || type.fields().stream().anyMatch(field -> holdsAnInterval(field.type()));
  }
}
