package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.api.RowsTaken.SOME_ROWS;
import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.RowsTaken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Appends of up to three steps, of any shape, beside a lookup that is refreshed at any time. */
class AppendShapesTest {
  private static final int SEEDS = 300;
  private static final int DAYS = 6;

  @Test
  void noStepIsRefusedWhileEachDayEndsBeforeTheNextBegins() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Append append = new Append(seed);
      for (int day = 1; day <= DAYS; day++) {
        for (int step = 0; step < append.steps; step++) {
          assertThat(append.run(day, step)).as("seed %d", seed).isEqualTo(DONE);
          if (append.random.nextInt(3) == 0) {
            assertThat(append.refresh()).as("seed %d", seed).isEqualTo(DONE);
          }
        }
      }
    }
  }

  @Test
  void inAnyOrderNoStepDropsADay() {
    int refusals = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Append append = new Append(seed);
      // Until an append has gone round once, nothing shows that a path only stages rows.
      for (int step = 0; step < append.steps; step++) {
        append.run(-1, step);
      }
      int[] next = new int[DAYS];
      for (int turn = 0; turn < 40; turn++) {
        List<Integer> before = append.flow.days("total");
        int day = append.random.nextInt(DAYS);
        switch (append.random.nextInt(8)) {
          case 0 -> append.refresh();
          case 1 -> append.direct(100 + turn);
          default -> {
            boolean done = append.run(1 + day, next[day]).equals(DONE);
            next[day] = done ? (next[day] + 1) % append.steps : 0;
            refusals += done ? 0 : 1;
          }
        }
        assertThat(append.flow.days("total")).as("seed %d", seed).containsAll(before);
      }
    }
    assertThat(refusals).isPositive();
  }

  private static final class Append {
    final Workflow flow = new Workflow();
    final Random random;
    final int steps;
    private final boolean shared;
    private final int looksUp;
    private final int checks;
    private final List<RowsTaken> passed;
    private final RowsTaken ofTheLookup;
    private final RowsTaken ofTheTotal;

    Append(int seed) {
      random = new Random(seed);
      steps = 1 + random.nextInt(3);
      shared = random.nextInt(3) == 0;
      looksUp = random.nextInt(steps);
      checks = random.nextInt(steps);
      passed = IntStream.range(0, steps).mapToObj(_ -> rows(1, 5)).toList();
      ofTheLookup = rows(0, 2);
      ofTheTotal = rows(0, 5);
      flow.run("start", null, "total", 0);
      flow.run("seed", null, "lookup");
    }

    private RowsTaken rows(int from, int to) {
      return RowsTaken.values()[random.nextInt(from, to)];
    }

    /**
     * A step passes on the days of the one before, and those of the total if it takes every row.
     */
    String run(int day, int step) {
      String from = outputOf(day, step - 1);
      Map<String, RowsTaken> reads = new HashMap<>(Map.of(from, passed.get(step)));
      List<Integer> days = new ArrayList<>(flow.days(from));
      if (step == 0) {
        days.add(day);
      } else if (step == checks) {
        reads.put("total", ofTheTotal);
        days.addAll(ofTheTotal.compareTo(SOME_ROWS) > 0 ? flow.days("total") : List.of());
      }
      if (step == looksUp) {
        reads.put("lookup", ofTheLookup);
      }
      return flow.plan(
          step + "/" + day, reads, outputOf(day, step), days.stream().distinct().toList());
    }

    private String outputOf(int day, int step) {
      return step < 0 || step == steps - 1 ? "total" : "step" + step + (shared ? "" : "/" + day);
    }

    String refresh() {
      return flow.plan("refresh/" + flow.rig.nextNumber(), Map.of("total", SOME_ROWS), "lookup");
    }

    void direct(int day) {
      flow.run("direct/" + day, "total", "total", day);
    }
  }
}
