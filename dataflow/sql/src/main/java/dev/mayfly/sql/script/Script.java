package dev.mayfly.sql.script;

import dev.mayfly.api.plan.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One statement of a SQL file. Reading one looks at nothing but its text.
 *
 * @param tables those that it declares for itself, by name in any letter case
 * @param place where its statement starts
 * @param words its tokens and those of every declaration before it, so that files which differ only
 *     in spaces and comments have the same
 * @param ownWords the same, with only the declarations whose names it has
 */
public record Script(
    Map<String, ExternalTable> tables,
    Statement statement,
    Place place,
    SqlSettings settings,
    List<String> words,
    List<String> ownWords) {
  /** Reads {@code CREATE EXTERNAL TABLE} declarations, and then one statement or transaction. */
  public static Script read(String file, SqlSettings settings) {
    return new ScriptReader(file, settings).only();
  }

  /**
   * Reads any number of them, each with the declarations before it. Only the last may be a query.
   */
  public static List<Script> readAll(String file, SqlSettings settings) {
    return new ScriptReader(file, settings).all();
  }

  /** Several changes, or transactions, as one transaction. */
  public static Script joined(List<Script> changes) {
    List<Script> steps =
        changes.stream()
            .flatMap(
                each ->
                    each.statement()
                                instanceof
                                Statement.Transaction(List<Script> inner, boolean rollsBack)
                            && !rollsBack
                        ? inner.stream()
                        : Stream.of(each))
            .toList();
    Script last = changes.getLast();
    List<String> words = wordsOf(steps, Script::ownWords, false);
    return new Script(
        last.tables,
        new Statement.Transaction(steps, false),
        changes.getFirst().place,
        last.settings,
        words,
        words);
  }

  /** Those of a transaction. Spent keys are compared by them, so they must never change. */
  static List<String> wordsOf(
      List<Script> steps, Function<Script, List<String>> words, boolean rollsBack) {
    List<String> all = new ArrayList<>(List.of("BEGIN"));
    for (Script step : steps) {
      all.add(";");
      all.addAll(words.apply(step));
    }
    all.addAll(rollsBack ? List.of(";", "ROLLBACK") : List.of());
    return List.copyOf(all);
  }

  /** Its single changes, in order: a transaction has several, and a query none. */
  public List<Script> steps() {
    return switch (statement) {
      case Statement.Transaction all ->
          all.steps().stream().flatMap(step -> step.steps().stream()).toList();
      case Statement.Change _ -> List.of(this);
      default -> List.of();
    };
  }

  /** What it explains, if it is an EXPLAIN, and else itself. */
  public Script subject() {
    return statement instanceof Statement.Explain explain
        ? new Script(tables, explain.subject(), place, settings, words, ownWords)
        : this;
  }

  /** The rows of each table that it declares. */
  public Map<String, Plan> scans(StatedColumns stated) throws IOException {
    Map<String, Plan> scans = new HashMap<>();
    for (Map.Entry<String, ExternalTable> table : tables.entrySet()) {
      scans.put(table.getKey(), table.getValue().scan(stated));
    }
    return scans;
  }

  static Statement statement(Tokens tokens, NameReader names, SqlSettings settings) {
    String word = tokens.peek().text().toUpperCase(Locale.ROOT);
    return switch (word) {
      case "SELECT", "WITH", "VALUES", "(" -> new Statement.Query(QueryText.rest(tokens));
      case "CREATE" -> new CreateReader(tokens, names, settings.dialect()).create();
      case "ALTER" -> new AlterReader(tokens, names, settings.dialect()).alter();
      case "DROP" -> new AlterReader(tokens, names, settings.dialect()).drop();
      case "COMMENT" -> new AlterReader(tokens, names, settings.dialect()).comment();
      case "CALL" -> new AlterReader(tokens, names, settings.dialect()).call();
      case "INSERT" -> new RowChangeReader(tokens, names).insert();
      case "COPY" -> new RowChangeReader(tokens, names).copy(settings.dialect());
      case "TRUNCATE" -> new RowChangeReader(tokens, names).truncate();
      case "DELETE" -> new RowChangeReader(tokens, names).delete();
      case "UPDATE" -> new RowChangeReader(tokens, names).update();
      case "MERGE" -> new RowChangeReader(tokens, names).merge();
      case "GRANT", "REVOKE" -> new RightsReader(tokens, names).read();
      case "SHOW" -> new ShowReader(tokens, names).show();
      case "DESCRIBE", "DESC" -> new ShowReader(tokens, names).describe();
      case "REFRESH" -> new Statement.RefreshMaterializedView(refreshed(tokens, names));
      case "EXPLAIN" -> explain(tokens, names, settings);
      case "BEGIN", "START" -> throw tokens.unsupported(word + " at this place");
      case "COMMIT", "ROLLBACK" ->
          throw tokens.error(tokens.peek().offset(), "This " + word + " has no BEGIN");
      case "ANALYZE", "DEALLOCATE", "DENY", "EXECUTE", "PREPARE", "RESET", "SET", "USE" ->
          throw tokens.unsupported(word);
      default -> throw tokens.expected("a query or another statement");
    };
  }

  private static Statement explain(Tokens tokens, NameReader names, SqlSettings settings) {
    tokens.expect("EXPLAIN");
    boolean runs = tokens.skip("ANALYZE");
    int offset = tokens.peek().offset();
    if (!runs && tokens.peek().is("REFRESH")) {
      return new Statement.ExplainRefresh(refreshed(tokens, names));
    } else if (tokens.peek().is("VERBOSE")
        || tokens.peek(1).is("TYPE")
        || tokens.peek(1).is("FORMAT")) {
      throw tokens.unsupported("EXPLAIN with options");
    }
    Statement subject = tokens.peek().is("EXPLAIN") ? null : statement(tokens, names, settings);
    if (subject instanceof Statement.Query
        || (!runs
            && (subject instanceof Statement.RowChange
                || subject instanceof Statement.CreateTableAs))) {
      return new Statement.Explain(subject, runs);
    }
    throw tokens.error(
        offset,
        runs
            ? "EXPLAIN ANALYZE takes only a query. For the times of a change, run it and see its"
                + " job"
            : "EXPLAIN takes a query, or a statement that writes rows");
  }

  private static Target refreshed(Tokens tokens, NameReader names) {
    tokens.expect("REFRESH", "MATERIALIZED", "VIEW");
    return names.target(Target.Kind.MATERIALIZED_VIEW);
  }
}
