package dev.mayfly.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.dataflow.Term;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.RowFunction;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.planner.Planner;
import java.io.IOException;
import java.net.Socket;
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
}
