package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.ALL_OR_NOTHING;
import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;
import static dev.mayfly.chaos.check.Story.span;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.load.Uploader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An output is published from 10 to 20, and removed from 30 to 40. */
class OwnerCheckTest {
  private final Story story = new Story();

  OwnerCheckTest() {
    add(new Event.Changing(10, List.of("a"), false));
    add(new Event.Changed(20, "o/manifest-0000000001-x.json"));
    add(new Event.Changing(30, List.of(), false), new Event.Changed(40, null));
  }

  private void add(Event... events) {
    story.events.addAll(List.of(events));
  }

  private void assertBreaks(Promise promise, String message) {
    assertThat(story.check().findings().violations(promise)).anyMatch(v -> v.contains(message));
  }

  @Test
  void aReadThatOverlapsAChangeMaySeeEitherSide() {
    for (long sent : List.of(15L, 35L)) {
      add(new Event.Found(span(sent), List.of()), new Event.Found(span(sent), List.of("a")));
    }
    add(new Event.Queried(span(1), Uploader.files("7")));
    story.assertKeepsEveryPromise();
  }

  @Test
  void aRemovedOutputStaysRemoved() {
    add(new Event.Found(span(45), List.of("a")));
    assertBreaks(ALL_OR_NOTHING, "found [a]");
  }

  @Test
  void aPublishedOutputIsFound() {
    add(new Event.Found(span(25), List.of()));
    assertBreaks(ALL_OR_NOTHING, "found []");
  }

  @Test
  void noVersionRepeatsAfterARemoval() {
    add(new Event.Changing(50, List.of("b"), false));
    add(new Event.Changed(60, "o/manifest-0000000001-y.json"));
    assertBreaks(ALL_OR_NOTHING, "does not take a version above");
  }

  @Test
  void aChangeMustBeConfirmedInTheEnd() {
    add(new Event.Changing(50, List.of("b"), false));
    assertBreaks(DURABLE_JOBS, "never confirmed");
  }

  @Test
  void aStrangerIsRefused() {
    add(new Event.Trespassed("remove", "o"));
    assertBreaks(ALL_OR_NOTHING, "a stranger");
  }

  @Test
  void aRetryFindsItsAppend() {
    add(new Event.Retried("x", "y"));
    assertBreaks(DURABLE_JOBS, "its retry got y");
  }

  @Test
  void aQuerySeesAWholePut() {
    add(new Event.Queried(span(1), Map.of(Uploader.SAME, "7", "7-0.csv", "7")));
    assertBreaks(ALL_OR_NOTHING, "part of a put");
  }
}
