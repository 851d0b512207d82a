package dev.mayfly.formats.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RereadingTest {
  private static final long MB = 1_000_000;
  private static final long READ_NANOS = Duration.ofMillis(5).toNanos();
  private static final long STALL_NANOS = Duration.ofMinutes(5).toNanos();

  /** The text is decoded at 200 MB a second, so a life of 10 minutes has room for 102 GB. */
  @ParameterizedTest
  @CsvSource({
    "200000, true, 15", // The frame says how long it is.
    "200000, false, 510", // Only reading it tells.
    "100000, true, -1",
    "4, true, -1"
  })
  void onlyAFrameThatOutlastsALifeIsRefusedAndAStallDoesNotCount(
      long frameMb, boolean sized, long refusedAtSecond) {
    Rereading rereading = new Rereading(Duration.ofMinutes(10));
    long second = -1;
    for (long mb = 0; mb < 400_000 && second < 0; mb++) {
      long start = mb / frameMb * frameMb * MB;
      long nanos = mb == 1 ? STALL_NANOS : READ_NANOS;
      rereading.note(start, (mb + 1) * MB, sized ? start + frameMb * MB : 0, nanos);
      second = rereading.outlastsALife() ? Math.round((double) mb / 200) : -1;
    }
    assertThat(second).isEqualTo(refusedAtSecond);
  }
}
