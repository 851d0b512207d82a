package dev.mayfly.sql.script;

import dev.mayfly.sql.Dialect;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the statements that change or drop a definition. */
final class AlterReader {
  private static final String ROLL_BACK = "rollback_to_snapshot";

  private final Tokens tokens;
  private final NameReader names;
  private final Dialect dialect;
  private final CreateReader definitions;

  AlterReader(Tokens tokens, NameReader names, Dialect dialect) {
    this.dialect = dialect;
    this.tokens = tokens;
    this.names = names;
    this.definitions = new CreateReader(tokens, names, dialect);
  }

  Statement drop() {
    tokens.expect("DROP");
    if (tokens.skip("ROLE")) {
      boolean ifExists = tokens.skip("IF", "EXISTS");
      return new Statement.Drop(names.role(), ifExists, false);
    }
    Target.Kind kind = names.kind("DROP");
    boolean ifExists = tokens.skip("IF", "EXISTS");
    Target target = names.target(kind);
    boolean cascade =
        kind == Target.Kind.SCHEMA && !tokens.skip("RESTRICT") && tokens.skip("CASCADE");
    return new Statement.Drop(target, ifExists, cascade);
  }

  Statement comment() {
    tokens.expect("COMMENT", "ON");
    if (tokens.peek().is("SCHEMA")) {
      throw tokens.unsupported("COMMENT ON SCHEMA");
    } else if (!tokens.skip("COLUMN")) {
      // dbt's adapter for Trino writes its own name for this kind.
      Target.Kind kind =
          tokens.skip("MATERIALIZED_VIEW")
              ? Target.Kind.MATERIALIZED_VIEW
              : names.kind("COMMENT ON");
      return new Statement.Comment(names.target(kind), null, commentText());
    }
    Place place = tokens.place();
    List<String> parts = names.parts("the column's name");
    if (parts.size() == 1) {
      throw place.error(
          SqlException.Code.SYNTAX_ERROR, "Write the table's name before the column's");
    }
    Target table = names.complete(Target.Kind.TABLE, parts.subList(0, parts.size() - 1), place);
    return new Statement.Comment(table, new Identifier(parts.getLast(), place), commentText());
  }

  private @Nullable String commentText() {
    tokens.expect("IS");
    return tokens.skip("NULL") ? null : tokens.string("a comment");
  }

  Statement alter() {
    tokens.expect("ALTER");
    Target.Kind kind = names.kind("ALTER");
    boolean ifExists = tokens.skip("IF", "EXISTS");
    Target target = names.target(kind);
    if (tokens.skip("RENAME", "TO")) {
      return new Statement.Rename(target, ifExists, names.beside(target.name()).target(kind));
    } else if (!ifExists && tokens.skip("SET", "AUTHORIZATION")) {
      return new Statement.SetOwner(target, names.user());
    } else if (kind != Target.Kind.TABLE) {
      throw tokens.expected("RENAME TO or SET AUTHORIZATION");
    }
    return new Statement.AlterTable(target, ifExists, alteration());
  }

  private Alteration alteration() {
    if (tokens.skip("ADD", "COLUMN")) {
      boolean ifNotExists = tokens.skip("IF", "NOT", "EXISTS");
      return atPath(() -> new Alteration.AddColumn(definitions.column(), ifNotExists));
    } else if (tokens.skip("DROP", "COLUMN")) {
      boolean ifExists = tokens.skip("IF", "EXISTS");
      return atPath(() -> new Alteration.DropColumn(names.column(), ifExists));
    } else if (tokens.skip("RENAME", "COLUMN")) {
      boolean ifExists = tokens.skip("IF", "EXISTS");
      return atPath(
          () -> {
            Identifier column = names.column();
            tokens.expect("TO");
            return new Alteration.RenameColumn(column, ifExists, names.column());
          });
    } else if (tokens.skip("ALTER", "COLUMN")) {
      Identifier column = names.column();
      if (tokens.skip("DROP", "NOT", "NULL")) {
        return new Alteration.DropNotNull(column);
      }
      tokens.expect("SET", "DATA", "TYPE");
      return new Alteration.SetType(column, ColumnTypes.ofTable(tokens, dialect));
    } else if (tokens.skip("SET", "PROPERTIES")) {
      return new Alteration.SetProperties(definitions.propertiesOrDefaults());
    } else if (tokens.skip("EXECUTE")) {
      return execute();
    }
    throw tokens.expected(
        "RENAME TO, ADD, DROP, RENAME or ALTER COLUMN, SET PROPERTIES or EXECUTE");
  }

  /** Reads the levels above a field, if there are any, and then the rest of its change. */
  private Alteration atPath(Supplier<Alteration> change) {
    List<Identifier> path = new ArrayList<>();
    while (tokens.peek(1).is(".")) {
      path.add(names.column());
      tokens.expect(".");
    }
    return path.isEmpty() ? change.get() : new Alteration.OfField(path, change.get());
  }

  private Alteration execute() {
    Identifier procedure = names.identifier("a procedure");
    List<Statement.Property> arguments = List.of();
    if (!tokens.skip("(", ")") && tokens.skip("(")) {
      arguments =
          procedure.name().equals(ROLL_BACK) && !tokens.peek().isName()
              ? snapshot()
              : definitions.properties("=", ">");
      tokens.expect(")");
    }
    if (tokens.peek().is("WHERE") && !procedure.name().equals("optimize")) {
      throw tokens.unsupported("EXECUTE " + procedure.name() + " with WHERE");
    }
    return new Alteration.Execute(
        procedure, arguments, new RowChangeReader(tokens, names).whereIfAny());
  }

  private List<Statement.Property> snapshot() {
    return List.of(
        new Statement.Property(
            new Identifier("snapshot_id", tokens.place()), definitions.values()));
  }

  /** Reads {@code CALL system.rollback_to_snapshot('schema', 'table', id)}. */
  Statement call() {
    tokens.expect("CALL");
    Place place = tokens.place();
    String procedure = String.join(".", names.parts("a procedure"));
    if (!procedure.matches("(mayfly\\.)?system\\." + ROLL_BACK)) {
      throw place.error(SqlException.Code.NOT_SUPPORTED, "CALL " + procedure + " is not supported");
    }
    tokens.expect("(");
    String schema = tokens.string("a schema's name");
    tokens.expect(",");
    String table = tokens.string("a table's name");
    tokens.expect(",");
    Alteration rollBack =
        new Alteration.Execute(new Identifier(ROLL_BACK, place), snapshot(), null);
    tokens.expect(")");
    return new Statement.AlterTable(
        names.complete(
            Target.Kind.TABLE,
            List.of(
                procedure.startsWith("system") ? names.currentCatalog() : TableName.CATALOG,
                schema,
                table),
            place),
        false,
        rollBack);
  }
}
