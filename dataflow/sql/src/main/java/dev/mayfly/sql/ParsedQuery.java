package dev.mayfly.sql;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.FileColumns;
import dev.mayfly.operators.scalar.SessionTime;
import dev.mayfly.sql.calcite.Analyzer;
import dev.mayfly.sql.calcite.Edition;
import dev.mayfly.sql.calcite.Fragments;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.subquery.Allowance;
import dev.mayfly.sql.translate.Translator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** A query that has been parsed, and waits to be told what its tables are. It is planned once. */
public final class ParsedQuery {
  private final QueryText text;
  private final SessionTime time;
  private final Analyzer analyzer;
  private IntFunction<List<Schema.Column>> targets = _ -> List.of();

  /** Tells the columns of a stored view, if this is its query. */
  private @Nullable Predicate<Schema> isAsStored;

  /**
   * Parses a query.
   *
   * @param declared the names of one part that are not the catalog's
   * @throws SqlException if it is wrong
   */
  public ParsedQuery(QueryText text, Set<String> declared, SqlSettings settings) {
    this.text = text.in(settings.dialect());
    this.time = SessionTime.boundOrNew(settings.timeZone());
    for (QueryText.Fragment fragment : text.fragments()) {
      QueryText part = fragment.text().in(settings.dialect());
      var _ = refusing(part, () -> Fragments.parse(part.text(), fragment.isJoined()));
    }
    this.analyzer = refusing(() -> new Analyzer(this.text, declared, settings));
  }

  /** Its uses of the catalog's tables and views. */
  public List<TableReference> tables() {
    return analyzer.tables();
  }

  /**
   * Compiles it to plans that give the same rows. The first is the best, and each later one is made
   * only if it is asked for, and gives up something to take fewer stages.
   *
   * @param stored the rows of each of its {@link #tables}
   * @throws SqlException if it is wrong or unsupported, also as a plan is taken
   */
  public Stream<Plan> plans(Map<String, Plan> declared, Map<TableReference, Plan> stored) {
    Predicate<Schema> test = isAsStored;
    if (test == null) {
      return plans(declared, stored, Edition.CURRENT);
    }
    Supplier<Optional<Stream<Plan>>> asEarlier =
        () -> {
          try {
            return Optional.of(Ways.withFirstCompiled(plans(declared, stored, Edition.EARLIER)))
                .filter(earlier -> test.test(earlier.best().schema()))
                .map(Ways::all);
          } catch (SqlException wrongThenToo) {
            return Optional.empty();
          }
        };
    try {
      Ways current = Ways.withFirstCompiled(plans(declared, stored, Edition.CURRENT));
      return test.test(current.best().schema())
          ? current.all()
          : asEarlier.get().orElseGet(current::all);
    } catch (SqlException e) {
      return asEarlier.get().orElseThrow(() -> e);
    }
  }

  private Stream<Plan> plans(
      Map<String, Plan> declared, Map<TableReference, Plan> stored, Edition edition) {
    Analyzer.Analysis query =
        refusing(
            () ->
                analyzer.analyze(
                    declared,
                    stored,
                    edition,
                    part ->
                        Translator.translate(part, Allowance.full(), _ -> List.of())
                            .schema()
                            .type(0)));
    return Stream.iterate(
            Optional.of(Allowance.full()),
            Optional::isPresent,
            last -> last.flatMap(Allowance::smaller))
        .map(each -> refusing(() -> Translator.translate(query, each.orElseThrow(), targets)));
  }

  /**
   * Says that it is the query of a stored view, whose columns pass a test. It is then read by the
   * {@link Edition} that gives those, if one does.
   */
  public void keepColumns(Predicate<Schema> test) {
    isAsStored = test;
  }

  /** Whether it may need to be told who asks, which takes a request to find out. */
  public boolean mentionsTheUser() {
    return text.text().toLowerCase(Locale.ROOT).contains("current_user");
  }

  /** The columns about files that its tables need to have. */
  public List<Schema.Column> fileColumns() {
    return FileColumns.namedIn(text.text());
  }

  /** Gives {@code current_user} its value, before any plan is taken. */
  public void askedBy(String user) {
    analyzer.askedBy(user);
  }

  /** Says which columns of a table take a row of so many values, before any plan is taken. */
  public void assignTo(IntFunction<List<Schema.Column>> columns) {
    targets = columns;
  }

  /** Refuses a compiled query whose columns need names to be stored, as in Trino's dialect. */
  public void requireNames() {
    analyzer.requireNames(text.place());
  }

  private <T> T refusing(Supplier<T> step) {
    return refusing(text, step);
  }

  private <T> T refusing(QueryText text, Supplier<T> step) {
    try {
      return time.during(() -> Refusals.locating(SqlParserPos.ZERO, "", step));
    } catch (SqlException e) {
      throw text.inFile(e);
    } catch (StackOverflowError e) {
      throw text.inFile(
          new SqlException(0, 0, "The query is nested too deeply; for a long OR, use IN"));
    }
  }
}
