package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Finding;
import dev.mayfly.formats.compressed.Decompressor;
import dev.mayfly.formats.compressed.LongWindowException;
import dev.mayfly.formats.compressed.Mark;
import dev.mayfly.formats.file.FileKind.Compression;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK's zlib writes the gzip files, so it is the reference for the inflater. */
@Timeout(120)
class CompressedFilesTest {
  /**
   * Stretches of noise, of skewed bytes that get the longest codes, and of near and far repeats.
   */
  private static byte[] varied(Random random, int size) {
    byte[] bytes = new byte[size];
    for (int at = 0; at < size; ) {
      int kind = random.nextInt(4);
      int distance = 1 + random.nextInt(1 << random.nextInt(16));
      for (int left = random.nextInt(1 << random.nextInt(18)); left >= 0 && at < size; left--) {
        int skewed = Integer.numberOfTrailingZeros(random.nextInt());
        int repeated = at >= distance ? bytes[at - distance] : 0;
        bytes[at++] = (byte) (kind == 0 ? random.nextInt() : kind == 1 ? skewed : repeated);
      }
    }
    return bytes;
  }

  /** Members of any level and strategy, with flushes that end blocks early. */
  private static byte[] gzip(byte[] text, Random random) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    int at = 0;
    do {
      try (var member =
          new GZIPOutputStream(out, true) {
            {
              def.setLevel(random.nextInt(8));
              def.setStrategy(random.nextInt(3));
            }
          }) {
        for (int pieces = random.nextInt(30); pieces > 0; pieces--) {
          int count = Math.min(text.length - at, random.nextInt(1 << random.nextInt(21)));
          member.write(text, at, count);
          member.flush();
          at += count;
        }
      }
    } while (at < text.length);
    return out.toByteArray();
  }

  private static Decompressor open(Compression kind, byte[] file, Mark from, int drip) {
    InputStream stored =
        new ByteArrayInputStream(file, (int) from.stored(), file.length) {
          @Override
          public synchronized int read(byte[] into, int at, int length) {
            return super.read(into, at, Math.min(length, drip));
          }
        };
    return Decompressor.open(kind, stored, from);
  }

  @Test
  void anyGzipFileReadsFromItsStartAndFromEachMark() throws IOException {
    int resumes = 0;
    for (int seed = 0; seed < 120; seed++) {
      Random random = new Random(seed);
      byte[] text = varied(random, seed % 8 == 0 ? 3_500_000 : random.nextInt(1 << (seed % 18)));
      byte[] file = gzip(text, random);
      for (Mark from = Mark.START; from != null; resumes++) {
        try (var in = open(Compression.GZIP, file, from, 1 + random.nextInt(1 << (seed % 20)))) {
          byte[] rest = in.readAllBytes();
          assertThat(Arrays.equals(rest, 0, rest.length, text, (int) from.text(), text.length))
              .as("seed %d from %d", seed, from.text())
              .isTrue();
          Mark next = in.markBefore(from.text() + 1_500_000);
          from = next.text() > from.text() ? next : null;
        }
      }
    }
    assertThat(resumes).isGreaterThan(160);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void everyCutIsAnError(String extension) throws IOException {
    byte[] file = MemoryTable.compress(extension, lines(0, 60));
    for (int length = 1; length < file.length; length++) {
      Compression kind = extension.equals("gz") ? Compression.GZIP : Compression.ZSTD;
      try (var in = open(kind, Arrays.copyOf(file, length), Mark.START, 7)) {
        assertThatThrownBy(in::readAllBytes)
            .as("cut at %d", length)
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void damagedGzipIsAnErrorOrHarmless() throws IOException {
    int errors = 0;
    for (int seed = 0; seed < 3000; seed++) {
      Random random = new Random(seed);
      byte[] text = varied(random, 3000);
      byte[] file = MemoryTable.compress("gz", HexFormat.of().formatHex(text));
      int at = random.nextInt(random.nextBoolean() ? 40 : file.length) % file.length;
      file[at] = (byte) (file[at] ^ (1 << random.nextInt(8)));
      try (var in = open(Compression.GZIP, file, Mark.START, 500)) {
        assertThat(new String(in.readAllBytes(), UTF_8)).isEqualTo(HexFormat.of().formatHex(text));
      } catch (IOException refused) {
        errors++;
      }
    }
    assertThat(errors).isGreaterThan(2000);
  }

  @Test
  void aHeaderMayHaveEveryOptionalField() throws IOException {
    byte[] plain = MemoryTable.compress("gz", "text");
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.write(
        HexFormat.of().parseHex("1f8b081e000000000003" + "0200aa00" + "6e00" + "6300" + "1234"));
    file.write(plain, 10, plain.length - 10);
    try (var in = open(Compression.GZIP, file.toByteArray(), Mark.START, 1)) {
      assertThat(in.readAllBytes()).asString(UTF_8).isEqualTo("text");
    }
  }

  private static String lines(int from, int count) {
    StringBuilder text = new StringBuilder(from == 0 ? "a,b\r\n" : "");
    for (int row = from; row < from + count; row++) {
      text.append(row).append(',').append(Long.toHexString(new Random(row).nextLong()).repeat(3));
      text.append("\r\n");
    }
    return text.toString();
  }

  /** A gzip file of one member, or a zstd file of many frames, whose last record is bad. */
  private static byte[] longFile(String extension) throws IOException {
    List<String> parts =
        new ArrayList<>(IntStream.range(0, 30).mapToObj(i -> lines(i * 10_000, 10_000)).toList());
    parts.add("oops,x\r\n");
    return extension.equals("gz")
        ? MemoryTable.compress("gz", String.join("", parts))
        : MemoryTable.compress("zst", parts.toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  void aResumedScanReadsOnlyTheHeadAndTheRest(String extension) throws IOException {
    MemoryTable table =
        new MemoryTable("a BIGINT, b VARCHAR", "max_bad_records", "1")
            .with("t.csv." + extension, longFile(extension));
    List<Row> rows = new ArrayList<>();
    List<Finding> findings = new ArrayList<>();
    byte[] state = null;
    for (long position = 0; position < table.size(); ) {
      table.requestedBytes.set(0);
      long left = table.size() - position;
      try (Scan scan = table.open(position, table.size(), state)) {
        for (int stop = rows.size() + 31_000; rows.size() < stop && position < table.size(); ) {
          MemoryTable.collect(scan.next(Batch.ROWS), rows);
          position = scan.position();
          assertThat((double) position / table.size())
              .isBetween(rows.size() / 3e5 - 0.05, rows.size() / 3e5 + 0.05);
        }
        state = MemoryTable.save(scan);
        findings.addAll(scan.takeFindings());
      }
      assertThat(table.requestedBytes.get()).isLessThan(left + (600 << 10));
    }
    assertThat(rows.equals(table.rows())).isTrue();
    assertThat(rows).hasSize(300_000);
    assertThat(findings.getLast())
        .isInstanceOfSatisfying(
            Finding.BadRecord.class, bad -> assertThat(bad.line()).isEqualTo(300_002));
  }

  /**
   * Neither request is answered until both are open, so a scan that sent them in turn would hang.
   */
  @ParameterizedTest
  @ValueSource(strings = {"gz", "zst"})
  @Timeout(120)
  void aResumedScanAsksForTheHeadAndTheRestAtOnce(String extension) throws IOException {
    MemoryTable table =
        new MemoryTable("a BIGINT, b VARCHAR").with("t.csv." + extension, longFile(extension));
    Phaser together = new Phaser(2);
    FileSource source =
        (file, offset, length) -> {
          together.arriveAndAwaitAdvance();
          return table.read(file, offset, length);
        };
    try (Scan first = table.open(0, table.size(), null)) {
      int rows = 0;
      while (rows < 100_000) {
        rows += first.next(Batch.ROWS).size();
      }
      var state = new DataInputStream(new ByteArrayInputStream(MemoryTable.save(first)));
      byte[] payload = table.files().whole().payload();
      try (Scan second =
          table.format().open(source, payload, first.position(), table.size(), state)) {
        Batch batch = second.next(1);
        while (batch.size() == 0) {
          batch = second.next(1);
        }
        assertThat(batch.column(0).getLong(0)).isEqualTo(rows);
      }
    }
  }

  @Test
  void aZstdFrameSaysHowFarOffTheNextMarkIs() throws IOException {
    byte[] file = MemoryTable.compress("zst", "a".repeat(300_000), "b".repeat(500_000));
    try (Decompressor text =
        Decompressor.open(Compression.ZSTD, new ByteArrayInputStream(file), Mark.START)) {
      text.skipNBytes(1);
      assertThat(text.noMarkBefore()).isEqualTo(300_000);
      text.skipNBytes(300_000);
      assertThat(text.noMarkBefore()).isEqualTo(800_000);
    }
  }

  @Test
  void aLongZstdWindowIsRefusedOnlyIfTheTextWouldFillTooMuchOfIt() throws IOException {
    ByteArrayOutputStream piped = new ByteArrayOutputStream();
    try (ZstdOutputStream out = new ZstdOutputStream(piped)) {
      out.write(lines(0, 20_000).getBytes(UTF_8));
    }
    byte[] file = piped.toByteArray();
    // This is the window of 2 GiB that `zstd --long=31` declares.
    file[5] = (byte) 0xa8;
    MemoryTable table = new MemoryTable("a BIGINT, b VARCHAR").dripping(5);
    assertThat(table.with("t.csv.zst", file).rows()).hasSize(20_000);

    // Then come blocks that each repeat a byte for 128 KiB, without end.
    byte[] endless = HexFormat.of().parseHex("28b52ffd00a8" + "02001061".repeat(20_000));
    try (Decompressor text =
        Decompressor.open(Compression.ZSTD, new ByteArrayInputStream(endless), Mark.START)) {
      assertThatThrownBy(() -> text.transferTo(OutputStream.nullOutputStream()))
          .isInstanceOf(LongWindowException.class);
    }
    // This header says that 4 GiB follow.
    byte[] large = HexFormat.of().parseHex("28b52ffd80a8ffffffff02001061");
    TextFilesTest.assertRefused(
        table.with("t.csv.zst", large), "t.csv.zst", "2048 MiB", "--long=27");
  }

  @Test
  void aResumedGzipMemberIsStillChecked() throws IOException {
    byte[] file = MemoryTable.compress("gz", lines(0, 60_000));
    file[file.length - 6]++;
    MemoryTable table = new MemoryTable("a BIGINT, b VARCHAR").with("t.csv.gz", file);
    try (Scan first = table.open(0, table.size(), null)) {
      for (int rows = 0; rows < 30_000; ) {
        rows += first.next(Batch.ROWS).size();
      }
      Scan second = table.open(first.position(), table.size(), MemoryTable.save(first));
      assertThatThrownBy(() -> MemoryTable.drain(second))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("checksum");
    }
  }
}
