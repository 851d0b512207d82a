package dev.mayfly.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.testports.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageDelayTest {
  private static final long SECOND = 1_000_000_000;
  private static final long MB = 1_000_000;

  @ParameterizedTest
  @CsvSource({"40, 40, 0", "40, 20, 0", "40, 2, 9", "2, 2, 0", "0, 1, 0", "0, 0, 10"})
  void bytesAreJudgedByTheBestSpeedOfTheCluster(long bestMb, long mb, long lostSeconds) {
    StorageDelay reading = new StorageDelay(bestMb * MB, 0, 0, 0);
    StorageDelay writing = new StorageDelay(bestMb * MB, 0, 0, 0);
    reading.waitBegan(0);
    writing.waitBegan(0);
    reading.moved(10 * mb * MB);
    assertThat(reading.until(10 * SECOND, 0)).hasSeconds(lostSeconds);
    assertThat(writing.until(10 * SECOND, 10 * mb * MB)).hasSeconds(lostSeconds);
  }

  @Test
  void manyQuickRequestsAreTheJobsOwnTimeAndSlowAnswersAreNot() {
    StorageDelay delay = new StorageDelay(0, 0, 0, 0);
    for (long at = 0; at < 10 * SECOND; at += SECOND / 20) {
      delay.requested();
      delay.waitBegan(at);
      delay.waitEnded(at + SECOND / 20);
    }
    assertThat(delay.until(60 * SECOND, 0)).isZero();

    delay.waitBegan(60 * SECOND);
    delay.waitBegan(61 * SECOND);
    delay.waitEnded(75 * SECOND);
    delay.waitEnded(76 * SECOND);
    assertThat(delay.until(90 * SECOND, 0))
        .isEqualTo(Duration.ofSeconds(16).minus(Activity.SENDING_STALL));
  }

  @ParameterizedTest
  @CsvSource({"250, 250, 0", "10, 250, 6", "5000, 5000, 6"})
  void requestsAreJudgedByTheQuickestAnswerOfTheStore(
      long quickestMs, long answerMs, long lostSeconds) {
    StorageDelay delay = new StorageDelay(0, quickestMs, 0, 0);
    long answer = answerMs * 1_000_000;
    for (long at = 0; at < 10 * SECOND; at += answer) {
      delay.requested();
      delay.waitBegan(at);
      delay.waitEnded(at + answer);
    }

    assertThat(delay.until(10 * SECOND, 0)).hasSeconds(lostSeconds);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "30, 20"})
  void answersThatTheOperatorCallsUsualWasteNothing(long answerSeconds, long lostSeconds) {
    StorageDelay delay = new StorageDelay(0, 5000, 5000, 0);
    delay.requested();
    delay.waitBegan(0);
    assertThat(delay.until(0, 0)).isZero();
    delay.waitEnded(answerSeconds * SECOND);

    assertThat(delay.until(answerSeconds * SECOND, 0)).hasSeconds(lostSeconds);
  }

  @Test
  void aStoreThatAlwaysTakesFiveSecondsWastesNothing() {
    StorageDelay delay = new StorageDelay(0, 5000, 0, 0);
    delay.requested();
    delay.waitBegan(0);
    delay.waitEnded(5 * SECOND);
    Duration wasted = delay.until(5 * SECOND, 0);

    KnownBug.shows(
        "k21-endless-small-reads-blamed-on-storage", "3S", () -> assertThat(wasted).isZero());
  }
}
