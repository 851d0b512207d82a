package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.testports.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Days that replace shared outputs, against a model that knows only their rows. A task runs if its
 * rows would differ from its last run's, and otherwise never replaces a later task's. The one
 * refusal is that of such a task which has left the history.
 */
class RepeatedDaysTest {
  private static final int STEPS = 80;

  /** These take a correction back across a copy, and the unchanged task then runs. */
  private static final Set<Integer> TAKEN_BACK =
      Set.of(87, 101, 111, 116, 126, 128, 143, 156, 221, 228, 282);

  private final Workflow flow = new Workflow();
  private final Rig rig = flow.rig;
  private final List<String> story = new ArrayList<>();
  private final List<byte[]> logs = new ArrayList<>(List.of(rig.core.snapshot()));

  /** The one number in each day's file, and in the lookup of day zero. */
  private final int[] files = {0, 1, 2, 3};

  private final Map<String, List<Integer>> lastRows = new HashMap<>();
  private final Map<String, String> lastJobs = new HashMap<>();
  private final List<String> byFirstRun = new ArrayList<>();
  private final Map<String, String> holders = new HashMap<>();
  private int numbers = 10;

  static IntStream seeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noTaskIsWrongOrRefusedWithoutCause(int seed) {
    if (TAKEN_BACK.contains(seed)) {
      KnownBug.shows(
          "correction-taken-back-across-a-copy-reruns-a-day", "left the history", () -> play(seed));
    } else {
      play(seed);
    }
  }

  private void play(int seed) {
    Random random = new Random(seed);
    for (int step = 0; step < STEPS; step++) {
      int day = 1 + random.nextInt(3);
      switch (random.nextInt(20)) {
        case 0 -> correct(random.nextInt(files.length));
        case 1 -> copyBucket();
        case 2 -> loseLog(logs.get(random.nextInt(logs.size())));
        case 3 -> logs.add(rig.core.snapshot());
        case 4, 5 -> passDays(1 + random.nextInt(8));
        case 6 -> cleanUp("clean/" + day);
        case 7 -> replaceByHand(random.nextBoolean() ? "latest" : "report");
        case 8, 9 -> fromFiles("direct/" + day, day, "direct");
        case 10 -> fromOutput("report", "latest", "report");
        case 11, 12 -> fromFiles("clean/" + day, day, "clean/" + day);
        case 13, 14 -> fromOutput("latest/" + day, "clean/" + day, "latest");
        default -> {
          fromFiles("clean/" + day, day, "clean/" + day);
          fromOutput("latest/" + day, "clean/" + day, "latest");
        }
      }
    }
  }

  private void correct(int day) {
    story.add("correct " + day);
    // A correction may be taken back.
    files[day] = files[day] == day ? numbers++ : day;
  }

  private void copyBucket() {
    story.add("copy");
    flow.copies++;
    rig.markers.add(new MarkerKey(1_000_000L * numbers++, "ours", 1).toString());
    rig.restartFrom(rig.core.snapshot());
    flow.acceptLoss();
  }

  private void loseLog(byte[] backup) {
    story.add("log " + logs.indexOf(backup));
    flow.restoreLog(backup);
  }

  private void passDays(int days) {
    story.add(days + " days");
    rig.now = rig.now.plusSeconds(days * 86_400L);
    rig.passSeconds(2);
  }

  private void cleanUp(String path) {
    if (holders.remove(path) != null) {
      story.add("rm " + path);
      flow.remove(path);
    }
  }

  private void replaceByHand(String path) {
    String key = "by hand " + numbers;
    story.add(key + " " + path);
    flow.retry = false;
    assertThat(flow.run(key, null, path, numbers++)).as("%s", story).isEqualTo(DONE);
    flow.retry = true;
    byFirstRun.add(key);
    holders.put(path, key);
  }

  private void fromFiles(String key, int day, String to) {
    List<Integer> rows = List.of(files[day], files[0]);
    check(key, rows.toString(), List.of(), to, rows);
  }

  private void fromOutput(String key, String from, String to) {
    if (holders.containsKey(from)) {
      check(key, "no files", List.of(from), to, flow.days(from));
    }
  }

  private void check(String key, String input, List<String> reads, String to, List<Integer> rows) {
    story.add(key);
    List<Integer> before = flow.days(to);
    String holder = holders.getOrDefault(to, key);
    boolean remembered = rig.core.job(lastJobs.getOrDefault(key, "")).isPresent();
    int published = rig.manifests.size();

    String answer = flow.task(key, input, reads, to, rows);

    if (!rows.equals(lastRows.get(key)) || holder.equals(key)) {
      assertThat(answer).as("%s", story).isEqualTo(DONE);
      assertThat(flow.days(to)).as("%s", story).isEqualTo(rows);
    } else if (byFirstRun.indexOf(holder) > byFirstRun.indexOf(key)) {
      assertThat(answer).as("%s", story).contains(remembered ? DONE : "left the history");
      assertThat(flow.days(to)).as("%s", story).isEqualTo(before);
    } else {
      assertThat(answer).as("%s", story).isEqualTo(DONE);
    }
    if (rig.manifests.size() > published) {
      lastRows.put(key, rows);
      lastJobs.put(key, rig.manifests.getLast().job());
      holders.put(to, key);
      if (!byFirstRun.contains(key)) {
        byFirstRun.add(key);
      }
    }
  }
}
