package dev.mayfly.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SharedProbesTest {
  @Test
  void callersShareAFreshProbeOfTheSameMember() throws Exception {
    var probes = new SharedProbes<String, Integer>(Duration.ofDays(1));

    assertThat(probes.of("a", () -> 1).get()).isEqualTo(1);
    assertThat(probes.of("a", () -> 2).get()).isEqualTo(1);
    assertThat(probes.of("b", () -> 3).get()).isEqualTo(3);
  }

  @Test
  void anOldProbeIsSentAgain() throws Exception {
    var probes = new SharedProbes<String, Integer>(Duration.ZERO);

    assertThat(probes.of("a", () -> 1).get()).isEqualTo(1);
    assertThat(probes.of("a", () -> 2).get()).isEqualTo(2);
  }
}
