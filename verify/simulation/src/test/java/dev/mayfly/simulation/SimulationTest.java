package dev.mayfly.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.simulation.world.Branch;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEEDS = 3000;
  private static final int SEEDS_WITH_TABLES = 300;
  private static final int SEEDS_OUTSIDE = 300;

  @Test
  void fixedSeedsKeepEveryInvariantAndReachEveryFaultAndBranch() {
    Campaign campaign = Campaign.run(1, SEEDS, 2);
    Campaign tables = Campaign.run(Simulation.FIRST_SEED_WITH_TABLES, SEEDS_WITH_TABLES, 2);
    Campaign outside = Campaign.run(Simulation.FIRST_SEED_OUTSIDE, SEEDS_OUTSIDE, 2);

    assertThat(
            Stream.of(campaign, tables, outside)
                .flatMap(each -> each.failures().stream())
                .map(Result::describe))
        .as("replay one with --seed N --trace")
        .isEmpty();
    assertThat(campaign.reached())
        .allSatisfy(
            (mark, times) ->
                assertThat(
                        needsAnotherCatalog(mark)
                            ? outside.reached().get(mark)
                            : needsTables(mark) ? tables.reached().get(mark) : times)
                    .as(mark.name())
                    .isPositive());
  }

  private static boolean needsAnotherCatalog(Enum<?> mark) {
    return mark instanceof Branch branch
        && EnumSet.range(Branch.FIRST_SNAPSHOT_ADDED, Branch.OUTSIDE_COMMIT_REPEATED)
            .contains(branch);
  }

  private static boolean needsTables(Enum<?> mark) {
    return mark instanceof Branch branch
        && (branch == Branch.INHERITED_FILE_COMMITTED
            || EnumSet.range(Branch.TWO_TABLES_COMMITTED, Branch.TAKEOVER_STOPPED_A_COMMIT)
                .contains(branch));
  }

  @Test
  void aJobThatAnOldLogAbandonedIsFailedIfItsCommitIsDamaged() {
    assertThat(Campaign.run(Simulation.FIRST_SEED_WITH_TABLES + 506, 1, 1).failures()).isEmpty();
  }

  @Test
  void aSeedReplaysIdenticallyWithOrWithoutItsTrace() {
    Set<Long> fingerprints = new HashSet<>();
    for (long number = 1; number <= 40; number++) {
      long seed =
          number
              + (number <= 25
                  ? 0
                  : number <= 35
                      ? Simulation.FIRST_SEED_WITH_TABLES
                      : Simulation.FIRST_SEED_OUTSIDE);
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      Result result = Simulation.run(seed, first::add);

      assertThat(Simulation.run(seed, second::add)).isEqualTo(result);
      assertThat(second).isNotEmpty().isEqualTo(first);
      assertThat(Simulation.run(seed, null)).isEqualTo(result);
      fingerprints.add(result.fingerprint());
    }
    assertThat(fingerprints).hasSize(40);
  }
}
