package dev.mayfly.scheduler.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LargeBodiesTest {
  private static final int MIB = 1 << 20;

  private final LargeBodies bodies = new LargeBodies();

  @Test
  void aLargeRequestWaitsForAnotherAndASmallOneDoesNot() throws Exception {
    FutureTask<String> second = new FutureTask<>(() -> bodies.inTurn(MIB, () -> "second"));

    String small =
        bodies.inTurn(
            64 * MIB,
            () -> {
              Thread thread = Thread.ofPlatform().start(second);
              while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
                LockSupport.parkNanos(1_000_000);
              }
              assertThat(second).isNotDone();
              return bodies.inTurn(1000, () -> "small");
            });

    assertThat(small).isEqualTo("small");
    assertThat(second.get()).isEqualTo("second");
  }

  @Test
  void aRequestThatThrowsGivesItsRoomBack() {
    assertThatThrownBy(() -> bodies.inTurn(64 * MIB, () -> Integer.parseInt("x")))
        .isInstanceOf(NumberFormatException.class);

    assertThat(bodies.inTurn(64 * MIB, () -> "next")).isEqualTo("next");
  }
}
