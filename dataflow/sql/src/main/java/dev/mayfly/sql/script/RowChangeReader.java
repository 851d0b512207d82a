package dev.mayfly.sql.script;

import dev.mayfly.sql.Dialect;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the statements that change a table's rows. */
final class RowChangeReader {
  private final Tokens tokens;
  private final NameReader names;

  RowChangeReader(Tokens tokens, NameReader names) {
    this.tokens = tokens;
    this.names = names;
  }

  Statement insert() {
    tokens.expect("INSERT");
    boolean overwrites =
        tokens.skip("OVERWRITE", "TABLE")
            || tokens.skip("OVERWRITE", "INTO")
            || tokens.skip("OVERWRITE");
    if (!overwrites) {
      tokens.expect("INTO");
    }
    Target table = names.table();
    List<Statement.Assignment> partition = List.of();
    if (overwrites && tokens.skip("PARTITION", "(")) {
      partition = assignments(",");
      tokens.expect(")");
    }
    return new Statement.Insert(
        table, overwrites, partition, names.columnsIfAny(), QueryText.rest(tokens));
  }

  Statement copy(Dialect dialect) {
    tokens.expect("COPY", "INTO");
    Target table = names.table();
    List<Identifier> columns = names.columnsIfAny();
    tokens.expect("FROM");
    boolean isWhole = !tokens.skip("(");
    QueryText query;
    if (isWhole) {
      QueryText name =
          QueryText.until(
              tokens,
              "an external table, or a query in parentheses,",
              at -> at % 2 == 0 ? !tokens.peek(at).isName() : !tokens.peek(at).is("."));
      query = name.compose(List.of("SELECT * FROM", new QueryText.Fragment(name, true)));
    } else {
      query = QueryText.until(tokens, "a query", _ -> false);
      tokens.expect(")");
    }
    return new Statement.Copy(
        table, columns, query, isWhole, new CreateReader(tokens, names, dialect).propertiesIfAny());
  }

  Statement truncate() {
    tokens.expect("TRUNCATE", "TABLE");
    return new Statement.Truncate(names.table());
  }

  Statement delete() {
    tokens.expect("DELETE", "FROM");
    Target table = names.table();
    return new Statement.Delete(table, alias(table, "WHERE"), whereIfAny());
  }

  Statement update() {
    tokens.expect("UPDATE");
    Target table = names.table();
    String alias = alias(table, "SET");
    tokens.expect("SET");
    return new Statement.Update(table, alias, assignments(",|WHERE"), whereIfAny());
  }

  Statement merge() {
    tokens.expect("MERGE", "INTO");
    Target table = names.table();
    String alias = alias(table, "USING");
    tokens.expect("USING");
    QueryText source = until("a table or a query", "ON");
    tokens.expect("ON");
    QueryText on = until("a condition", "WHEN");
    List<Statement.MergeCase> cases = new ArrayList<>();
    do {
      cases.add(mergeCase());
    } while (tokens.peek().is("WHEN"));
    return new Statement.Merge(table, alias, source, on, cases);
  }

  private Statement.MergeCase mergeCase() {
    tokens.expect("WHEN");
    boolean matched = !tokens.skip("NOT");
    tokens.expect("MATCHED");
    QueryText condition = tokens.skip("AND") ? until("a condition", "THEN") : null;
    tokens.expect("THEN");
    if (!matched) {
      tokens.expect("INSERT");
      List<Identifier> columns = names.columnsIfAny();
      tokens.expect("VALUES", "(");
      List<QueryText> values = tokens.list(() -> until("a value", ","));
      tokens.expect(")");
      return new Statement.MergeCase(false, condition, columns, values);
    } else if (tokens.skip("DELETE")) {
      return new Statement.MergeCase(true, condition, List.of(), List.of());
    }
    tokens.expect("UPDATE", "SET");
    return Statement.MergeCase.setting(condition, assignments(",|WHEN"));
  }

  /** A word is an alias only before the next clause, so a mistyped WHERE deletes nothing. */
  private String alias(Target table, String nextClause) {
    return tokens.skip("AS") || tokens.peek(1).is(nextClause)
        ? names.identifier("an alias").name()
        : table.name().table();
  }

  @Nullable QueryText whereIfAny() {
    return tokens.skip("WHERE") ? until("a condition", ",") : null;
  }

  private List<Statement.Assignment> assignments(String ends) {
    List<Statement.Assignment> assignments =
        tokens.list(
            () -> {
              Identifier column = names.column();
              tokens.expect("=");
              return new Statement.Assignment(column, until("a value", ends));
            });
    Identifier.requireDistinct(assignments.stream().map(Statement.Assignment::column).toList());
    return assignments;
  }

  private QueryText until(String what, String words) {
    Pattern ends = Pattern.compile(words, Pattern.CASE_INSENSITIVE);
    return QueryText.until(
        tokens, what, distance -> ends.matcher(tokens.peek(distance).text()).matches());
  }
}
