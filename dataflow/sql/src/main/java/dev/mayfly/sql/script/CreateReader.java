package dev.mayfly.sql.script;

import dev.mayfly.api.data.Type;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.Statement.IfExists;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads CREATE, and the columns and properties that ALTER also has. */
final class CreateReader {
  private final Tokens tokens;
  private final NameReader names;
  private final Dialect dialect;

  CreateReader(Tokens tokens, NameReader names, Dialect dialect) {
    this.dialect = dialect;
    this.tokens = tokens;
    this.names = names;
  }

  Statement create() {
    tokens.expect("CREATE");
    if (tokens.skip("ROLE")) {
      return new Statement.CreateRole(names.role());
    }
    boolean replaces = tokens.skip("OR", "REPLACE");
    if (replaces && (tokens.peek().is("SCHEMA") || tokens.peek().is("CATALOG"))) {
      throw tokens.unsupported(
          "CREATE OR REPLACE " + tokens.peek().text().toUpperCase(Locale.ROOT));
    }
    boolean external = tokens.skip("EXTERNAL", "TABLE");
    boolean temporary =
        !external && (tokens.skip("TEMPORARY", "TABLE") || tokens.skip("TEMP", "TABLE"));
    Target.Kind kind = external || temporary ? Target.Kind.TABLE : names.kind("CREATE");
    Place place = tokens.place();
    boolean skips = tokens.skip("IF", "NOT", "EXISTS");
    if (replaces && skips) {
      throw place.error(
          SqlException.Code.SYNTAX_ERROR, "Write OR REPLACE or IF NOT EXISTS, but not both");
    }
    IfExists ifExists = replaces ? IfExists.REPLACE : skips ? IfExists.SKIP : IfExists.FAIL;
    Target target = temporary ? names.temporaryTable() : names.target(kind);
    if (!temporary && target.name().isTemporary()) {
      throw target
          .place()
          .error(
              SqlException.Code.NOT_SUPPORTED,
              "%1$s is a temporary table of this file. Write TEMPORARY to make it again, or SCHEMA.%1$s for a stored one"
                  .formatted(target.name()));
    }
    return switch (kind) {
      case CATALOG -> catalog(target, ifExists);
      case SCHEMA -> schema(target, ifExists);
      case VIEW -> view(target, ifExists);
      case MATERIALIZED_VIEW -> materializedView(target, ifExists);
      case ROLE -> new Statement.CreateRole(target);
      case TABLE ->
          external
              ? new Statement.CreateExternalTable(
                  target, ifExists, ExternalTable.read(tokens, dialect))
              : table(target, ifExists);
    };
  }

  private Statement catalog(Target target, IfExists ifExists) {
    tokens.expect("USING");
    Identifier connector = names.identifier("a connector's name");
    if (!connector.name().equals("iceberg")) {
      throw connector
          .place()
          .error(SqlException.Code.NOT_SUPPORTED, "The only connector is iceberg");
    }
    return new Statement.CreateCatalog(target, ifExists, propertiesIfAny());
  }

  private Statement schema(Target target, IfExists ifExists) {
    String owner = tokens.skip("AUTHORIZATION") ? names.user() : null;
    if (tokens.peek().is("WITH")) {
      throw tokens.unsupported("A schema with properties");
    }
    return new Statement.CreateSchema(target, ifExists, owner);
  }

  private Statement view(Target target, IfExists ifExists) {
    String comment = commentIfAny();
    if (tokens.skip("SECURITY")) {
      if (tokens.peek().is("INVOKER")) {
        throw tokens.unsupported("SECURITY INVOKER");
      }
      tokens.expect("DEFINER");
    }
    tokens.expect("AS");
    int start = tokens.peek().offset();
    QueryText query = QueryText.rest(tokens);
    return new Statement.CreateView(target, ifExists, comment, query, textFrom(start));
  }

  private Statement materializedView(Target target, IfExists ifExists) {
    if (tokens.peek().is("GRACE")) {
      throw tokens.unsupported("GRACE PERIOD");
    } else if (tokens.peek().is("WHEN")) {
      throw tokens.unsupported("WHEN STALE");
    }
    String comment = commentIfAny();
    List<Statement.Property> properties = propertiesIfAny();
    tokens.expect("AS");
    int start = tokens.peek().offset();
    QueryText query = QueryText.rest(tokens);
    return new Statement.CreateMaterializedView(
        target, ifExists, comment, properties, query, textFrom(start));
  }

  private String textFrom(int start) {
    return tokens.text().substring(start, tokens.peek(-1).end());
  }

