package dev.mayfly.sql.script;

import dev.mayfly.api.plan.Plan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A SQL file, taken apart. Reading one looks at nothing but its text.
 *
 * @param tables those that it declares for itself, by name in any letter case
 * @param place where its statement starts
 * @param words its tokens, so that files which differ only in spaces and comments have the same
 */
public record Script(
    Map<String, ExternalTable> tables,
    Statement statement,
    Place place,
    SqlSettings settings,
    List<String> words) {
  /** Reads {@code CREATE EXTERNAL TABLE} declarations, and then one statement. */
  public static Script read(String file, SqlSettings settings) {
    Tokens tokens = new Tokens(file.replaceFirst("^\uFEFF", ""), settings.parameters());
    List<String> words =
        IntStream.iterate(0, at -> !tokens.peek(at).is(""), at -> at + 1)
            .mapToObj(at -> tokens.peek(at).text())
            .filter(word -> !word.equals(";"))
            .toList();
    Map<String, ExternalTable> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    skipSemicolons(tokens);
    while (startsDeclaration(tokens)) {
      tokens.expect("CREATE", "EXTERNAL", "TABLE");
      int offset = tokens.peek().offset();
      String name = tokens.name("the table's name");
      if (tables.put(name, ExternalTable.read(tokens)) != null) {
        throw tokens.error(offset, "The table " + name + " is declared twice");
      }
      endStatement(tokens);
      if (tokens.atEnd()) {
        throw tokens.error(
            tokens.peek().offset(),
            "Expected a statement but found the end of the file; to store the table, name it"
                + " SCHEMA."
                + name);
      }
    }
    Place place = tokens.place();
    Statement statement = statement(tokens, new NameReader(tokens, settings.schema()));
    endStatement(tokens);
    if (!tokens.atEnd()) {
      throw tokens.error(
          tokens.peek().offset(),
          "A file ends with its one query or other statement, but this follows");
    }
    return new Script(tables, statement, place, settings, words);
  }

  /** The rows of each table that it declares. */
  public Map<String, Plan> scans(StatedColumns stated) throws IOException {
    Map<String, Plan> scans = new HashMap<>();
    for (Map.Entry<String, ExternalTable> table : tables.entrySet()) {
      scans.put(table.getKey(), table.getValue().scan(stated));
    }
    return scans;
  }

  /** An external table whose name has a schema is stored, and any other is the file's own. */
  private static boolean startsDeclaration(Tokens tokens) {
    return tokens.peek().is("CREATE")
        && tokens.peek(1).is("EXTERNAL")
        && !tokens.peek(4).is(".")
        && !(tokens.peek(3).is("IF") && tokens.peek(4).is("NOT"));
  }

  private static void endStatement(Tokens tokens) {
    if (!tokens.atEnd()) {
      tokens.expect(";");
    }
    skipSemicolons(tokens);
  }

  private static void skipSemicolons(Tokens tokens) {
    while (tokens.peek().is(";")) {
      tokens.expect(";");
    }
  }

  private static Statement statement(Tokens tokens, NameReader names) {
    String word = tokens.peek().text().toUpperCase(Locale.ROOT);
    return switch (word) {
      case "SELECT", "WITH", "VALUES", "(" -> new Statement.Query(QueryText.rest(tokens));
      case "CREATE" -> new CreateReader(tokens, names).create();
      case "ALTER" -> new AlterReader(tokens, names).alter();
      case "DROP" -> new AlterReader(tokens, names).drop();
      case "COMMENT" -> new AlterReader(tokens, names).comment();
      case "CALL" -> new AlterReader(tokens, names).call();
      case "INSERT" -> new RowChangeReader(tokens, names).insert();
      case "TRUNCATE" -> new RowChangeReader(tokens, names).truncate();
      case "DELETE" -> new RowChangeReader(tokens, names).delete();
      case "UPDATE" -> new RowChangeReader(tokens, names).update();
      case "MERGE" -> new RowChangeReader(tokens, names).merge();
      case "GRANT", "REVOKE" -> new RightsReader(tokens, names).read();
      case "SHOW" -> new ShowReader(tokens, names).show();
      case "DESCRIBE", "DESC" -> new ShowReader(tokens, names).describe();
      case "REFRESH" -> new Statement.RefreshMaterializedView(refreshed(tokens, names));
      case "EXPLAIN" -> {
        if (!tokens.peek(1).is("REFRESH")) {
          throw tokens.unsupported(word);
        }
        tokens.expect("EXPLAIN");
        yield new Statement.ExplainRefresh(refreshed(tokens, names));
      }
      case "BEGIN", "START", "COMMIT", "ROLLBACK" ->
          throw tokens.unsupported("Each statement commits by itself, so " + word);
      case "ANALYZE", "DEALLOCATE", "DENY", "EXECUTE", "PREPARE", "RESET", "SET", "USE" ->
          throw tokens.unsupported(word);
      default -> throw tokens.expected("a query or another statement");
    };
  }

  private static Target refreshed(Tokens tokens, NameReader names) {
    tokens.expect("REFRESH", "MATERIALIZED", "VIEW");
    return names.target(Target.Kind.MATERIALIZED_VIEW);
  }
}
