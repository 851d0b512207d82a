package dev.mayfly.gateway.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.UnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** Only the time in which a planner could work counts against its statement. */
class PlanningTimeTest {
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** A plan that is ready after some waits, each of which returns at once. */
  private static final class Plan extends CompletableFuture<String> {
    private int waitsLeft;

    Plan(int waits) {
      waitsLeft = waits;
    }

    @Override
    public String get(long timeout, TimeUnit unit) throws TimeoutException {
      if (waitsLeft-- > 0) {
        throw new TimeoutException();
      }
      return "planned";
    }
  }

  @Test
  void aClusterThatIsPausedUsesUpNoTime() throws Exception {
    var woken = new CompletableFuture<Boolean>();

    assertThat(new PlanningTime(woken::join).await(new Plan(100), LIMIT)).isEqualTo("planned");
    woken.complete(true);
  }

  @Test
  void norDoesOneThatIsDown() throws Exception {
    var time =
        new PlanningTime(
            () -> {
              throw new UnavailableException("no leader");
            });

    assertThat(time.await(new Plan(100_000), LIMIT)).isEqualTo("planned");
  }

  @Test
  void aProbeThatIsRefusedDoesNotLiftTheLimit() {
    var time =
        new PlanningTime(
            () -> {
              throw new IOException("denied");
            });

    assertThatThrownBy(() -> time.await(new CompletableFuture<>(), LIMIT))
        .isInstanceOf(TimeoutException.class);
  }
}
