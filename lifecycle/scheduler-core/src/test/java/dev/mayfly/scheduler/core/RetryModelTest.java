package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.OnChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Workflows whose tasks run in any order while their inputs change and history is lost, against a
 * model that knows rows and no lineage. Each try ends in the right rows, or in a refusal that has
 * changed nothing.
 */
class RetryModelTest {
  private static final int SEEDS = Integer.getInteger("mayfly.retries.seeds", 250);
  private static final int STEPS = 90;
  private static final int DAYS = 3;

  /** Each of these has given wrong rows when a retry's meaning was inferred. */
  private enum Shape {
    /** A day's partition, which joins a lookup, and then replaces a path that all days share. */
    PARTITION,
    IN_PLACE,
    /** The total is downloaded, and read back as files. */
    THROUGH_FILES,
    /** An append in place that consults a lookup, which is made from the total. */
    WITH_A_LOOKUP,
    STAGED,
    /** A middle step checks the staged rows against the total. */
    CHECKED,
    SHARED_STAGING,
    /** The copy reads every day's staging path, and picks its own rows. */
    PICKED,
    /** The last step joins or unites the staged rows with the total. */
    MERGED
  }

  /** {@code readsFiles} says whether it reads its day's files beside these outputs. */
  private record Task(
      String key,
      List<String> reads,
      boolean readsFiles,
      String to,
      Supplier<List<Integer>> rows) {}

  /** What a key's last job on this disk was given. */
  private record Success(String query, String files) {}

  @Test
  void eachTryEndsInTheRightRowsOrInARefusalThatChangedNothing() {
    Set<String> reached = new TreeSet<>();
    for (int seed = 0; seed < SEEDS; seed++) {
      new Night(seed, reached).play();
    }

    for (Shape shape : Shape.values()) {
      assertThat(reached).contains(shape + " ran", shape + " refused", shape + " returned");
    }
    assertThat(String.join("\n", reached))
        .contains(
            "ran again",
            "input files have changed",
            "another ETag",
            "the query",
            "this try reads version",
            "it did not read",
            "has been removed since",
            "not known to be made from its result",
            "no longer knows",
            "storage has lost",
            "made from its own result",
            "another key has replaced",
            "which has been replaced by",
            "more than one key");
  }

  private static final class Night {
    private final Workflow flow = new Workflow();
    private final Random random;
    private final Set<String> reached;
    private final List<String> story = new ArrayList<>();
    private final List<Shape> shapes;

    /** A key may look new once both the log and the bucket have lost it, so a night loses one. */
    private final boolean losesDisks;

    private final int[] corrections = new int[DAYS];
    private final int[] queries = new int[DAYS];
    private final Set<String> everSucceeded = new HashSet<>();
    private final Map<String, Success> successes = new HashMap<>();
    private final Map<String, String> lastWriters = new HashMap<>();
    private Runnable restore;

    Night(int seed, Set<String> reached) {
      this.reached = reached;
      random = new Random(seed);
      losesDisks = seed % 3 == 0;
      shapes = random.ints(2, 0, Shape.values().length).mapToObj(at -> Shape.values()[at]).toList();
      story.add("seed " + seed);
      byHand("total");
      byHand("rates");
      restore = backUp();
    }

    void play() {
      for (int step = 0; step < STEPS; step++) {
        int day = random.nextInt(DAYS);
        Shape shape = shapes.get(random.nextInt(shapes.size()));
        List<Task> chain = chain(shape, day);
        int first = random.nextBoolean() ? 0 : random.nextInt(chain.size());
        if (random.nextInt(4) == 0) {
          disturb(day, chain.get(first).to());
        } else if (first == 0 || successes.containsKey(chain.get(first - 1).key())) {
          OnChange choice = OnChange.values()[Math.max(0, random.nextInt(5) - 2)];
          for (Task task : chain.subList(first, chain.size())) {
            if (!attempt(shape, day, task, choice) || random.nextInt(3) == 0) {
              break;
            }
          }
        }
      }
    }

