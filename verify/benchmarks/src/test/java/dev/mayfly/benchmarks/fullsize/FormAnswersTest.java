package dev.mayfly.benchmarks.fullsize;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.benchmarks.pool.Events;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.sql.Sql;
import dev.mayfly.testkit.JobTester;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormAnswersTest {
  /** There are more files than the answer is worked out from, and they are served in odd ranges. */
  @ParameterizedTest
  @EnumSource(Form.class)
  void theSumsAreThoseOfTheServedFiles(Form form) throws IOException {
    Events events = new Events(form == Form.DUPLICATES, 1024, 0, 11);
    JobTester tester = new JobTester();
    for (Table named : form.tables(events)) {
      Table table = Table.at(named.folder()).orElseThrow();
      for (int file = 0; file < table.files(); file++) {
        tester.put(table.key(file), served(table, file));
      }
    }
    String script = form.sql(events);
    int query = script.lastIndexOf(";\n") + 2;
    String rows = script.substring(query).replaceFirst("^CREATE TABLE .*? AS ", "");
    String sums =
        script.substring(0, query) + "SELECT " + FormAnswers.sums(form) + " FROM (" + rows + ") r";

    assertThat(tester.run(new Output(Sql.compile(sums), "csv")).lines())
        .endsWith(FormAnswers.expected(form, events));
  }

  private static byte[] served(Table table, int file) throws IOException {
    Random random = new Random(file);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteBuffer scratch = ByteBuffer.allocate(Table.SCRATCH_BYTES);
    while (out.size() < table.size(file)) {
      long to = Math.min(table.size(file), out.size() + random.nextLong(1, 20_000));
      table.send(file, out.size(), to, scratch, Channels.newChannel(out));
    }
    return out.toByteArray();
  }
}
