package dev.mayfly.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Measure;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.dataflow.Term;
import dev.mayfly.api.plan.Folder;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.RowFunction;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.planner.Planner;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What users see when their functions go wrong, or are slow. */
class UserCodeTest {
  private final Tables tables = new Tables();

  private Dataflow numbers(long count) throws IOException {
    return tables.add(
        "t/", Schema.parse("v BIGINT"), LongStream.range(0, count).mapToObj(Row::of).toList(), 1);
  }

  @Test
  void anExceptionArrivesWithItsTraceAndLine() throws IOException {
    Output job =
        numbers(100)
            .filter(Term.column("v").atLeast(10))
            .filter(row -> 1 / (row.getLong("v") - 70) < 5)
            .write("csv");
    assertThatThrownBy(() -> tables.tester.run(job))
        .hasMessageContaining("t/0.csv line 72")
        .hasRootCauseInstanceOf(ArithmeticException.class)
        .hasStackTraceContaining("UserCodeTest.lambda$");
  }

  @Test
  void aValueOfTheWrongTypeIsNamed() throws IOException {
    Output job = numbers(1).map(Schema.parse("v BIGINT"), _ -> Row.of("seven")).write("csv");
    assertThatThrownBy(() -> tables.tester.run(job))
        .hasMessageContaining("Expected BIGINT but got the String seven");
  }

  @Test
  void aCapturedSocketFailsAtPlanning() throws IOException {
    try (Socket socket = new Socket()) {
      Output job = numbers(1).filter(_ -> socket.isClosed()).write("csv");
      assertThatThrownBy(() -> Planner.plan(job, tables.tester.catalog()))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining(
              "a lambda in " + UserCodeTest.class.getName() + " captures a java.net.Socket");
    }
  }

  private record KeyAndValue() implements Folder<Long> {
    @Override
    public Long start(Row key) {
      return key.getLong("v");
    }

    @Override
    public Long add(Long key, Row row, Consumer<Row> output) {
      output.accept(Row.of(key, row.getLong("v")));
      return key;
    }
  }

  @Test
  void aFolderReadsTheColumnThatItsComputedKeyIsNamedAfter() throws IOException {
    Output job =
        numbers(2)
            .groupBy(Term.column("v").plus(10).as("v"))
            .fold(
                List.of(Order.ascending("v")),
                Schema.parse("key BIGINT, v BIGINT"),
                new KeyAndValue())
            .write("csv");
    assertThat(tables.tester.run(job).lines()).contains("10,0", "11,1");
  }

  private record Holder(Thread helper) implements RowFunction {
    @Override
    public void apply(Row row, Consumer<Row> output) {}
  }

  @Test
  void aFieldThatWillNotSerializeIsNamed() throws IOException {
    Output job = numbers(1).flatMap(Tables.SCHEMA, new Holder(Thread.currentThread())).write("csv");
    assertThatThrownBy(() -> Planner.plan(job, tables.tester.catalog()))
        .hasMessageContaining("UserCodeTest$Holder.helper holds a java.lang.Thread");
  }

  /** The tester's gaps between faults grow, so it takes many steps to fire this many. */
  @Test
  void aSlowFunctionIsInterruptedByCheckpoints() throws IOException {
    Dataflow slow =
        numbers(30)
            .filter(
                _ -> {
                  Thread.sleep(25);
                  return true;
                });
    var output = tables.tester.withFaults(3).run(slow.orderBy(Order.ascending("v")).write("csv"));
    assertThat(output.lines().stream().skip(1))
        .isEqualTo(IntStream.range(0, 30).mapToObj(Integer::toString).toList());
    assertThat(output.faults().checkpoints() + output.faults().kills()).isGreaterThan(6);
  }

  @Test
  void aRefusedRowLeavesNothingBehind() throws IOException {
    Dataflow skipping =
        numbers(4)
            .flatMap(
                Schema.parse("name VARCHAR, amount DECIMAL(8,2), note VARCHAR"),
                (row, output) -> {
                  long v = row.getLong("v");
                  try {
                    output.accept(
                        Row.of(
                            v == 2 ? null : "c" + v,
                            new BigDecimal(v == 1 ? "1.005" : v + ".50"),
                            v == 2 ? (Object) 7 : "by c" + v));
                  } catch (ArithmeticException | IllegalArgumentException expected) {
                    // The job skips such rows.
                  }
                });
    assertThat(tables.tester.run(skipping.write("csv")).sortedLines())
        .containsExactly("c0,0.50,by c0", "c3,3.50,by c3");
  }

  @Test
  void aCallThatEmitsTooMuchFailsThoughItCatchesTheError() throws IOException {
    Dataflow flooding =
        numbers(1)
            .flatMap(
                Schema.parse("s VARCHAR"),
                (_, output) -> {
                  Row wide = Row.of("x".repeat(100_000));
                  try {
                    IntStream.range(0, 1000).forEach(_ -> output.accept(wide));
                  } catch (RuntimeException expected) {
                    // The job skips what it takes for a bad row.
                  }
                });
    Output job = flooding.aggregate(Measure.count()).write("csv");
    assertThatThrownBy(() -> tables.tester.withHeap(64 << 20).run(job))
        .hasMessageContaining("One call emitted over 64 MiB");
  }

  @Test
  void severalThreadsOfOneCallMayEmit() throws IOException {
    Dataflow pairs =
        numbers(3)
            .flatMap(
                Schema.parse("a BIGINT, b VARCHAR"),
                (_, output) -> {
                  try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
                    for (int thread = 0; thread < 4; thread++) {
                      threads.execute(
                          () ->
                              LongStream.range(0, 20_000)
                                  .forEach(n -> output.accept(Row.of(n, "" + n))));
                    }
                  }
                });
    Dataflow whole = pairs.filter(Term.column("a").equalTo(Term.column("b").cast(Type.BIGINT)));
    assertThat(tables.tester.run(whole.aggregate(Measure.count()).write("csv")).sortedLines())
        .containsExactly("240000");
  }

  @Test
  void halfASurrogatePairIsRefused() throws IOException {
    Output job =
        numbers(1).map(Schema.parse("s VARCHAR"), _ -> Row.of("a😀".substring(0, 2))).write("csv");
    assertThatThrownBy(() -> tables.tester.run(job))
        .hasMessageContaining("t/0.csv line 2")
        .hasMessageContaining("half of a surrogate pair");
  }

  @Test
  void anErrorArrivesWithItsLineToo() throws IOException {
    Output job =
        numbers(100)
            .filter(
                row -> {
                  if (row.getLong("v") == 70) {
                    throw new StackOverflowError();
                  }
                  return true;
                })
            .write("csv");
    assertThatThrownBy(() -> tables.tester.run(job))
        .hasMessageContaining("t/0.csv line 72")
        .hasRootCauseInstanceOf(StackOverflowError.class);
  }
}
