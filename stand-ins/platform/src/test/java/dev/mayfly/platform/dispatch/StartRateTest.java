package dev.mayfly.platform.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StartRateTest {
  private final StartRate rate = new StartRate();

  @Test
  void eachFunctionHasABucketOfItsOwnThatRefillsSteadily() {
    assertThat(starts("a", 0)).isEqualTo(1000);
    assertThat(starts("b", 0)).isEqualTo(1000);
    assertThat(starts("a", 1)).isEqualTo(100);
    assertThat(starts("a", 60)).isEqualTo(1000);
  }

  private long starts(String function, long second) {
    return IntStream.range(0, 5000)
        .filter(_ -> rate.tryStart(function, 1000, second * 1_000_000_000))
        .count();
  }
}
