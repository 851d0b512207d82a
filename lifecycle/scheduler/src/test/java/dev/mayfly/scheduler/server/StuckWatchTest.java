package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StuckWatchTest {
  @Test
  void aLoopThatWaitsAndAnswersNothingIsStuckAfterAMinute() {
    StuckWatch watch = new StuckWatch(_ -> {}, () -> true);

    assertThat(isStuckWithin(StuckWatch.LOOKS, watch)).isFalse();
    assertThat(watch.isStuck()).isTrue();
  }

  @Test
  void neitherAnIdleLoopNorALongStepIsStuck() {
    assertThat(isStuckWithin(1000, new StuckWatch(Runnable::run, () -> true))).isFalse();
    assertThat(isStuckWithin(1000, new StuckWatch(_ -> {}, () -> false))).isFalse();
  }

  private static boolean isStuckWithin(int looks, StuckWatch watch) {
    return IntStream.range(0, looks).anyMatch(_ -> watch.isStuck());
  }
}
