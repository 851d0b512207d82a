package dev.mayfly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DurationsTest {
  @Test
  void daysMayBeSpelledInMilliseconds() {
    assertThat(Durations.parse("1036800000ms")).isEqualTo(Duration.ofDays(12));

    Duration odd = Duration.ofDays(400).plusMillis(1);
    assertThat(Durations.parse(Durations.format(odd))).isEqualTo(odd);
  }

  @Test
  void aDurationThatWouldOverflowIsRefused() {
    assertThatThrownBy(() -> Durations.parse("999999999999d"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("999999999999d");
  }
}