    private void disturb(int day, String path) {
      switch (random.nextInt(14)) {
        case 0, 1 ->
            happen("late data, a correction or a clean-up of " + day, () -> corrections[day]++);
        case 2 -> happen("corrections taken back on " + day, () -> corrections[day] = 0);
        case 3 -> happen("another query for " + day, () -> queries[day] ^= 1);
        case 4 -> happen("the files get other ETags", () -> flow.copies++);
        case 5 -> byHand(random.nextBoolean() ? "rates" : "total");
        case 6 -> happen("a week passes", flow::passAWeek);
        case 7 -> happen("another member leads", flow.rig::failOver);
        case 8 -> happen("prune " + path, () -> flow.prune(path));
        case 9 -> happen("a backup", () -> restore = backUp());
        case 10, 11 -> happen("the backup is restored", restore);
        case 12 -> {
          if (!losesDisks) {
            happen("old results are dropped", () -> flow.dropResults(random.nextDouble()));
          }
        }
        default -> {
          if (flow.has(path)) {
            happen("rm " + path, () -> flow.remove(path));
          }
        }
      }
    }

    private void happen(String what, Runnable event) {
      story.add(what);
      event.run();
    }

    private Runnable backUp() {
      if (!losesDisks) {
        byte[] log = flow.rig.core.snapshot();
        return () -> flow.restoreLog(log);
      }
      Runnable disk = flow.copyDisk();
      Map<String, Success> itsSuccesses = Map.copyOf(successes);
      Map<String, String> itsWriters = Map.copyOf(lastWriters);
      return () -> {
        disk.run();
        flow.acceptLoss();
        successes.clear();
        successes.putAll(itsSuccesses);
        lastWriters.clear();
        lastWriters.putAll(itsWriters);
      };
    }

    private void byHand(String path) {
      String key = "by hand " + story.size();
      story.add(key + " at " + path);
      flow.retry = false;
      assertThat(flow.run(key, null, path, -story.size())).as("%s", this).isEqualTo(DONE);
      flow.retry = true;
      lastWriters.put(path, key);
    }

    /** The row that a day's chain adds to the total. */
    private static int rowOf(Shape shape, int day) {
      return 1 + DAYS * List.of(Shape.values()).indexOf(shape) + day;
    }

    private List<Task> chain(Shape shape, int day) {
      String name = shape + "/" + day;
      String staged = shape == Shape.SHARED_STAGING ? "staged" : name;
      List<String> total = List.of("total");
      Supplier<List<Integer>> appended = () -> plus("total", rowOf(shape, day));
      Task stage = new Task("stage " + name, total, true, staged, appended);
      return switch (shape) {
        case PARTITION ->
            List.of(
                new Task(
                    name,
                    List.of("rates"),
                    true,
                    name,
                    () -> plus("rates", day + DAYS * corrections[day])),
                copy(name, List.of(name), "latest"));
        case IN_PLACE -> List.of(new Task(name, total, true, "total", appended));
        case THROUGH_FILES -> List.of(new Task(name, List.of(), true, "total", appended));
        case WITH_A_LOOKUP ->
            List.of(
                copy(name, total, name),
                new Task(name, List.of("total", name), true, "total", appended));
        case STAGED, SHARED_STAGING -> List.of(stage, copy(name, List.of(staged), "total"));
        case CHECKED ->
            List.of(
                stage,
                copy(name, List.of(staged, "total"), "checked/" + day),
                copy(name, List.of("checked/" + day), "total"));
        case MERGED -> List.of(stage, copy(name, List.of(staged, "total"), "total"));
        case PICKED -> {
          Stream<String> others =
              IntStream.range(0, DAYS).mapToObj(other -> shape + "/" + other).filter(flow::has);
          yield List.of(
              stage,
              copy(name, Stream.concat(Stream.of(staged), others).distinct().toList(), "total"));
        }
      };
    }

    /** Takes the rows of the first of these outputs, which is the worst that its query could do. */
    private Task copy(String name, List<String> reads, String to) {
      return new Task(name + " to " + to, reads, false, to, () -> flow.days(reads.getFirst()));
    }

    private List<Integer> plus(String path, int row) {
      return Stream.concat(flow.days(path).stream(), Stream.of(row)).toList();
    }

