package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.Events;
import dev.mayfly.benchmarks.pool.PackedPool;
import dev.mayfly.client.Parallel;
import dev.mayfly.manifest.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.UUID;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;

/** One run of a heavy form: its statement, and the check of what that wrote. */
final class FormRun {
  private static final String SCHEMA = "bench";

  /** Room for the footer of any file that a task writes. */
  private static final int FOOTER_BYTES = 256 << 10;

  private final Testbed bed;
  private final Form form;
  private final Events events;
  private final String table = "t" + UUID.randomUUID().toString().replace("-", "");
  private final String output = Run.freshOutput();

  FormRun(Testbed bed, Form form, Events events) throws IOException, InterruptedException {
    this.bed = bed;
    this.form = form;
    this.events = events;
    if (form == Form.BY_DAY) {
      Analyst.run(bed.folder(), "CREATE SCHEMA IF NOT EXISTS " + SCHEMA);
    }
  }

  /** Returns the job's id. */
  String submit() throws IOException, InterruptedException {
    String sql = form.sql(events);
    return form == Form.BY_DAY
        ? Analyst.change(bed.folder(), SCHEMA, sql.replace(Form.RESULT, table))
        : Analyst.submit(bed.folder(), sql, output, "parquet");
  }

  /** Returns the result's number of rows, and throws unless its sums are exact. */
  long check() throws IOException, InterruptedException {
    String sums = "SELECT " + FormAnswers.sums(form) + " FROM ";
    String query =
        form == Form.BY_DAY
            ? sums + SCHEMA + "." + table
            : "CREATE EXTERNAL TABLE result LOCATION '" + output + "';\n" + sums + "result";
    String summed = Run.freshOutput();
    String job = Analyst.submit(bed.folder(), query, summed, "csv");
    String expected = FormAnswers.expected(form, events);
    var _ = bed.client().await(job);
    String found = bed.lines(summed).getLast();
    if (!found.equals(expected)) {
      throw new IllegalStateException("WRONG ANSWER: sums of " + found + ", not " + expected);
    }
    if (form == Form.SORT) {
      checkOrder(bed.client().newest(output).files());
    }
    return Long.parseLong(found.substring(0, found.indexOf(',')));
  }

  /** By the least and the greatest id of each row group. */
  private void checkOrder(List<Manifest.DataFile> files) throws IOException {
    long reached = Long.MIN_VALUE;
    for (List<RowGroup> groups : Parallel.map(files, 32, this::rowGroups)) {
      for (RowGroup group : groups) {
        Statistics ids = group.getColumns().getFirst().getMeta_data().getStatistics();
        if (number(ids.getMin_value()) < reached) {
          throw new IllegalStateException("WRONG ANSWER: ids go back after " + reached);
        }
        reached = number(ids.getMax_value());
      }
    }
  }

  private List<RowGroup> rowGroups(Manifest.DataFile file) throws IOException {
    long length = Math.min(file.size(), FOOTER_BYTES);
    try (InputStream in =
        bed.client().store().read(file.key(), file.size() - length, length, null)) {
      return PackedPool.footer(in.readAllBytes()).getRow_groups();
    }
  }

  private static long number(byte[] plain) {
    return ByteBuffer.wrap(plain).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }
}
