package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files whose text lies inside something else. */
class WrappedFilesTest {
  @ParameterizedTest
  @CsvSource({
    "0, 504b0304, ZIP",
    "0, 425a6839314159265359, bzip2",
    "0, fd377a585a00, xz",
    "0, ff060000734e61507059, Snappy",
    "0, 04224d18, LZ4",
    "0, 5041523115, Parquet",
    "257, 757374617200, tar"
  })
  void anArchiveIsNoBadRecord(int offset, String signature, String name) {
    byte[] bytes = "x".repeat(300).concat("\n{\"id\":1}\n").getBytes(UTF_8);
    byte[] start = HexFormat.of().parseHex(signature);
    System.arraycopy(start, 0, bytes, offset, start.length);

    assertThatThrownBy(
            new MemoryTable("id INTEGER", "max_bad_records", "9").with("a.jsonl", bytes)::rows)
        .hasMessageContainingAll("a.jsonl", name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "ISO-8859-1"})
  void norAreBytesWithNoSignature(String encoding) {
    for (int seed = 0; seed < 100; seed++) {
      byte[] bytes = new byte[200];
      new Random(seed).nextBytes(bytes);
      var table = new MemoryTable("id INTEGER", "max_bad_records", "99", "encoding", encoding);

      assertThatThrownBy(table.with("a.jsonl", bytes)::rows).hasMessageContaining("not text");
    }
  }

  @Test
  void textWithControlCharactersIsStillText() throws IOException {
    String value = "\1\2\3\4\5\6" + "é".repeat(400);

    assertThat(new MemoryTable("ab VARCHAR").with("a.csv", "ab\n" + value + "\n").rows())
        .containsExactly(Row.of(value));
  }

  @Test
  void aFileThatWasGzippedTwiceIsReadAndResumed() throws IOException {
    var random = new Random(1);
    var records = new ByteArrayOutputStream();
    List<Row> expected = new ArrayList<>();
    for (int record = 0; record < 60; record++) {
      StringBuilder text = new StringBuilder();
      for (int line = 0; line < 100; line++) {
        byte[] noise = new byte[500];
        random.nextBytes(noise);
        text.append(
            "{\"id\":%d,\"x\":\"%s\"}\n"
                .formatted(expected.size(), HexFormat.of().formatHex(noise)));
        expected.add(Row.of(expected.size()));
      }
      records.writeBytes(gzip(text.toString().getBytes(UTF_8)));
    }
    var table = new MemoryTable("id INTEGER").with("a.jsonl.gz", gzip(records.toByteArray()));

    assertThat(table.rows()).isEqualTo(expected);
    assertThat(table.rowsUnderChurn(0, table.size(), 200, random)).isEqualTo(expected);
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }
}
