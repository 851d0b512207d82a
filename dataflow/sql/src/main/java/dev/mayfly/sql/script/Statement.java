package dev.mayfly.sql.script;

import dev.mayfly.api.data.Type;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement as it is written. Its queries and expressions are still text. */
public sealed interface Statement {
  /** A query. */
  record Query(QueryText query) implements Statement {}

  /**
   * SHOW or DESCRIBE, as a query of {@code information_schema}.
   *
   * @param subject what must exist
   */
  record Show(@Nullable Target subject, QueryText query) implements Statement {}

  /** SHOW CREATE. */
  record ShowCreate(Target target) implements Statement {}

  /**
   * EXPLAIN of a query, or of a statement that writes rows.
   *
   * @param runs whether it is EXPLAIN ANALYZE, which takes only a query
   */
  record Explain(Statement subject, boolean runs) implements Statement {}

  /** EXPLAIN REFRESH MATERIALIZED VIEW. */
  record ExplainRefresh(Target target) implements Statement {}

  /** A statement that changes the catalog. */
  sealed interface Change extends Statement {
    Target target();

    /** Its first words, which Trino's protocol calls its update type. */
    String type();

    /** Whether it is upkeep or a refresh, which works on what has been committed. */
    default boolean standsAlone() {
      return this instanceof CreateMaterializedView
          || this instanceof RefreshMaterializedView
          || (this instanceof AlterTable alter
              && alter.alteration() instanceof Alteration.Execute call
              && !call.procedure().name().equals("rollback_to_snapshot"));
    }
  }

  /** A change of the rows of a table that exists. */
  sealed interface RowChange extends Change {}

  /**
   * The changes between BEGIN and COMMIT or ROLLBACK. Its target is that of the first.
   *
   * @param steps those of a keyed file may be transactions that roll back
   */
  record Transaction(List<Script> steps, boolean rollsBack) implements Change {
    @Override
    public Target target() {
      return ((Change) steps.getFirst().statement()).target();
    }

    @Override
    public String type() {
      return rollsBack ? "ROLLBACK" : "COMMIT";
    }
  }

  /** What CREATE does if its name is taken. */
  enum IfExists {
    FAIL,
    SKIP,
    REPLACE
  }

  /** CREATE CATALOG, which attaches an Iceberg REST catalog. */
  record CreateCatalog(Target target, IfExists ifExists, List<Property> properties)
      implements Change {
    @Override
    public String type() {
      return "CREATE CATALOG";
    }
  }

  /** CREATE SCHEMA. */
  record CreateSchema(Target target, IfExists ifExists, @Nullable String owner) implements Change {
    @Override
    public String type() {
      return "CREATE SCHEMA";
    }
  }

  /** CREATE ROLE. */
  record CreateRole(Target target) implements Change {
    @Override
    public String type() {
      return "CREATE ROLE";
    }
  }

  /** A column of CREATE TABLE or ADD COLUMN. */
  record Column(Identifier name, Type type, boolean required, @Nullable String comment) {}

  /**
   * A table's property, or a procedure's argument. A single value is a list of one.
   *
   * @param isDefault whether SET PROPERTIES gives it DEFAULT, and so no values
   */
  record Property(Identifier name, List<String> values, boolean isDefault) {
    public Property(Identifier name, List<String> values) {
      this(name, values, false);
    }
  }

  /** CREATE TABLE with a list of columns. */
  record CreateTable(
      Target target,
      IfExists ifExists,
      List<Column> columns,
      @Nullable String comment,
      List<Property> properties)
      implements Change {
    @Override
    public String type() {
      return "CREATE TABLE";
    }
  }

  /** CREATE TABLE AS, which has {@code names}, {@code columns} with types, or neither. */
  record CreateTableAs(
      Target target,
      IfExists ifExists,
      List<Identifier> names,
      List<Column> columns,
      @Nullable String comment,
      List<Property> properties,
      QueryText query,
      boolean withData)
      implements Change {
    @Override
    public String type() {
      return "CREATE TABLE";
    }
  }

  /** CREATE VIEW, with its query also as it is written. */
  record CreateView(
      Target target, IfExists ifExists, @Nullable String comment, QueryText query, String text)
      implements Change {
    @Override
    public String type() {
      return "CREATE VIEW";
    }
  }

  /** CREATE MATERIALIZED VIEW, with its query also as it is written. */
  record CreateMaterializedView(
      Target target,
      IfExists ifExists,
      @Nullable String comment,
      List<Property> properties,
      QueryText query,
      String text)
      implements Change {
    @Override
    public String type() {
      return "CREATE MATERIALIZED VIEW";
    }
  }

  /** REFRESH MATERIALIZED VIEW. */
  record RefreshMaterializedView(Target target) implements Change {
    @Override
    public String type() {
      return "REFRESH MATERIALIZED VIEW";
    }
  }

