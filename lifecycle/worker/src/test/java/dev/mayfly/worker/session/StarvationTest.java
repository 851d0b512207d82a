package dev.mayfly.worker.session;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.worker.session.Starvation.Reading;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationTest {
  @ParameterizedTest
  @CsvSource({
    "a loaded host, 100, 900, 0, 900",
    "many threads on a loaded host, 100, 5000, 0, 900",
    "a freeze, 0, 0, 800, 800",
    "a call that sleeps, 0, 0, 0, 0",
    "its own threads share a core, 1000, 3000, 0, 0",
    "its own collector pauses it, 1000, 0, 900, 0",
    "a thread has ended, -500, -500, 0, 0"
  })
  void countsOnlyWhatTheHostWithheldOfASecond(
      String what, long ran, long queued, long late, long lost) {
    Reading first = new Reading(Duration.ofSeconds(7), Duration.ofSeconds(9));
    Reading second = new Reading(first.ran().plusMillis(ran), first.queued().plusMillis(queued));
    Starvation starvation = new Starvation(List.of(first, second).iterator()::next, Duration.ZERO);
    assertThat(starvation.until(Duration.ofSeconds(1), Duration.ZERO)).isZero();
    assertThat(starvation.until(Duration.ofSeconds(2), ofMillis(late)))
        .as(what)
        .isEqualTo(ofMillis(lost));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsTheKernelsAccount() {
    assertThat(Starvation.fromKernel().ran()).isPositive();
  }
}