    /** Tries a task, checks the outcome, and returns whether it succeeded. */
    private boolean attempt(Shape shape, int day, Task task, OnChange choice) {
      if (!task.reads().stream().allMatch(flow::has)) {
        return false;
      }
      String files = task.readsFiles() ? "x".repeat(corrections[day]) : "";
      Success given =
          new Success(
              "query " + queries[day],
              files + (shape == Shape.THROUGH_FILES ? flow.days("total") : ""));
      List<Integer> before = flow.days(task.to());
      List<Integer> rows = task.rows().get();
      int manifests = flow.rig.manifests.size();
      flow.nextJobFails = random.nextInt(8) == 0;
      String answer = send(task, given, choice);
      flow.nextJobFails = false;
      story.add(task.key() + " " + choice + ": " + answer);

      if (!answer.equals(DONE)) {
        assertThat(flow.rig.manifests).as("%s", this).hasSize(manifests);
        assertThat(flow.rig.core.state().activeJobs()).as("%s", this).isEmpty();
        if (!answer.equals("failed")) {
          checkRefusal(shape, task, choice, answer);
        }
      } else if (flow.rig.manifests.size() > manifests) {
        checkRun(shape, day, task, choice, before);
        successes.put(task.key(), given);
        lastWriters.put(task.to(), task.key());
        assertThat(send(task, given, OnChange.REFUSE)).as("%s", this).isEqualTo(DONE);
        assertThat(flow.rig.manifests).as("%s", this).hasSize(manifests + 1);
      } else {
        reached.add(shape + " returned");
        assertThat(successes).as("%s", this).containsKey(task.key());
        if (choice != OnChange.KEEP) {
          assertThat(successes.get(task.key())).as("%s", this).isEqualTo(given);
          if (shape == Shape.PARTITION) {
            assertThat(before).as("%s", this).isEqualTo(rows);
          } else if (task.to().equals("total")) {
            assertThat(before).as("%s", this).containsOnlyOnce(rowOf(shape, day));
          } else if (task.readsFiles()) {
            assertThat(before).as("%s", this).contains(rowOf(shape, day));
          }
        }
      }
      return answer.equals(DONE);
    }

    private String send(Task task, Success given, OnChange choice) {
      return flow.with(
          choice,
          () ->
              flow.task(
                  task.key(),
                  given.query(),
                  given.files(),
                  task.reads(),
                  task.to(),
                  task.rows().get()));
    }

    private void checkRefusal(Shape shape, Task task, OnChange choice, String answer) {
      reached.add(shape + " refused");
      reached.add(answer.replaceAll("'[^' ]*'|\\w*\\d\\w*", ""));
      assertThat(answer).as("%s", this).containsAnyOf("--on-change", "INSERT INTO");
      boolean mustBeKept = choice == OnChange.KEEP && successes.containsKey(task.key());
      boolean mustRun = shape == Shape.IN_PLACE && !everSucceeded.contains(task.key());
      assertThat(mustBeKept || mustRun).as("%s", this).isFalse();
    }

    private void checkRun(Shape shape, int day, Task task, OnChange choice, List<Integer> before) {
      reached.add(shape + " ran");
      if (!everSucceeded.add(task.key())) {
        reached.add("ran again");
        assertThat(choice).as("%s", this).isEqualTo(OnChange.RERUN);
      }
      if (successes.containsKey(task.key())) {
        assertThat(lastWriters).as("%s", this).containsEntry(task.to(), task.key());
      }
      if (task.to().equals("total")) {
        assertThat(flow.days("total"))
            .as("%s", this)
            .isEqualTo(Stream.concat(before.stream(), Stream.of(rowOf(shape, day))).toList());
        // Whoever asks for a rerun on files that hold its own rows gets them twice.
        if (shape != Shape.THROUGH_FILES || choice != OnChange.RERUN) {
          assertThat(before).as("%s", this).doesNotContain(rowOf(shape, day));
        }
      }
    }

    @Override
    public String toString() {
      return String.join("\n", story);
    }
  }
}