  /** CREATE EXTERNAL TABLE, for the catalog and not just for the file. */
  record CreateExternalTable(Target target, IfExists ifExists, ExternalTable table)
      implements Change {
    @Override
    public String type() {
      return "CREATE EXTERNAL TABLE";
    }
  }

  /** DROP. */
  record Drop(Target target, boolean ifExists, boolean cascade) implements Change {
    @Override
    public String type() {
      return "DROP " + target.kind().words();
    }
  }

  /** ALTER ... RENAME TO. */
  record Rename(Target target, boolean ifExists, Target to) implements Change {
    @Override
    public String type() {
      return "RENAME " + target.kind().words();
    }
  }

  /** ALTER ... SET AUTHORIZATION. */
  record SetOwner(Target target, String owner) implements Change {
    @Override
    public String type() {
      return "SET " + target.kind().words() + " AUTHORIZATION";
    }
  }

  /** COMMENT ON a table, a view or one of their columns. */
  record Comment(Target target, @Nullable Identifier column, @Nullable String text)
      implements Change {
    @Override
    public String type() {
      return "COMMENT";
    }
  }

  /** Any other ALTER TABLE. */
  record AlterTable(Target target, boolean ifExists, Alteration alteration) implements Change {
    @Override
    public String type() {
      return typeOf(alteration);
    }

    private static String typeOf(Alteration alteration) {
      return switch (alteration) {
        case Alteration.OfField field -> typeOf(field.change());
        case Alteration.AddColumn _ -> "ADD COLUMN";
        case Alteration.DropColumn _ -> "DROP COLUMN";
        case Alteration.RenameColumn _ -> "RENAME COLUMN";
        case Alteration.SetType _ -> "SET COLUMN TYPE";
        case Alteration.DropNotNull _ -> "DROP NOT NULL";
        case Alteration.SetProperties _ -> "SET PROPERTIES";
        case Alteration.Execute _ -> "ALTER TABLE EXECUTE";
      };
    }
  }

  /**
   * GRANT or REVOKE.
   *
   * @param privileges in upper case; empty for ALL PRIVILEGES, and MEMBER for a role
   * @param grantee null for PUBLIC
   * @param grantOption whether it also gives the right to grant, or takes only that away
   */
  record Rights(
      Target target,
      boolean revokes,
      Set<String> privileges,
      @Nullable String grantee,
      boolean grantOption)
      implements Change {
    @Override
    public String type() {
      return revokes ? "REVOKE" : "GRANT";
    }
  }

  /** A column, and the expression that it is set to. */
  record Assignment(Identifier column, QueryText value) {}

  /**
   * INSERT INTO or INSERT OVERWRITE.
   *
   * @param columns empty for all of them, but for those of {@code partition}
   * @param partition the constants that name what is overwritten
   */
  record Insert(
      Target target,
      boolean overwrites,
      List<Assignment> partition,
      List<Identifier> columns,
      QueryText query)
      implements RowChange {
    @Override
    public String type() {
      return "INSERT";
    }
  }

  /**
   * COPY INTO, which inserts the rows of the files that its table has not had.
   *
   * @param isWhole whether it only names its source, whose columns may then go by their names
   */
  record Copy(
      Target target,
      List<Identifier> columns,
      QueryText query,
      boolean isWhole,
      List<Property> options)
      implements RowChange {
    @Override
    public String type() {
      return "COPY INTO";
    }
  }

  /** TRUNCATE TABLE. */
  record Truncate(Target target) implements RowChange {
    @Override
    public String type() {
      return "TRUNCATE TABLE";
    }
  }

  /** DELETE, whose condition calls the table {@code alias}. */
  record Delete(Target target, String alias, @Nullable QueryText where) implements RowChange {
    @Override
    public String type() {
      return "DELETE";
    }
  }

  /** UPDATE. */
  record Update(
      Target target, String alias, List<Assignment> assignments, @Nullable QueryText where)
      implements RowChange {
    @Override
    public String type() {
      return "UPDATE";
    }
  }

  /** MERGE, whose {@code source} is an item of FROM. */
  record Merge(Target target, String alias, QueryText source, QueryText on, List<MergeCase> cases)
      implements RowChange {
    @Override
    public String type() {
      return "MERGE";
    }
  }

  /**
   * One WHEN of a MERGE. If not matched it inserts; otherwise it updates, or deletes if it has no
   * values.
   *
   * @param columns those that get the values; empty for all of them
   */
  record MergeCase(
      boolean matched,
      @Nullable QueryText condition,
      List<Identifier> columns,
      List<QueryText> values) {
    /** The case that updates these columns. */
    public static MergeCase setting(@Nullable QueryText condition, List<Assignment> set) {
      return new MergeCase(
          true,
          condition,
          set.stream().map(Assignment::column).toList(),
          set.stream().map(Assignment::value).toList());
    }
  }
}
