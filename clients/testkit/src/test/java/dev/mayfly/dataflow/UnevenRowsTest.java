package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.max;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.call;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.plan.Output;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Jobs whose long rows come together, each in a JVM with a small heap. Their texts repeat, so that
 * what they spill takes little of it.
 */
final class UnevenRowsTest {
  private static final Schema TEXTS = Schema.parse("id BIGINT, text VARCHAR");

  private interface Rows extends Serializable {
    Row at(long number);
  }

  @ParameterizedTest
  @ValueSource(strings = {"group", "probe", "broadcast"})
  void staysWithinTheHeap(String job) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx160m",
                "-Xmn40m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                UnevenRowsTest.class.getName(),
                job)
            .redirectErrorStream(true)
            .start();
    try {
      List<String> said = process.inputReader().lines().toList();
      assertThat(process.waitFor()).as(String.join("\n", said)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws IOException {
    switch (arguments[0]) {
      case "group" -> {
        String profile = "x".repeat(1000);
        check(
            greatest(rows(600_000, n -> Row.of(n % 300_000, n < 300_000 ? null : profile))),
            "300000,300000000");
      }
      case "probe" -> {
        Dataflow accounts = rows(5000, n -> Row.of(n, n == 7 ? "x".repeat(200_000) : "" + n % 999));
        Dataflow clicks = rows(3000, _ -> Row.of(7L, "")).select("id");
        check(clicks.leftJoin(accounts, On.columns("id")).filter(_ -> true), "3000,600000000");
      }
      case "broadcast" -> {
        Dataflow docs = rows(118_000, n -> Row.of(n, (1000 + n / 100) + "x".repeat(396)));
        Dataflow views = rows(118_000, n -> Row.of(n, "")).select("id");
        check(
            views.leftJoin(docs, On.columns("id").broadcast()).filter(_ -> true),
            "118000,47200000");
      }
      default -> throw new IllegalArgumentException(arguments[0]);
    }
  }

  private static Dataflow rows(long count, Rows rows) {
    List<Row> starts = LongStream.range(0, count / 100).mapToObj(at -> Row.of(100 * at)).toList();
    return Dataflow.of(Schema.parse("start BIGINT"), starts)
        .flatMap(
            TEXTS,
            (row, output) ->
                LongStream.range(0, 100)
                    .forEach(at -> output.accept(rows.at(row.getLong("start") + at))));
  }

  private static Dataflow greatest(Dataflow rows) {
    return rows.groupBy("id").aggregate(max(column("text")).as("text"));
  }

  private static void check(Dataflow rows, String countAndBytes) throws IOException {
    JobTester tester = new JobTester();
    Output job = rows.aggregate(count(), sum(call("octet_length", column("text")))).write("csv");
    assertThat(tester.run(Planner.plan(job, tester.catalog(), Costs.AS_IF_LARGE)).sortedLines())
        .containsExactly(countAndBytes);
  }
}
