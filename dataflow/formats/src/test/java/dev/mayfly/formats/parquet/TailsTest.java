package dev.mayfly.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TailsTest {
  private static final long FILE_BYTES = 128 << 20;

  private final Tails tails = new Tails();

  @Test
  void smallFootersShortenTheTailsOfWholeFilesOnly() {
    int first = tails.length(FILE_BYTES, true);
    tails.met(40_000, FILE_BYTES);

    assertThat(tails.length(FILE_BYTES, true)).isBetween(40_000, first / 4);
    assertThat(tails.length(FILE_BYTES, false)).isEqualTo(first);
  }

  @Test
  void oneLargeFooterIsRemembered() {
    tails.met(800_000, FILE_BYTES);
    tails.met(40_000, FILE_BYTES);

    assertThat(tails.length(FILE_BYTES, true)).isGreaterThan(800_000);
    assertThat(tails.length(FILE_BYTES, false)).isGreaterThan(800_000);
  }
}
