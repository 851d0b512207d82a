package dev.mayfly.fleetmodel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small fleets, so that the model keeps up with the core and the planner. */
class RunTest {
  private static Scenario scenario(String line) {
    return ScenarioOptions.parse((line + " --workers 40 --cloud").split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "night",
        "week --format parquet",
        "wide --format gzip --file-mb 50",
        "night --no-early-merges"
      })
  void aJobReadsAllItsInputAndEndsNearItsLimit(String line) {
    Scenario scenario = scenario(line);
    Run run = new Run(scenario, 1);

    Figures figures = run.toTheEnd();

    assertThat(run.partScanned()).isBetween(1.0, 1.2);
    assertThat(figures.get(Figures.SECONDS) - scenario.limitSeconds()).isBetween(0.0, 60.0);
    assertThat(run.status().stages())
        .filteredOn(stage -> stage.name().endsWith("write"))
        .singleElement()
        .satisfies(stage -> assertThat(stage.rows()).isGreaterThan(5_000_000));
  }

  @Test
  void scratchBucketsSpareALargeExchangeItsWaitForRequests() {
    String line = "exchange --store-times 0.02 --faults 0 --scratch-buckets ";
    Figures alone = new Run(scenario(line + 0), 1).toTheEnd();
    Run spread = new Run(scenario(line + 16), 1);

    assertThat(spread.toTheEnd().get(Figures.SECONDS)).isLessThan(alone.get(Figures.SECONDS));
    assertThat(spread.partScanned()).isBetween(1.0, 1.2);
  }

  @Test
  void lostMachinesCostTime() {
    Figures calm = new Run(scenario("night --faults 0"), 1).toTheEnd();
    Run troubled = new Run(scenario("night --faults 0 --trouble leader@half,hosts@end"), 1);

    assertThat(troubled.toTheEnd().get(Figures.SECONDS)).isGreaterThan(calm.get(Figures.SECONDS));
    assertThat(troubled.attempts()).anyMatch(each -> troubled.platform.wasHarmed(each.worker()));
  }

  @Test
  void aSeedAlwaysGivesTheSameRun() {
    Scenario scenario = scenario("night --faults 40");

    assertThat(new Run(scenario, 7).toTheEnd())
        .isEqualTo(new Run(scenario, 7).toTheEnd())
        .isNotEqualTo(new Run(scenario, 8).toTheEnd());
  }
}
