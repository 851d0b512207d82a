package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph.Task;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.formats.json.JsonPath;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** A table in memory, whose streams never have bytes available and may deliver them in drips. */
final class MemoryTable implements FileSource {
  final AtomicLong requestedBytes = new AtomicLong();
  private final Map<String, byte[]> files = new LinkedHashMap<>();
  final List<Finding> findings = new ArrayList<>();
  private final Map<Integer, RowTest> tests = new LinkedHashMap<>();
  private TableFormat format;
  private List<Integer> checksums = List.of();
  private InputFile.Contents written;
  private int drip = Integer.MAX_VALUE;

  MemoryTable(String columns, String... options) {
    this(Schema.parse(columns), options);
  }

  MemoryTable(Schema schema, String... options) {
    Map<String, String> pairs = new LinkedHashMap<>();
    for (int index = 0; index < options.length; index += 2) {
      pairs.put(options[index], options[index + 1]);
    }
    int[] all = IntStream.range(0, schema.size()).toArray();
    format = new TableFormat("t", schema, all, TableOptions.parse(pairs));
  }

  MemoryTable with(String key, String text) {
    return with(key, text.getBytes(UTF_8));
  }

  MemoryTable with(String key, byte[] bytes) {
    files.put(key, bytes);
    return this;
  }

  MemoryTable needing(int... columns) {
    format = new TableFormat("t", format.declared(), columns, format.options());
    return this;
  }

  /** Marks the files as the output of a job. */
  MemoryTable published() {
    checksums = List.of(0);
    return this;
  }

  /** The same, with what their manifest says of each. */
  MemoryTable published(String columns, long rows) {
    written = new InputFile.Contents(Schema.parse(columns), rows);
    return published();
  }

  MemoryTable reading(String column, String path) {
    var paths = Map.of(column, List.of(JsonPath.parse(path)));
    format =
        new TableFormat(
            "t",
            format.declared(),
            format.needed(),
            format.options(),
            paths,
            format.shapes(),
            format.filter(),
            format.others());
    return this;
  }

  /** Offers its scans a test of one column's values. */
  MemoryTable keeping(int column, Predicate<Object> keeps) {
    tests.put(
        column,
        rows -> {
          int[] kept =
              IntStream.range(0, rows.size())
                  .filter(row -> keeps.test(rows.column(0).get(row)))
                  .toArray();
          return new Chosen(rows.size(), kept, kept.length);
        });
    return this;
  }

  MemoryTable dripping(int bytes) {
    drip = bytes;
    return this;
  }

  TableFormat format() {
    return format;
  }

  TableFiles files() {
    List<InputFile> listed = new ArrayList<>();
    files.forEach(
        (key, bytes) ->
            listed.add(
                written == null
                    ? new InputFile(key, bytes.length, "etag", checksums)
                    : new InputFile(key, bytes.length, "etag", checksums, "daily", written)));
    return TableFiles.of(listed, format.options());
  }

  long size() {
    return files().whole().end();
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) {
    if (length <= 0 || offset < 0 || offset + length > file.size()) {
      throw new AssertionError("Asked for " + length + " bytes at " + offset + " of " + file);
    }
    requestedBytes.addAndGet(length);
    InputStream bytes = new ByteArrayInputStream(files.get(file.key()), (int) offset, (int) length);
    return new InputStream() {
      @Override
      public int read() throws IOException {
        return bytes.read();
      }

      @Override
      public int read(byte[] into, int at, int wanted) throws IOException {
        return bytes.read(into, at, Math.min(wanted, drip));
      }
    };
  }

  Scan open(long position, long end, byte[] state) throws IOException {
    DataInputStream in =
        state == null ? null : new DataInputStream(new ByteArrayInputStream(state));
    Scan scan = format.open(this, files().whole().payload(), position, end, in);
    tests.forEach((column, test) -> scan.offer(List.of(column), test));
    return scan;
  }

  List<Row> rows() throws IOException {
    return rows(0, size());
  }

  List<Row> rows(long start, long end) throws IOException {
    Scan scan = open(start, end, null);
    List<Row> rows = drain(scan);
    findings.addAll(scan.takeFindings());
    return rows;
  }

  List<Row> rows(List<Task> tasks) throws IOException {
    List<Row> rows = new ArrayList<>();
    for (Task task : tasks) {
      rows.addAll(drain(format.open(this, task.payload(), task.start(), task.end(), null)));
    }
    return rows;
  }

  List<Row> rowsCutAt(long cut) throws IOException {
    List<Row> rows = rows(0, cut);
    rows.addAll(rows(cut, size()));
    return rows;
  }

  static List<Row> drain(Scan scan) throws IOException {
    List<Row> rows = new ArrayList<>();
    try (scan) {
      for (Batch batch = scan.next(Batch.ROWS); batch != null; batch = scan.next(Batch.ROWS)) {
        collect(batch, rows);
      }
    }
    return rows;
  }

  /** Reads as under a scheduler that resumes after every few steps, and often cuts the rest. */
  List<Row> rowsUnderChurn(long start, long rangeEnd, int maxRows, Random random)
      throws IOException {
    List<Row> rows = new ArrayList<>();
    List<Row> cutOff = new ArrayList<>();
    long position = start;
    long end = rangeEnd;
    byte[] state = null;
    while (position < end) {
      try (Scan scan = open(position, end, state)) {
        for (int steps = 1 + random.nextInt(40) / (1 + random.nextInt(20)); steps > 0; steps--) {
          Batch batch = scan.next(1 + random.nextInt(maxRows));
          assertThat(scan.position()).isBetween(position, end);
          assertThat(scan.position() == end).isEqualTo(batch == null);
          position = scan.position();
          collect(batch, rows);
        }
        state = save(scan);
        findings.addAll(scan.takeFindings());
      }
      if (end - position > 1 && random.nextInt(3) == 0) {
        long cut = random.nextLong(position + 1, end);
        cutOff.addAll(0, rowsUnderChurn(cut, end, maxRows, random));
        end = cut;
      }
    }
    rows.addAll(cutOff);
    return rows;
  }

  static byte[] save(Scan scan) throws IOException {
    ByteArrayOutputStream state = new ByteArrayOutputStream();
    scan.save(new DataOutputStream(state));
    return state.toByteArray();
  }

  static void collect(Batch batch, List<Row> rows) {
    for (int row = 0; batch != null && row < batch.size(); row++) {
      rows.add(batch.row(Schema.of(), row));
    }
  }

  static byte[] write(OutputFormat format, Schema schema, List<Row> rows) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    BatchWriter writer = format.open(schema, out);
    Batch batch = new Batch(schema.types());
    for (Row row : rows) {
      batch.append(row);
      if (batch.size() == 1000) {
        writer.write(batch);
        batch.clear();
      }
    }
    writer.write(batch);
    writer.finish();
    assertThat(writer.rows()).isEqualTo(rows.size());
    return out.toByteArray();
  }

  /** Compresses each part by itself, and joins the members or frames. */
  static byte[] compress(String extension, String... parts) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (String part : parts) {
      if (extension.equals("zst")) {
        out.write(Zstd.compress(part.getBytes(UTF_8)));
      } else {
        try (GZIPOutputStream member = new GZIPOutputStream(out)) {
          member.write(part.getBytes(UTF_8));
        }
      }
    }
    return out.toByteArray();
  }
}
