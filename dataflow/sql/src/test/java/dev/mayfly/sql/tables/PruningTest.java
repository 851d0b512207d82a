package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.scan.Bounds;
import dev.mayfly.tables.scan.Filters;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;

class PruningTest {
  private final Lake lake = new Lake();

  @Test
  void usualConditionsChooseOnlyTheirFiles() throws IOException {
    List<Row> rows =
        IntStream.range(0, 60)
            .mapToObj(
                day ->
                    Row.of(
                        LocalDate.of(2026, 12, 1).plusDays(day).atTime(12, 0),
                        (long) day,
                        BigDecimal.valueOf(day),
                        "k" + day))
            .toList();
    Plan values =
        new Plan.Values(Schema.parse("ts TIMESTAMP, n BIGINT, m DECIMAL(30,2), s VARCHAR"), rows);
    lake.createAs("t", values, "day(ts)");
    Map<String, Integer> expected =
        Map.of(
            "CAST(ts AS DATE) = DATE '2027-01-04'",
            1,
            "ts >= DATE '2027-01-28'",
            2,
            "ts BETWEEN TIMESTAMP '2027-01-01 00:00:00' AND TIMESTAMP '2027-01-01 00:00:00' +"
                + " INTERVAL '3' DAY",
            3,
            "year(ts) = 2026",
            31,
            "date_trunc('month', ts) = DATE '2027-01-01'",
            29,
            "n IN (1, 5, 500)",
            2,
            "n < 2.5 OR m > 58",
            4,
            "NOT (s <> 'k7')",
            1,
            "s IS NULL",
            0);
    for (var each : expected.entrySet()) {
      String sql = "SELECT * FROM t WHERE " + each.getKey();
      assertThat(lake.files(sql)).as(sql).hasSize(each.getValue());
      assertThat(lake.rows(sql)).as(sql).hasSize(each.getValue());
    }
    lake.createAs("t", values, "bucket(n, 4)");
    assertThat(lake.files("SELECT * FROM t WHERE n = 30")).hasSize(1);
  }

  @Test
  void otherPartitionsManifestsAreNotReadAndACountReadsNothing() throws IOException {
    lake.create("t", "part INTEGER", "part");
    lake.insert("t", "VALUES (1), (1)");
    List<String> first = lake.store.list("").stream().map(each -> each.key()).toList();
    lake.insert("t", "VALUES (2)");
    lake.store.delete(first);
    assertThat(lake.rows("SELECT * FROM t WHERE part = 2")).containsExactly("2");
    assertThat(lake.rows("SELECT count(*) FROM t")).containsExactly("3");
  }

  @Test
  void noFileWithAWantedRowIsLeftOutAndNoOtherRowIsDeleted() throws IOException {
    Random random = new Random(7);
    Plan.Values source = EdgeRows.random(2, 40);
    for (List<String> partitioning : EdgeRows.PARTITIONINGS) {
      lake.createAs("t", source, partitioning.toArray(String[]::new));
      Table table = lake.table("t");
      Map<Integer, String> fileOf = new HashMap<>();
      lake.rows("SELECT id, \"$path\" FROM t_ids").stream()
          .map(line -> line.split(",", 2))
          .forEach(row -> fileOf.put(Integer.valueOf(row[0]), row[1]));
      for (int trial = 0; trial < Integer.getInteger("mayfly.pruningTrials", 100); trial++) {
        Expr condition = condition(random, 2);
        List<Integer> wanted = meeting(condition, source);
        assertThat(
                table.scan().index().files(List.of(condition)).stream()
                    .map(InputFile::key)
                    .toList()
                    .containsAll(wanted.stream().map(fileOf::get).toList()))
            .as("%s in %s", condition, partitioning)
            .isTrue();
        if (trial % 25 == 0) {
          Plan ids =
              Plans.select(
                  new Plan.Filter(table.scanWithRowIds(), condition),
                  List.of(EdgeRows.COLUMNS.size(), EdgeRows.COLUMNS.size() + 1));
          assertThat(lake.commit("t", lake.plan(TableWrite.delete(table), ids)))
              .as("%s in %s", condition, partitioning)
              .isEqualTo(wanted.size());
          List<Row> rest =
              source.rows().stream().filter(row -> !wanted.contains((Integer) row.get(0))).toList();
          assertThat(lake.rows(lake.table("t").scan()))
              .isEqualTo(lake.rows(new Plan.Values(source.schema(), rest)));
          lake.store("t", table);
        }
      }
    }
  }

