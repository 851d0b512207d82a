package dev.mayfly.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.formats.ahead.ReadAhead.Range;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagesTest {
  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, 5_000, 1L << 40, Long.MAX_VALUE})
  void aGuessedEndLiesInTheChunkWhateverTheFooterSays(long firstPage) {
    Range chunk = new Range(100, 50_000_000);
    for (double part : new double[] {0.01, 0.99}) {
      assertThat(Pages.all(chunk, 1_000).likelyHolding(part, firstPage).likelyEnd())
          .isBetween(chunk.start(), chunk.end());
    }
  }
}