  private Statement table(Target target, IfExists ifExists) {
    List<Identifier> aliases = names.columnsIfAny();
    List<Statement.Column> columns = List.of();
    if (aliases.isEmpty() && tokens.skip("(")) {
      columns = tokens.list(this::column);
      tokens.expect(")");
      Identifier.requireDistinct(columns.stream().map(Statement.Column::name).toList());
    }
    String comment = commentIfAny();
    List<Statement.Property> properties = propertiesIfAny();
    if (!columns.isEmpty() && !tokens.peek().is("AS")) {
      return new Statement.CreateTable(target, ifExists, columns, comment, properties);
    } else if (!tokens.skip("AS")) {
      throw tokens.expected("columns with their types, or AS and a query,");
    }
    QueryText query = QueryText.until(tokens, "a query", this::startsWithData);
    boolean withData = tokens.skip("WITH", "DATA") || !tokens.skip("WITH", "NO", "DATA");
    return new Statement.CreateTableAs(
        target, ifExists, aliases, columns, comment, properties, query, withData);
  }

  /** A query may itself start with {@code WITH data AS}. */
  private boolean startsWithData(int distance) {
    int data = distance + (tokens.peek(distance + 1).is("NO") ? 2 : 1);
    return tokens.peek(distance).is("WITH")
        && tokens.peek(data).is("DATA")
        && tokens.peek(data + 1).text().matches(";?");
  }

  Statement.Column column() {
    refuseConstraints("LIKE|PRIMARY|FOREIGN|CONSTRAINT");
    Identifier name = names.column();
    Type type = ColumnTypes.ofTable(tokens, dialect);
    boolean required = tokens.skip("NOT", "NULL");
    refuseConstraints("PRIMARY|UNIQUE|DEFAULT|CHECK|REFERENCES");
    return new Statement.Column(name, type, required, commentIfAny());
  }

  private void refuseConstraints(String words) {
    String word = tokens.peek().text().toUpperCase(Locale.ROOT);
    if (word.matches(words)) {
      throw tokens.unsupported(
          word + (tokens.peek(1).is("KEY") ? " KEY" : "") + " among a table's columns");
    }
  }

  private @Nullable String commentIfAny() {
    return tokens.skip("COMMENT") ? tokens.string("a comment") : null;
  }

  List<Statement.Property> propertiesIfAny() {
    if (tokens.peek().is("PARTITIONED")) {
      throw tokens.expected("WITH (partitioning = ARRAY['column'])");
    } else if (!tokens.skip("WITH")) {
      return List.of();
    }
    tokens.expect("(");
    List<Statement.Property> properties = properties("=");
    tokens.expect(")");
    return properties;
  }

  /** Reads names and their values, with these symbols between the two. */
  List<Statement.Property> properties(String... symbols) {
    return properties(false, symbols);
  }

  /** Reads the list of SET PROPERTIES. */
  List<Statement.Property> propertiesOrDefaults() {
    return properties(true, "=");
  }

  private List<Statement.Property> properties(boolean takesDefault, String... symbols) {
    List<Statement.Property> properties =
        tokens.list(() -> property(takesDefault, symbols)).stream().flatMap(List::stream).toList();

    Identifier.requireDistinct(properties.stream().map(Statement.Property::name).toList());
    return properties;
  }

  /** Trino's {@code extra_properties} stands for the properties in its map. */
  private List<Statement.Property> property(boolean takesDefault, String... symbols) {
    Identifier name = names.identifier("a name");
    tokens.expect(symbols);
    if (takesDefault && tokens.skip("DEFAULT")) {
      return List.of(new Statement.Property(name, List.of(), true));
    } else if (!name.name().equals("extra_properties")) {
      return List.of(new Statement.Property(name, values()));
    }
    tokens.expect("MAP", "(");
    List<String> keys = values();
    tokens.expect(",");
    List<String> values = values();
    if (keys.size() != values.size()) {
      throw tokens.expected("as many values as names");
    }
    tokens.expect(")");
    return IntStream.range(0, keys.size())
        .mapToObj(
            at ->
                new Statement.Property(
                    new Identifier(keys.get(at), name.place()), List.of(values.get(at))))
        .toList();
  }

  List<String> values() {
    if (tokens.skip("ARRAY", "[", "]")) {
      return List.of();
    } else if (tokens.skip("ARRAY", "[")) {
      List<String> values = tokens.list(() -> tokens.string("a text"));
      tokens.expect("]");
      return values;
    } else if (!tokens.peek().text().matches("(?is)['0-9].*|true|false")) {
      throw tokens.expected("a constant or an ARRAY of texts");
    }
    return List.of(tokens.take().value());
  }
}