  private static List<Integer> meeting(Expr condition, Plan.Values source) {
    Batch rows = new Batch(source.schema().types());
    source.rows().forEach(rows::append);
    Vector met = Evaluator.of(condition).evaluate(rows);
    return IntStream.range(0, rows.size())
        .filter(row -> !met.isNull(row) && met.getLong(row) != 0)
        .boxed()
        .toList();
  }

  private static Expr condition(Random random, int depth) {
    int index = 1 + random.nextInt(EdgeRows.VALUES.size());
    Expr column = Exprs.column(EdgeRows.COLUMNS, index);
    return switch (random.nextInt(depth == 0 ? 6 : 9)) {
      case 0 -> new Expr.IsNull(column);
      case 6 -> new Expr.Not(condition(random, depth - 1));
      case 7, 8 ->
          new Expr.Logic(
              Expr.Connective.values()[random.nextInt(2)],
              List.of(condition(random, depth - 1), condition(random, depth - 1)));
      default -> comparison(random, column, index);
    };
  }

  /** Half of the constants are of another type that the column can be compared with. */
  private static Expr comparison(Random random, Expr column, int index) {
    Predicate<Type> mixes =
        column.type().isNumeric()
            ? Type::isNumeric
            : column.type().hasDate() ? Type::hasDate : column.type()::equals;
    int[] others =
        IntStream.range(1, EdgeRows.COLUMNS.size())
            .filter(each -> mixes.test(EdgeRows.COLUMNS.type(each)))
            .toArray();
    int other = random.nextBoolean() ? index : others[random.nextInt(others.length)];
    List<?> choices = EdgeRows.VALUES.get(other - 1);
    Expr constant =
        new Expr.Literal(
            random.nextInt(20) == 0 ? null : choices.get(random.nextInt(choices.size())),
            EdgeRows.COLUMNS.type(other));
    Expr term =
        column.type().hasDate() && random.nextBoolean() ? Exprs.cast(column, Type.DATE) : column;
    Expr.Comparison comparison =
        Expr.Comparison.values()[random.nextInt(Expr.Comparison.values().length)];
    return random.nextBoolean()
        ? Exprs.compare(comparison, term, constant)
        : Exprs.compare(comparison, constant, term);
  }

  @Test
  void aLongListIsSearchedAndNotTriedValueByValue() throws IOException {
    lake.createAs(
        "t", lake.query("SELECT n FROM UNNEST(ARRAY[2, 4, 8, 9, 19999, NULL]) AS u (n)"), "n");
    String list =
        IntStream.range(0, 4000)
            .mapToObj(n -> "" + (n * 37 % 4000 * 4))
            .collect(Collectors.joining(", ", "(", ")"));
    assertThat(lake.files("SELECT * FROM t WHERE n IN " + list + " OR n > 19000")).hasSize(3);
    assertThat(lake.rows("SELECT n FROM t WHERE n NOT IN " + list))
        .containsExactly("19999", "2", "9");

    Plan.Scan scan = Planner.scansOf(lake.query("SELECT * FROM t WHERE n IN " + list)).getFirst();
    Wanted wanted = new Wanted(scan.index().fields(), Exprs.and(scan.conditions()));
    TableMetadata table = TableMetadataParser.fromJson(lake.text(lake.head("t").key()));
    for (var filter :
        List.of(
            Filters.anyOf(List.of(wanted), table, Bounds.ofOwn(table)),
            Filters.allBut(wanted, table))) {
      CountingRow row = new CountingRow();
      var _ =
          new org.apache.iceberg.expressions.Evaluator(table.schema().asStruct(), filter).eval(row);
      assertThat(row.reads).isBetween(1, 200);
    }
    assertThat(lake.commit("t", lake.deleting("t", "n IN " + list))).isEqualTo(2);
    assertThat(lake.rows("SELECT n FROM t")).containsExactly("", "19999", "2", "9");
  }

  private static final class CountingRow implements StructLike {
    int reads;

    @Override
    public int size() {
      return 1;
    }

    @Override
    public <T> T get(int place, Class<T> type) {
      reads++;
      return type.cast(9001);
    }

    @Override
    public <T> void set(int place, T value) {
      throw new UnsupportedOperationException();
    }
  }
}
