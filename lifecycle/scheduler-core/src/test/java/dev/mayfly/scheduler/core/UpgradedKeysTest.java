package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.RowsTaken;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks that 0.3.0 ran, and that are retried once it or its successor has forgotten them. */
class UpgradedKeysTest {
  private final Workflow flow = new Workflow();

  private void upgrade() {
    flow.rig.dropReceipts();
    flow.rig.restartFrom(flow.logOfAnEarlierVersion());
    flow.isEarlier = false;
  }

  private String clean(int day, int rows) {
    return flow.task("clean/" + day, "file " + rows, List.of(), "clean/" + day, List.of(rows));
  }

  private String latest(int day) {
    String from = "clean/" + day;
    return flow.task("latest/" + day, "no files", List.of(from), "latest", flow.days(from));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDayReplacesNoNewerOneUntilItIsCorrected(boolean sourceIsMadeAgain) {
    flow.isEarlier = true;
    clean(1, 1);
    latest(1);
    upgrade();
    clean(2, 2);
    latest(2);
    flow.passAWeek();
    flow.rig.failOver();

    if (sourceIsMadeAgain) {
      assertThat(clean(1, 1)).isEqualTo(DONE);
    }
    assertThat(latest(1)).contains(sourceIsMadeAgain ? "kept only ETags" : "left the history");
    assertThat(flow.days("latest")).containsExactly(2);

    assertThat(List.of(clean(1, 7), latest(1))).containsOnly(DONE);
    assertThat(flow.days("latest")).containsExactly(7);
  }

  private String stage(int day) {
    List<Integer> days = Stream.concat(flow.days("total").stream(), Stream.of(day)).toList();
    return flow.plan("stage/" + day, Map.of("total", RowsTaken.ALL_ROWS), "staged/" + day, days);
  }

  private String copy(int day) {
    return flow.plan(
        "copy/" + day,
        Map.of("staged/" + day, RowsTaken.ALL_ROWS),
        "total",
        flow.days("staged/" + day));
  }

  @Test
  void aCopyStepWhoseKeyWasNotKeptDropsNoLaterDay() {
    flow.run("start", null, "total", 0);
    flow.run("stage/1", "total", "staged/1", 1);
    flow.run("copy/1", "staged/1", "total");
    flow.passAWeek();
    upgrade();
    assertThat(List.of(stage(2), copy(2))).containsOnly(DONE);

    assertThat(copy(1)).contains("'staged/1'", "would lose rows");
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
    for (String report : List.of("report/1", "report/2")) {
      assertThat(flow.plan(report, Map.of("staged/1", RowsTaken.ALL_ROWS), "report"))
          .isEqualTo(DONE);
    }
    assertThat(List.of(stage(3), copy(3))).containsOnly(DONE);
  }
}
