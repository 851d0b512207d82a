package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.listing.MemoryLister;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tasks that were planned from runs read each row once, wherever they are cut or resumed. */
class ScanOfRunsTest {
  private static final int FILES = 200;

  private final MemoryTable table = new MemoryTable("n BIGINT");
  private final MemoryLister store = new MemoryLister(50);

  @ParameterizedTest
  @CsvSource({"csv,1", "csv,7", "csv.gz,1", "csv.gz,23", "parquet,1", "parquet,5"})
  void everyRowIsReadOnceThoughEachIsFollowedByAResume(String ending, int tasks)
      throws IOException {
    for (int i = 0; i < FILES; i++) {
      byte[] bytes = fileOf(ending, 2L * i, 2L * i + 1);
      String key = "t/%04d.%s".formatted(i, ending);
      table.with(key, bytes);
      store.add(key, bytes.length);
    }
    List<InputFile> entries = store.surveyed();
    assertThat(entries).hasSizeLessThan(FILES / 10);
    List<Long> rows = new ArrayList<>();
    for (TaskGraph.Task task : TableFiles.of(entries, TableOptions.DEFAULT).evenTasks(tasks)) {
      read(task, rows);
    }
    assertThat(rows).isEqualTo(LongStream.range(0, 2 * FILES).boxed().toList());
  }

  private void read(TaskGraph.Task task, List<Long> rows) throws IOException {
    DataInput state = null;
    for (long position = task.start(); position < task.end(); ) {
      byte[] files =
          FileList.decode(task.payload()).spelledOut(position, task.end(), store).encode();
      try (Scan scan = table.format().open(table, files, position, task.end(), state)) {
        Batch batch = scan.next(1);
        while (batch != null && batch.size() == 0) {
          batch = scan.next(1);
        }
        if (batch != null) {
          rows.add(batch.column(0).getLong(0));
        }
        ByteArrayOutputStream saved = new ByteArrayOutputStream();
        scan.save(new DataOutputStream(saved));
        state = new DataInputStream(new ByteArrayInputStream(saved.toByteArray()));
        position = scan.position();
      }
    }
  }

  private static byte[] fileOf(String ending, long first, long second) throws IOException {
    if (ending.equals("parquet")) {
      // Smaller files would make a table that is not worth cutting.
      String pad =
          new Random(first).longs(50).mapToObj(Long::toString).collect(Collectors.joining());
      Schema schema = Schema.parse("n BIGINT, pad VARCHAR");
      return MemoryTable.write(
          OutputFormat.PARQUET, schema, List.of(Row.of(first, pad), Row.of(second, pad)));
    }
    byte[] text = "n\n%d\n%d\n".formatted(first, second).getBytes(UTF_8);
    return ending.endsWith("gz") ? gzip(text) : text;
  }

  private static byte[] gzip(byte[] text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text);
    }
    return bytes.toByteArray();
  }
}
