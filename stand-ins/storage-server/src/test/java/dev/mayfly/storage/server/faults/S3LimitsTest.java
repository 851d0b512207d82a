package dev.mayfly.storage.server.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class S3LimitsTest {
  private final S3Limits limits = new S3Limits(1, 0);

  @Test
  void eachTopLevelPrefixHasItsOwnRatesOfReadsAndWrites() {
    assertThat(admitted("logs/a/1", false, 0)).isEqualTo(5500);
    assertThat(admitted("logs/b/2", false, 0)).isZero();
    assertThat(admitted("logs/b/2", true, 0)).isEqualTo(3500);
    assertThat(admitted("other/1", false, 0)).isEqualTo(5500);
    assertThat(admitted("logs/a/1", false, 100)).isEqualTo(550);
  }

  @Test
  void theFirstByteHasTheMeasuredMedianAndTail() {
    SplittableRandom random = new SplittableRandom(1);
    long[] millis =
        LongStream.generate(() -> S3Limits.firstByte(false, random).toMillis())
            .limit(200_000)
            .sorted()
            .toArray();
    assertThat(millis[100_000]).isBetween(26L, 28L);
    assertThat(millis[190_000]).isBetween(73L, 78L);
    assertThat(millis[199_980]).isGreaterThan(1000);
  }

  private long admitted(String key, boolean write, long millis) {
    return IntStream.range(0, 9000)
        .filter(_ -> limits.admit(key, write, millis * 1_000_000))
        .count();
  }
}
