package dev.mayfly.scheduler.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.protocol.Release;
import org.junit.jupiter.api.Test;

class ReleasesTest {
  private static final Release OLD = new Release("0.5.0", 5, 5);
  private static final Release NEW = new Release("0.6.0", 5, 6);

  private long nanos;
  private final Releases releases = new Releases(NEW, () -> nanos);

  @Test
  void anOlderCallerHoldsTheLevelDownUntilItHasBeenSilent() {
    releases.admit(OLD, "a gateway", 5);
    releases.admit(NEW, "ana", 5);
    assertThat(releases.obstaclesTo(6)).singleElement().asString().contains("a gateway", "0.5.0");

    nanos += Releases.WINDOW.toNanos();
    assertThat(releases.obstaclesTo(6)).isEmpty();
    assertThatThrownBy(() -> releases.admit(OLD, "a gateway", 6))
        .hasMessageContaining("does not support level 6");
  }

  @Test
  void eachLeaderListensAnew() {
    assertThat(releases.stillToWatch(1)).isEqualTo(Releases.WINDOW);
    nanos += Releases.WINDOW.toNanos();
    assertThat(releases.stillToWatch(1)).isZero();
    assertThat(releases.stillToWatch(3)).isEqualTo(Releases.WINDOW);
  }
}
