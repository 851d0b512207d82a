package dev.mayfly.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

/** Which endpoint gets a request when each has just failed one. */
class EndpointTest {
  private final Endpoint stalled = new Endpoint(URI.create("http://stalled"));
  private final Endpoint refusing = new Endpoint(URI.create("http://refusing"));

  @Test
  void oneThatAnsweredWhileARequestStalledComesBeforeOneThatRefuses() {
    failAgainAndAgain(refusing);
    stalled.heard();
    stalled.failed(true);

    assertThat(stalled.rank()).isPositive().isLessThan(refusing.rank());
  }

  @Test
  void oneThatIsSilentComesLast() throws InterruptedException {
    Thread.sleep(2_000);
    stalled.died();
    failAgainAndAgain(refusing);

    assertThat(stalled.rank()).isGreaterThan(refusing.rank());
  }

  private static void failAgainAndAgain(Endpoint endpoint) {
    for (int tries = 0; tries < 4; tries++) {
      endpoint.failed(false);
    }
  }
}
