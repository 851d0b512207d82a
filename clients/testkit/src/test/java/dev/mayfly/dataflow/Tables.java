package dev.mayfly.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Test tables, held both as files for the engine and as rows for the {@link Reference}. */
final class Tables {
  static final Schema SCHEMA =
      Schema.parse(
          "id BIGINT, k BIGINT, n INTEGER, s VARCHAR, d DECIMAL(8,2), wide DECIMAL(30,3), x"
              + " DOUBLE");

  /** The last two are in one order as code points, and in the other as UTF-16. */
  private static final List<String> WORDS =
      List.of("", "a", "b,c", "a longer piece of text", "é", "\uFF5E", "😀");

  private static final Map<String, String> NO_HEADER = Map.of("header", "false");

  final JobTester tester;
  private final Map<String, List<Row>> rows = new HashMap<>();

  Tables() {
    this(new MemoryStore());
  }

  Tables(ObjectStore store) {
    tester = new JobTester(store);
  }

  /** Adds a table of {@link #SCHEMA} with nulls, a hot {@code k} and awkward values. */
  Dataflow random(String location, int count, int keys, int files, Random random)
      throws IOException {
    List<Row> table = new ArrayList<>();
    for (long id = 0; id < count; id++) {
      Object[] values = {
        id,
        random.nextInt(10) == 0 ? 0L : random.nextLong(keys),
        random.nextInt(-20, 20),
        WORDS.get(random.nextInt(WORDS.size()))
            + (random.nextBoolean() ? "" : random.nextInt(keys)),
        BigDecimal.valueOf(random.nextInt(-9999, 9999), 2),
        new BigDecimal(new BigInteger(1 + random.nextInt(80), random).subtract(BigInteger.TEN), 3),
        Math.scalb(random.nextDouble() - 0.5, random.nextInt(-100, 100))
      };
      if (random.nextInt(3) == 0) {
        values[1 + random.nextInt(values.length - 1)] = null;
      }
      table.add(Row.of(values));
    }
    return add(location, SCHEMA, table, files);
  }

  Dataflow add(String location, Schema schema, List<Row> table, int files) throws IOException {
    rows.put(location, table);
    for (int file = 0; file < files; file++) {
      List<Row> part =
          table.subList(table.size() * file / files, table.size() * (file + 1) / files);
      tester.put(location + file + ".csv", csv(schema, Map.of(), part));
    }
    return Dataflow.read(location, schema);
  }

  List<Row> expected(Plan plan) {
    return new Reference(rows).run(plan);
  }

  static Output output(Plan plan, Tuning tuning) {
    return new Output(plan, "csv", NO_HEADER, tuning);
  }

  /** Runs a plan, and checks that it gives the reference's rows, in order if it ends in a sort. */
  JobOutput check(JobTester configured, Plan plan, Tuning tuning) throws IOException {
    return check(configured, plan, tuning, Costs.CLOUD);
  }

  JobOutput check(JobTester configured, Plan plan, Tuning tuning, Costs costs) throws IOException {
    List<String> expected =
        new ArrayList<>(csv(plan.schema(), NO_HEADER, expected(plan)).lines().toList());
    JobOutput output =
        configured.run(Planner.plan(output(plan, tuning), configured.catalog(), costs));
    List<String> actual = new ArrayList<>(output.lines());
    if (!(plan instanceof Plan.Sort)) {
      Collections.sort(expected);
      Collections.sort(actual);
    }
    for (int line = 0; line < Math.min(expected.size(), actual.size()); line++) {
      assertThat(actual.get(line)).as("line %d of %s", line, plan).isEqualTo(expected.get(line));
    }
    assertThat(actual.size()).as("lines of %s", plan).isEqualTo(expected.size());
    return output;
  }

  private static String csv(Schema schema, Map<String, String> options, List<Row> table)
      throws IOException {
    Batch batch = new Batch(schema.types());
    table.forEach(batch::append);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BatchWriter writer = OutputFormat.CSV.open(schema, options, bytes);
    writer.write(batch);
    writer.finish();
    return bytes.toString(UTF_8);
  }
}
