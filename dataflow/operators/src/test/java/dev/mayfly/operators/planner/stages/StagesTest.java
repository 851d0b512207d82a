package dev.mayfly.operators.planner.stages;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.operators.planner.estimates.Costs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StagesTest {
  @Test
  void aRoundThatAddsNoStageAndLeavesNothingNewToMeasureFails() {
    var history = new Stages.History(new WorkerSize(Costs.CLOUD, 4));
    Stages stages = new Stages(history, Map.of(0, List.of()), 1000);
    stages.keepMeasuring(List.of(0));

    assertThatThrownBy(
            () ->
                stages.handOver(
                    _ -> {
                      throw new AssertionError("it planned another round");
                    }))
        .hasMessageContaining("added no stage");
  }
}
