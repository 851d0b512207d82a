package dev.mayfly.system.updates;

import static dev.mayfly.system.updates.Run.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No {@link Shape} loses a day. One of a single chain is never refused while its days run in turn.
 */
@Execution(ExecutionMode.CONCURRENT)
class DailyUpdatesTest {
  private static final int SEEDS = Integer.getInteger("mayfly.updates.seeds", 1);
  private static final int DAYS = 3;

  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  static Stream<Shape> sound() {
    return Shape.sound();
  }

  static Stream<Shape> feeds() {
    return Shape.feeds();
  }

  static Stream<Shape> all() {
    return Stream.of(sound(), feeds(), Stream.of(Shape.yesterdaysModel())).flatMap(each -> each);
  }

  /** On the first day the chains take turns, and on the second one runs within the other. */
  @ParameterizedTest
  @MethodSource("sound")
  void noTaskIsRefusedWhileEachDayEndsBeforeTheNextBegins(Shape shape) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = randomOf(shape, seed);
      Run run = new Run(cluster, shape, "seed " + seed);
      run.onChange = OnChange.REFUSE;
      run.allowLoop = shape.chains().size() > 1;
      for (int day = 1; day <= DAYS; day++) {
        List<Integer> turns = new ArrayList<>();
        for (int chain = 0; chain < shape.chains().size(); chain++) {
          turns.addAll(Collections.nCopies(shape.chains().get(chain).size(), chain));
        }
        if (seed > 0 || day > 2) {
          Collections.shuffle(turns, random);
        } else if (day == 1) {
          Collections.swap(turns, 1, shape.chains().getFirst().size() % turns.size());
        } else {
          Collections.rotate(turns.subList(1, turns.size()), -1);
        }
        int[] next = new int[shape.chains().size()];
        for (int chain : turns) {
          run.mustPass(chain, day, next[chain]);
          // Its workflow missed the answer, and tries again.
          run.mustPass(chain, day, next[chain]++);
        }
      }
    }
  }

  /** A chain that is refused or has ended runs again from its first task. */
  @ParameterizedTest
  @MethodSource("all")
  void inAnyOrderEachDayThatEndedIsThereOnce(Shape shape) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = randomOf(shape, seed);
      Run run = new Run(cluster, shape, "seed " + seed);
      run.prepare(DAYS);
      int[][] next = new int[shape.chains().size()][1 + DAYS];
      for (int turn = 0; turn < 16; turn++) {
        int chain = random.nextInt(next.length);
        int day = 1 + random.nextInt(DAYS);
        boolean done = run.step(chain, day, next[chain][day]).equals(DONE);
        next[chain][day] = done ? (next[chain][day] + 1) % shape.chains().get(chain).size() : 0;
      }
    }
  }

  /** The order in which every lost day was first seen. */
  @ParameterizedTest
  @MethodSource("sound")
  void aDayThatIsOvertakenLosesNothingAndArrivesOnceItRunsAgain(Shape shape) throws IOException {
    Run run = overtaken(shape);
    int steps = shape.chains().getFirst().size();
    int step = 1;
    while (step < steps && run.step(0, 1, step).equals(DONE)) {
      step++;
    }
    assertThat(step).as("%s", run).isLessThan(steps);

    run.allowLoop = shape.sharesALookup();
    run.mustPass(0, 1);
    run.mustPass(0, 3);
  }

  @ParameterizedTest
  @MethodSource("feeds")
  void twoFeedsMayBeLoadedBeforeEitherIsApplied(Shape shape) throws IOException {
    Run run = new Run(cluster, shape, "in turn");
    run.mustPass(0, 1, 0);
    run.mustPass(1, 1);

    run.mustPassOnlyIfAllowed(0, 1, 1);
  }

  @Test
  void anEarlierDayDoesNotSetAValueThatALaterOneHasSet() throws IOException {
    Run run = overtaken(Shape.settingAValue());
    assertThat(run.step(0, 1, 1)).contains(Run.LOOP);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id, day, region, a, b", "id, day, 'eu' AS region, a, b + 1 AS b"})
  void aCopyThatPicksAmongCopiesOfEveryRowIsRefusedFromItsSecondDay(String columns)
      throws IOException {
    Shape shape = Shape.picked(columns, false);
    Run inTurn = new Run(cluster, shape, "in turn");
    inTurn.mustPass(0, 1);
    inTurn.mustPass(0, 2, 0);
    inTurn.mustPassOnlyIfAllowed(0, 2, 1);

    assertThat(overtaken(shape).step(0, 1, 1)).contains(Run.LOOP);
  }

  @Test
  void soIsOneThatPicksAmongPostings() throws IOException {
    Run run = new Run(cluster, Shape.twoPostings(), "in turn");
    run.mustPass(0, 1);
    run.mustPass(0, 2, 0);
    run.mustPass(0, 2, 1);
    run.mustPassOnlyIfAllowed(0, 2, 2);
  }

  @Test
  void aCopyThatPicksAmongFilteredCopiesIsRefused() throws IOException {
    Run run = overtaken(Shape.picked("id, day, region, a, b", true));

    assertThat(run.step(0, 1, 1)).contains(Run.LOOP);
  }

  @Test
  void anAppendWithARetentionMayJoinYesterdaysModel() throws IOException {
    Run run = new Run(cluster, Shape.yesterdaysModel(), "in turn");
    run.mustPass(1, 1);
    run.mustPass(0, 1);

    run.mustPass(0, 2, 0);
    run.mustPassOnlyIfAllowed(0, 2, 1);
  }

  /** Day 1 has begun, day 2 has run whole, and day 3 has begun. */
  private static Run overtaken(Shape shape) throws IOException {
    Run run = new Run(cluster, shape, "overtaken");
    run.allowLoop = shape.sharesALookup();
    run.prepare(DAYS);
    run.mustPass(0, 1, 0);
    for (int chain = 0; chain < shape.chains().size(); chain++) {
      run.mustPass(chain, 2);
    }
    run.mustPass(0, 3, 0);
    run.allowLoop = false;
    return run;
  }

  private static Random randomOf(Shape shape, int seed) {
    return new Random(31L * shape.name().hashCode() + seed);
  }
}
