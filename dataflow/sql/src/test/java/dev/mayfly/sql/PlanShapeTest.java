package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.examples.NightlyJob;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.sql.reference.Tpch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** What queries compile to, over tables that exist only as sizes. */
final class PlanShapeTest {
  private record Sized(Map<String, Long> bytes) implements Catalog {
    @Override
    public List<InputFile> resolve(String location) {
      return List.of(new InputFile(location + "a.csv", bytes.get(location), "tag"));
    }

    @Override
    public InputStream read(InputFile file, long offset, long length) {
      throw new AssertionError("Planning reads no data");
    }

    @Override
    public int slots() {
      return 16;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 30_000_000, 3_000_000_000L})
  void theMainJobIsTheSameInSqlAndInJava(long billingBytes) throws Exception {
    Catalog catalog = new Sized(Map.of("clicks/", 3_000_000_000L, "billing/", billingBytes));
    Path file = Path.of(System.getProperty("mayfly.home"), "examples/sql/nightly.sql");
    assertThat(guess(new Output(Sql.compile(Files.readString(file)), "csv"), catalog))
        .usingRecursiveComparison()
        .isEqualTo(guess(new NightlyJob().define(List.of("clicks/", "billing/")), catalog));
  }

  @Test
  void noTpchQueryHasACrossProduct() throws Exception {
    List<TestTable> tables = Tpch.tables(0.001);
    Catalog catalog =
        new Sized(
            tables.stream()
                .collect(
                    Collectors.toMap(
                        table -> table.name() + "/", table -> 1000L * table.csv().length())));
    // These compare with a subquery's single row.
    Set<Integer> withOneRow = Set.of(11, 15, 16, 22);
    for (int number = 1; number <= Tpch.QUERIES; number++) {
      TaskGraph graph =
          guess(
              new Output(Sql.compile(TestTable.declare(tables) + Tpch.query(number)), "csv"),
              catalog);
      assertThat(joins(graph).filter(join -> join.nullSafe().length == 0).map(JoinSpec::kind))
          .as("query %d", number)
          .isEqualTo(withOneRow.contains(number) ? List.of(Plan.JoinKind.LEFT) : List.of());
    }
  }

  @Test
  void tablesThatMeetOnlyInAnOuterValueAreJoinedOnIt() throws Exception {
    String query =
        "SELECT k FROM t WHERE EXISTS (SELECT 1 FROM u, v WHERE u.k = t.k AND v.n = t.k)";
    Plan plan = Sql.compile(TestTable.declare(RandomTables.of(1)) + query);
    Catalog catalog = new Sized(Map.of("t/", 1L << 30, "u/", 1L << 30, "v/", 1L << 30));
    assertThat(joins(guess(new Output(plan, "csv"), catalog)))
        .hasSize(2)
        .allMatch(join -> join.nullSafe().length > 0);
  }

  /** The whole plan, with nothing left to be measured. */
  private static TaskGraph guess(Output output, Catalog catalog) throws IOException {
    return Planner.plan(output, catalog, new Costs(0, 0, 0, 0, 0, 0, Long.MAX_VALUE));
  }

  private static Object[] operators(TaskGraph.Stage stage) {
    return (Object[])
        Assertions.assertDoesNotThrow(
            () ->
                ReflectionSupport.tryToReadFieldValue(
                        PipelineTask.class.getDeclaredField("operatorSpecs"), stage.code())
                    .get());
  }

  private static Stream<JoinSpec> joins(TaskGraph graph) {
    return graph.stages().stream()
        .flatMap(stage -> Arrays.stream(operators(stage)))
        .filter(JoinSpec.class::isInstance)
        .map(JoinSpec.class::cast);
  }
}
