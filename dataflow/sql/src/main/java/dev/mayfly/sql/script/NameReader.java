package dev.mayfly.sql.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Reads names, and completes them with the session's schema. */
final class NameReader {
  private final Tokens tokens;
  private final SqlSettings settings;

  /** Hears of each table or view that is named without its schema. */
  private final Consumer<Identifier> bareNames;

  NameReader(Tokens tokens, SqlSettings settings, Consumer<Identifier> bareNames) {
    this.bareNames = bareNames;
    this.tokens = tokens;
    this.settings = settings;
  }

  /** One for the names that stand beside another. */
  NameReader beside(TableName other) {
    return new NameReader(
        tokens, settings.inCatalog(other.catalog()).inSchema(other.schema()), bareNames);
  }

  String currentCatalog() {
    return settings.catalog();
  }

  /** Reads the kind of an entry, and refuses by name whatever else a verb is applied to. */
  Target.Kind kind(String verb) {
    for (Target.Kind kind : Target.Kind.values()) {
      if (kind != Target.Kind.ROLE && tokens.skip(kind.words().split(" "))) {
        return kind;
      }
    }
    String word = tokens.peek().text().toUpperCase(Locale.ROOT);
    String second = tokens.peek(1).text().toUpperCase(Locale.ROOT);
    throw tokens.peek().isName()
        ? tokens.unsupported(verb + " " + word + (second.matches("TABLE|VIEW") ? " " + second : ""))
        : tokens.expected("SCHEMA, TABLE or VIEW");
  }

  Target role() {
    Identifier role = identifier("a role's name");
    return new Target(Target.Kind.ROLE, TableName.of("", role.name()), role.place());
  }

  Target table() {
    return target(Target.Kind.TABLE);
  }

  Target temporaryTable() {
    Identifier name = identifier("the table's name");
    if (tokens.peek().is(".")) {
      throw name.place()
          .error(SqlException.Code.SYNTAX_ERROR, "A temporary table's name has no schema");
    }
    bareNames.accept(name);
    return new Target(
        Target.Kind.TABLE, TableName.of(TableName.TEMPORARY, name.name()), name.place());
  }

  Target target(Target.Kind kind) {
    Place place = tokens.place();
    return complete(kind, parts("the " + kind.noun() + "'s name"), place);
  }

  Target complete(Target.Kind kind, List<String> parts, Place place) {
    if (kind == Target.Kind.CATALOG) {
      String name = String.join(".", parts);
      if (!name.matches("(?!(mayfly|system)$)[a-z][a-z0-9_]*")) {
        throw place.error(
            SqlException.Code.NOT_SUPPORTED,
            "An attached catalog's name starts with a letter, has only ASCII letters, digits and _,"
                + " and is not mayfly or system");
      }
      return new Target(kind, new TableName(name, "", ""), place);
    } else if (kind != Target.Kind.SCHEMA) {
      if (parts.size() == 1) {
        bareNames.accept(new Identifier(parts.getFirst(), place));
      }
      return new Target(kind, settings.complete(parts, place), place);
    } else if (parts.size() > 2) {
      throw place.error(SqlException.Code.SYNTAX_ERROR, "A schema's name has one or two parts");
    }
    String catalog = parts.size() == 2 ? parts.getFirst() : settings.catalog();
    return new Target(kind, new TableName(catalog, parts.getLast(), ""), place);
  }

  /** The session's schema, for a statement that names none. */
  Target currentSchema() {
    String schema = settings.schema();
    if (schema == null) {
      throw tokens
          .place()
          .error(SqlException.Code.MISSING_SCHEMA_NAME, "No schema is set; add FROM SCHEMA");
    }
    return complete(Target.Kind.SCHEMA, List.of(schema), tokens.place());
  }

  List<String> parts(String what) {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(identifier(what).name());
    } while (tokens.skip("."));
    return parts;
  }

  Identifier identifier(String what) {
    Place place = tokens.place();
    if (tokens.peek().value().isEmpty()) {
      throw tokens.expected(what);
    }
    return new Identifier(tokens.name(what).toLowerCase(Locale.ROOT), place);
  }

  Identifier column() {
    return identifier("a column's name");
  }

  /** Reads columns in parentheses, unless there are none or a query starts there. */
  List<Identifier> columnsIfAny() {
    if (!tokens.peek().is("(") || !(tokens.peek(2).is(",") || tokens.peek(2).is(")"))) {
      return List.of();
    }
    tokens.expect("(");
    List<Identifier> columns = tokens.list(this::column);
    tokens.expect(")");
    Identifier.requireDistinct(columns);
    return columns;
  }

  /** Reads {@code [USER | ROLE] name}, in lower case, so that a REVOKE finds its GRANT. */
  String user() {
    if (tokens.peek(1).isName() && !tokens.skip("ROLE")) {
      tokens.skip("USER");
    }
    return identifier("a user's name").name();
  }
}
