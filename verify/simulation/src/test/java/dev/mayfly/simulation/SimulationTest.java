package dev.mayfly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS = 3000;

  @Test
  void fixedSeedsKeepEveryInvariantAndReachEveryFaultAndBranch() {
    Campaign campaign = Campaign.run(1, SEEDS, 2);

    assertThat(campaign.failures().stream().map(Result::describe))
        .as("replay one with --seed N --trace")
        .isEmpty();
    assertThat(campaign.reached())
        .allSatisfy((mark, times) -> assertThat(times).as(mark.name()).isPositive());
  }

  @Test
  void aSeedReplaysIdenticallyWithOrWithoutItsTrace() {
    Set<Long> fingerprints = new HashSet<>();
    for (long seed = 1; seed <= 25; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      Result result = Simulation.run(seed, first::add);

      assertThat(Simulation.run(seed, second::add)).isEqualTo(result);
      assertThat(second).isNotEmpty().isEqualTo(first);
      assertThat(Simulation.run(seed, null)).isEqualTo(result);
      fingerprints.add(result.fingerprint());
    }
    assertThat(fingerprints).hasSize(25);
  }
}
