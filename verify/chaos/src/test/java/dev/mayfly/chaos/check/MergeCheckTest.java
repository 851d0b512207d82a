package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;
import static dev.mayfly.chaos.check.Promise.EXACT_OUTPUT;
import static dev.mayfly.chaos.check.Promise.FENCING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.chaos.history.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The story's first segment is merged while its task goes on. */
class MergeCheckTest {
  private static final String ORIGINAL = "j/1-a/0.routed";
  private static final String MERGED = "j/3-m/0.merged";

  private final Story story = new Story();

  MergeCheckTest() {
    Event.Planned plain = (Event.Planned) story.events.getFirst();
    var merging = new Event.Stage(List.of(), List.of());
    var stages = List.of(plain.stages().getFirst(), merging, plain.stages().getLast());
    story.events.set(0, new Event.Planned("k", Story.WORK, "out", false, stages));
    planMerge(61, ORIGINAL);
    story.lease(62, "grant", 1, 3, "m");
    story.commit(63, 1, "m", "3.1", "0.0", 0, "FINISHED").put("position", 1L << 40);
    story.at(63).putArray("segments").add(MERGED);
    story.lease(90, "grant", 2, 7, "c");
    story.commit(100, 2, "c", "7.1", "0.0", 1, "FINISHED").putArray("segments").add("j/7-c/0.csv");
    story.events.removeIf(Event.Read.class::isInstance);
    story.read(List.of("j/7-c/0.csv"), Story.ROWS);
  }

  private void planMerge(int index, String input) {
    story.record(index, "plan_merge").put("stage", 1).put("parts", 1).putArray("inputs").add(input);
  }

  private void lose(int index, String key) {
    story.events.add(new Event.Damaged(0, key));
    story.record(index, "roll_back").putArray("keys").add(key);
  }

  private void assertBreaks(Promise promise, String message) {
    assertThat(story.check().findings().violations(promise)).anyMatch(v -> v.contains(message));
  }

  @Test
  void aRightMergePasses() {
    story.assertKeepsEveryPromise();
    assertThat(story.check().findings().counts()).containsEntry("merges finished", 1L);
  }

  @Test
  void aReplacedSegmentIsNotMergedAgain() {
    planMerge(64, ORIGINAL);
    assertBreaks(EXACT_OUTPUT, "not current");
  }

  @Test
  void noMergeBeginsOnceItsStageHasFinished() {
    planMerge(81, MERGED);
    assertBreaks(EXACT_OUTPUT, "were frozen");
  }

  @Test
  void readersWaitForAnOpenMerge() {
    story.forget(63);
    assertBreaks(EXACT_OUTPUT, "are not committed");
  }

  @Test
  void aMergeThatHasUsedUpItsBudgetIsNotWaitedFor() {
    story.lease(63, "end_lease", 1, 3, "m").put("ending", "FAILED").put("charge", 1000);
    story.assertKeepsEveryPromise();
    assertThat(story.check().findings().counts()).containsEntry("merges that failed", 1L);
  }

  @Test
  void aFinishedMergeIsNotDropped() {
    story.lease(64, "drop_merge", 1, 0, "");
    assertBreaks(EXACT_OUTPUT, "is not open");
  }

  @Test
  void aLostMergeFreesItsInputsAndRunsNoMore() {
    lose(64, MERGED);
    planMerge(65, ORIGINAL);
    story.lease(66, "drop_merge", 1, 0, "").put("task", 1);
    story.assertKeepsEveryPromise();

    story.lease(67, "grant", 1, 4, "m");
    assertBreaks(DURABLE_JOBS, "runs again");
  }

  @Test
  void aMergeDoesNotOutliveItsInput() {
    lose(64, ORIGINAL);
    planMerge(65, MERGED);
    assertBreaks(EXACT_OUTPUT, "not current");
  }

  @Test
  void losingAMergeEndsItsReadersLeases() {
    lose(91, MERGED);
    assertBreaks(FENCING, "its lease was not live");
  }
}
