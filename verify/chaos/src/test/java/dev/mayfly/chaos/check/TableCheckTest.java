package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.load.TableLoad.COUNTER;
import static dev.mayfly.chaos.load.TableLoad.LEDGER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.History;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TableCheckTest {
  private static final List<Event> SOUND =
      List.of(
          new Event.Wrote(new Event.Span(0, 10), LEDGER, 1, "a", false),
          new Event.Wrote(new Event.Span(0, 50), LEDGER, 2, "b", false),
          new Event.Wrote(new Event.Span(0, 50), LEDGER, 3, "c", false),
          new Event.Wrote(new Event.Span(0, 10), COUNTER, 4, "d", false),
          new Event.Wrote(new Event.Span(0, 12), COUNTER, 4, "d", true),
          read(20, LEDGER, 1L, 2L),
          read(20, COUNTER, 1L));

  @Test
  void aSoundHistoryPasses() {
    assertThat(brokenBy(read(60, LEDGER, 3L, 1L, 2L))).isEmpty();
  }

  @Test
  void eachWayToGoWrongIsNoticed() {
    assertThat(
            List.of(
                read(60, LEDGER, 1L, 2L),
                read(30, LEDGER, 1L, 2L, 2L),
                read(30, LEDGER, 1L, 2L, 9L),
                read(20, LEDGER, 1L, 3L),
                read(30, LEDGER, 1L),
                read(30, COUNTER, 0L),
                read(30, COUNTER, 2L),
                new Event.Wrote(new Event.Span(0, 10), LEDGER, 1, "e", true),
                new Event.StatementFailed("SELECT", "a file is missing")))
        .allSatisfy(event -> assertThat(brokenBy(event)).isNotEmpty());
  }

  private static Event read(long at, String table, Long... numbers) {
    return new Event.Selected(new Event.Span(at, at + 1), table, List.of(numbers));
  }

  private static List<String> brokenBy(Event event) {
    Findings findings = new Findings();
    new TableCheck(
            new History(Stream.concat(SOUND.stream(), Stream.of(event)).toList()),
            List.of(),
            findings)
        .run();
    return Arrays.stream(Promise.values())
        .flatMap(promise -> findings.violations(promise).stream())
        .toList();
  }
}
