package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryRateTest {
  private static final int WORKERS = 600;

  /** A busy leader ticks less often. */
  @ParameterizedTest
  @ValueSource(ints = {50, 250})
  void fiveHundredOverdueLeasesEndInASecondHoweverOftenTheLeaderTicks(int tickMs) {
    Rig rig = new Rig(WORKERS);
    rig.submit(ANA, stage(WORKERS));
    rig.dial(WORKERS, 0);
    rig.failOver();
    assertThat(rig.core.state().leases()).hasSize(WORKERS);

    long leaseMs = Settings.DEFAULTS.lease().toMillis();
    for (int ms = 0; ms < leaseMs + 1000; ms += tickMs) {
      rig.now = rig.now.plusMillis(tickMs);
      rig.handle(new Event.Tick());
    }

    assertThat(rig.core.state().leases()).hasSize(WORKERS - 500);
  }

  @Test
  void onALargeFleetAQuarterOfTheSlotsLeasesEndInASecond() {
    Rig rig = new Rig(2400);
    rig.submit(ANA, stage(2 * WORKERS));
    rig.dial(2 * WORKERS, 0);
    rig.failOver();

    rig.pass(Settings.DEFAULTS.lease().plusSeconds(1));

    assertThat(rig.core.state().leases()).hasSize(WORKERS);
  }
}
