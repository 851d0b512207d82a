package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Term;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Numbers at the edges of their types. */
class NumbersTest {
  private static final String NINES = "9".repeat(38);

  private final Tables tables = new Tables();

  /** A column {@code v} with each value in a file of its own. */
  private Dataflow values(String type, String... values) throws IOException {
    for (int file = 0; file < values.length; file++) {
      tables.tester.put("t/" + file + ".csv", "v\n" + values[file] + "\n");
    }
    return Dataflow.read("t/", Schema.parse("v " + type));
  }

  private List<String> run(Dataflow flow) throws IOException {
    List<String> inOneTask = tables.tester.run(flow.write("csv")).sortedLines();
    Output spread = flow.write("csv").tuned(new Tuning(Tuning.TASK_PER_FILE, 3));
    assertThat(tables.tester.withFaults(1).run(spread).sortedLines()).isEqualTo(inOneTask);
    return inOneTask;
  }

  @Test
  void aSumMayPassThroughOverflow() throws IOException {
    String most = Long.toString(Long.MAX_VALUE);
    assertThat(run(values("BIGINT", most, most, "-" + most, "-5").aggregate(sum(column("v")))))
        .containsExactly(Long.toString(Long.MAX_VALUE - 5));
  }

  @Test
  void aDecimalSumMayPass128Bits() throws IOException {
    Dataflow flow = values("DECIMAL(38,0)", NINES, NINES, NINES, "-" + NINES, "-" + NINES);
    assertThat(run(flow.aggregate(sum(column("v"))))).containsExactly(NINES);
  }

  @Test
  void aTotalThatOverflowsFails() throws IOException {
    Dataflow flow = values("DECIMAL(38,0)", NINES, "1").aggregate(sum(column("v")));
    assertThatThrownBy(() -> run(flow))
        .hasMessageContaining("overflowed")
        .hasMessageContaining("DECIMAL(38,0)");
  }

  @Test
  void doublesAreSummedExactly() throws IOException {
    Dataflow flow =
        values(
            "DOUBLE",
            "1.7e308",
            "1.7e308",
            "1e40",
            "0.5",
            "1e20",
            "-1.7e308",
            "-1e40",
            "-1.7e308",
            "-1e20");
    assertThat(run(flow.aggregate(sum(column("v"))))).containsExactly("0.5");
  }

  @Test
  void infinitiesOfBothSignsMakeNaN() throws IOException {
    assertThat(run(values("DOUBLE", "Infinity", "1", "-Infinity").aggregate(sum(column("v")))))
        .containsExactly("NaN");
  }

  @Test
  void bothZerosAreOneGroup() throws IOException {
    assertThat(run(values("DOUBLE", "-0.0", "0.0", "NaN", "NaN").groupBy("v").aggregate(count())))
        .containsExactly("0.0,2", "NaN,2");
  }

  @Test
  void anOverflowNamesItsLine() throws IOException {
    Dataflow flow = values("INTEGER", "1\n2\n2000000000\n3").select(column("v").times(2));
    assertThatThrownBy(() -> run(flow))
        .hasMessageContaining("does not fit in INTEGER")
        .hasMessageContaining("t/0.csv line 4");
  }

  @Test
  void aGuardedDivisionSeesNoZero() throws IOException {
    Term quotient = Term.constant(12).dividedBy(column("v"));
    Dataflow flow = values("INTEGER", "0\n4\n6");
    Dataflow nullAtZero =
        Dataflow.of(
            Schema.parse("ok BOOLEAN, v INTEGER"), List.of(Row.of(null, 0), Row.of(true, 4)));
    assertThat(run(nullAtZero.filter(column("ok")).filter(quotient.equalTo(3))))
        .containsExactly("true,4");
    assertThat(run(flow.select(Term.when(column("v").equalTo(0), -1, quotient))))
        .containsExactly("-1", "2", "3");
    assertThatThrownBy(() -> run(flow.select(quotient))).hasMessageContaining("Division by zero");
  }
}
