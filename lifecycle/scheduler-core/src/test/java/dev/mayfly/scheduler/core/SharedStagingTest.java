package dev.mayfly.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An append may not take its new rows from a path that days share. */
class SharedStagingTest {
  private final Workflow flow = new Workflow();

  @BeforeEach
  void startTheTotal() {
    flow.run("start", null, "total", 0);
  }

  private String add(String key, String from, String to) {
    flow.alsoReads = from;
    String answer = flow.run(key, "total", to, flow.days(from).toArray(Integer[]::new));
    flow.alsoReads = null;
    return answer;
  }

  @Test
  void aLateStepDoesNotTakeAnotherDayFromASharedPath() {
    flow.run("stage/1", null, "staged", 1);
    flow.run("stage/2", null, "staged", 2);

    assertThat(add("add/1", "staged", "total")).contains("from 'staged'", "--lookup");
    assertThat(flow.days("total")).containsExactly(0);
  }

  @Test
  void norByWayOfOtherSteps() {
    flow.run("stage/1", null, "staged", 1);
    flow.run("stage/2", null, "staged", 2);
    flow.run("clean/1", "staged", "clean/1");
    add("add/1", "clean/1", "next/1");

    assertThat(flow.run("copy/1", "next/1", "total")).contains("from 'staged'");
    assertThat(flow.days("total")).containsExactly(0);
  }

  @Test
  void daysWithPathsOfTheirOwnAreAddedInAnyOrder() {
    flow.run("stage/1", null, "staged/1", 1);
    flow.run("stage/2", null, "staged/2", 2);

    add("add/2", "staged/2", "total");
    add("add/1", "staged/1", "total");

    assertThat(flow.days("total")).containsExactly(0, 2, 1);
  }

  @Test
  void aLookupMayBeRefreshedOnceItIsDeclared() {
    flow.run("prices/1", null, "prices");
    flow.run("prices/2", null, "prices");
    flow.lookups = List.of("prices");

    assertThat(add("add/1", "prices", "total")).isEqualTo(Workflow.DONE);
  }

  @Test
  void aJobThatDoesNotAddToItsPathReadsWhateverIsThere() {
    flow.run("prices/1", null, "prices", 1);
    flow.run("prices/2", null, "prices", 2);

    assertThat(flow.run("rebuild", "prices", "total")).isEqualTo(Workflow.DONE);
  }
}
