package dev.mayfly.benchmarks.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WideFilesTest {
  @Test
  void theServedAccountsAreThoseOfTheAnswer() throws IOException {
    WideFiles clicks = new WideFiles(Format.JSONL_GZ, 2, 2);
    Map<String, Long> served = new HashMap<>();
    for (int file = 0; file < clicks.files(); file++) {
      values(clicks, file, "account_id").forEach(key -> served.merge(key, 1L, Long::sum));
    }
    Map<String, Long> expected = new HashMap<>();
    clicks.forEach(
        false,
        (row, times) -> expected.merge(clicks.billing().keyOf(row.account()), times, Long::sum));

    assertThat(served).hasSizeGreaterThan(3_000).isEqualTo(expected);
    assertThat(served.keySet())
        .allMatch(key -> clicks.billing().keyOf(clicks.billing().idOf(key)).equals(key));
  }

  @Test
  void oneFormGivesEachFileOtherUsers() throws IOException {
    Stencil form = WideGzip.member(0);
    Set<String> users = new HashSet<>();
    for (int file : new int[] {0, 7, 987_654_321}) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      ByteBuffer scratch = ByteBuffer.allocate(form.bytes.length - 6);
      form.send(new Tag(file).text(), 0, form.bytes.length, scratch, Channels.newChannel(bytes));
      values(bytes.toByteArray(), "user_id").forEach(users::add);
    }
    assertThat(users).hasSize(3 * WideRows.USERS_PER_BLOCK);
  }

  @ParameterizedTest
  @EnumSource(names = {"JSONL_GZ", "PARQUET"})
  void rangesJoinUpToTheWholeFile(Format format) throws IOException {
    WideFiles clicks = new WideFiles(format, 2, 2);
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    for (long from = 0; from < clicks.size(1); from = 2 * from + 7) {
      joined.write(range(clicks, 1, from, Math.min(clicks.size(1), 2 * from + 7)));
    }
    assertThat(joined.toByteArray()).isEqualTo(range(clicks, 1, 0, clicks.size(1)));
    assertThat(Table.at(clicks.key(1))).contains(clicks);
  }

  private static Stream<String> values(Table table, int file, String column) throws IOException {
    return values(range(table, file, 0, table.size(file)), column);
  }

  private static Stream<String> values(byte[] gzip, String column) throws IOException {
    try (var in = new GZIPInputStream(new ByteArrayInputStream(gzip))) {
      return Pattern.compile("\"" + column + "\":\"([^\"]*)")
          .matcher(new String(in.readAllBytes(), US_ASCII))
          .results()
          .map(found -> found.group(1));
    }
  }

  private static byte[] range(Table table, int file, long from, long to) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    table.send(
        file, from, to, ByteBuffer.allocate(Table.SCRATCH_BYTES), Channels.newChannel(bytes));
    return bytes.toByteArray();
  }
}
