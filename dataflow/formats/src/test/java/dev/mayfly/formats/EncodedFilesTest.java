package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.testports.KnownBug;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task that resumes in a file that is not UTF-8 does not read it again from its start. */
final class EncodedFilesTest {
  private static final int ROWS = 100_000;

  private static String text(String letters, int row) {
    return letters + Long.toHexString(new Random(row).nextLong()).repeat(4) + letters;
  }

  private static MemoryTable table(String name, String declared, String written, String letters)
      throws IOException {
    StringBuilder lines = new StringBuilder("a,b\r\n");
    for (int row = 0; row < ROWS; row++) {
      lines.append(row).append(',').append(text(letters, row)).append("\r\n");
    }
    byte[] plain = lines.toString().getBytes(Charset.forName(written));
    return new MemoryTable("a INTEGER, b VARCHAR", "encoding", declared)
        .with(name, compressed(name, plain));
  }

  /** The frames of zstd end anywhere, even inside a character. */
  private static byte[] compressed(String name, byte[] plain) throws IOException {
    var out = new ByteArrayOutputStream();
    if (name.endsWith(".gz")) {
      try (var gzip = new GZIPOutputStream(out)) {
        gzip.write(plain);
      }
    } else if (name.endsWith(".zst")) {
      int frame = name.startsWith("whole") ? plain.length : 300_001;
      for (int at = 0; at < plain.length; at += frame) {
        out.write(Zstd.compress(Arrays.copyOfRange(plain, at, Math.min(plain.length, at + frame))));
      }
    } else {
      return plain;
    }
    return out.toByteArray();
  }

  /** Checks the rows of five attempts, and returns the share of the file that the last one read. */
  private static double shareOfLastAttempt(MemoryTable table, String letters) throws IOException {
    List<Row> rows = new ArrayList<>();
    byte[] state = null;
    for (long position = 0; position < table.size(); ) {
      table.requestedBytes.set(0);
      try (Scan scan = table.open(position, table.size(), state)) {
        for (int stop = rows.size() + ROWS / 5 + 1;
            rows.size() < stop && position < table.size(); ) {
          MemoryTable.collect(scan.next(Batch.ROWS), rows);
          position = scan.position();
        }
        state = MemoryTable.save(scan);
      }
    }
    assertThat(rows).hasSize(ROWS);
    for (int row = 0; row < ROWS; row++) {
      assertThat(rows.get(row)).isEqualTo(Row.of(row, text(letters, row)));
    }
    return (double) table.requestedBytes.get() / (double) table.size();
  }

  @ParameterizedTest
  @CsvSource({
    "t.csv, windows-1252, windows-1252, é€",
    "t.csv, UTF-16, x-UTF-16LE-BOM, \ufeff😀",
    "t.csv, UTF-16, UTF-16BE, \ufeff😀",
    "t.csv, ISO-8859-1, X-UTF-32LE-BOM, \ufeff😀",
    "t.csv, Shift_JIS, Shift_JIS, 表ソ",
    "t.csv, ISO-2022-JP, ISO-2022-JP, 表表表表表表表表表表表表表表表表",
    "t.csv.gz, ISO-2022-KR, ISO-2022-KR, 한한한한한한한한한한한한한한한한",
    "t.csv, x-IBM939, x-IBM939, 表表表表表表表表表表表表表表表表",
    "t.csv.gz, UTF-16, UTF-16, é😀",
    "t.csv.zst, GB18030, GB18030, 表😀"
  })
  void aResumedScanReadsLittleMoreThanTheRest(
      String name, String declared, String written, String letters) throws IOException {
    assertThat(shareOfLastAttempt(table(name, declared, written, letters), letters))
        .isLessThan(0.6);
  }

  @ParameterizedTest
  @CsvSource({"t.csv, x-ISO-2022-CN-GB", "whole.csv.zst, UTF-8", "whole.csv.zst, UTF-16"})
  void soShouldOneWhoseDecoderHasAStateThatCannotBeSaved(String name, String charset)
      throws IOException {
    double share = shareOfLastAttempt(table(name, charset, charset, "表"), "表");

    KnownBug.shows(
        "l89-a-task-cannot-resume-inside-some-files",
        "share of the file",
        () -> assertThat(share).as("share of the file").isLessThan(0.6));
  }
}
