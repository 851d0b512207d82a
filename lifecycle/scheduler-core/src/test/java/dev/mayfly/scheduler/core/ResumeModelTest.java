package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * Random submits, retries and resumes of two queries, under two keys and at two paths. Whatever a
 * resume is told of runs its own query, and it publishes only over what its failed job found.
 */
class ResumeModelTest {
  private enum Seen {
    RESUME_PUBLISHED,
    OVERTAKEN_AT_ITS_PATH,
    OVERTAKEN_UNDER_ITS_KEY,
    RIVAL_JOINED,
    HEIR_FOLLOWED,
    HEIR_OF_ANOTHER_QUERY
  }

  private record Ask(String query, String key, String path, OnChange onChange) {}

  /** A job, with the version that its path had when its user last sent the request anew. */
  private record Run(Ask ask, long found, String resumes, boolean goesOn) {}

  @Test
  void aResumeEndsInItsOwnRowsOrInARefusal() {
    Set<Seen> seen = EnumSet.noneOf(Seen.class);
    for (int seed = 0; seed < 150; seed++) {
      assertThatCode(new Night(seed, seen)::run).as("seed " + seed).doesNotThrowAnyException();
    }
    assertThat(seen).containsExactly(Seen.values());
  }

  private static final class Night {
    private final TableRig tables = new TableRig();
    private final Rig rig = tables.rig;
    private final Random random;
    private final Set<Seen> seen;
    private final Map<String, Run> runs = new HashMap<>();
    private final Map<String, Long> versions = new HashMap<>(Map.of("p", 0L, "q", 0L));
    private final Set<String> succeededKeys = new HashSet<>();
    private final Set<String> resumed = new HashSet<>();
    private final List<String> open = new ArrayList<>();
    private final List<String> failed = new ArrayList<>();

    Night(int seed, Set<Seen> seen) {
      random = new Random(seed);
      this.seen = seen;
    }

    void run() {
      for (int step = 0; step < 60; step++) {
        int draw = random.nextInt(20);
        if (draw == 0) {
          rig.failOver();
        } else if (draw < 10 && !open.isEmpty()) {
          advance(any(open));
        } else if (draw < 15 && !failed.isEmpty()) {
          resume(any(failed));
        } else {
          submit();
        }
        open.removeIf(job -> rig.status(job).state().ended());
      }
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private void submit() {
      var ask =
          new Ask(
              any(List.of("a", "b")),
              any(List.of("k", "l")),
              any(List.of("p", "q")),
              any(List.of(OnChange.values())));
      String kept =
          rig.core.state().statusOf("ana", ask.key(), job -> rig.status(job.id())).resumable();
      boolean inherits = kept != null && runs.get(kept).ask().path().equals(ask.path());
      var _ = reserve(new Run(ask, versions.get(ask.path()), inherits ? kept : null, false));
    }

    private void resume(String job) {
      Run old = runs.get(job);
      JobStatus.Resume line = rig.status(job).resume();
      if (line.by() != null) {
        assertThat(line.bySameRequest())
            .isEqualTo(runs.get(line.by()).ask().query().equals(old.ask().query()));
        seen.add(line.bySameRequest() ? Seen.HEIR_FOLLOWED : Seen.HEIR_OF_ANOTHER_QUERY);
        return;
      }
      boolean isOvertaken = versions.get(old.ask().path()) > old.found();
      List<String> before = List.copyOf(open);
      if (reserve(new Run(old.ask(), old.found(), job, true)) instanceof Effect.Answer answer) {
        Ask told = runs.get(answer.status().id()).ask();
        assertThat(told.query() + told.path()).isEqualTo(old.ask().query() + old.ask().path());
        if (before.contains(answer.status().id())) {
          seen.add(Seen.RIVAL_JOINED);
        }
      } else if (before.isEmpty()) {
        assertThat(isOvertaken || succeededKeys.contains(old.ask().key()))
            .as("a refusal has a cause")
            .isTrue();
        seen.add(isOvertaken ? Seen.OVERTAKEN_AT_ITS_PATH : Seen.OVERTAKEN_UNDER_ITS_KEY);
      }
    }

    private Effect reserve(Run run) {
      Ask ask = run.ask();
      show(ask.path());
      Effect answer =
          rig.reserve(
              ANA,
              ReserveRequest.of(
                      ask.key(), ask.query() + ask.path(), rig.now.toEpochMilli(), ask.path())
                  .replace(true)
                  .retry(true)
                  .onChange(ask.onChange())
                  .tryId("try" + rig.nextNumber())
                  .inputHash("input" + random.nextInt(2))
                  .resumes(run.resumes())
                  .goesOn(run.goesOn())
                  .build());
      if (answer instanceof Effect.Answer given
          && runs.putIfAbsent(given.status().id(), run) == null) {
        open.add(given.status().id());
      }
      return answer;
    }

    private void show(String path) {
      rig.published =
          PublishedVersion.newBuilder().setVersion(versions.get(path)).setOwner("ana").build();
    }

    /** Starts a reserved job, and has it succeed or fail. */
    private void advance(String job) {
      Run run = runs.get(job);
      String path = run.ask().path();
      rig.plan(
          ANA,
          job,
          JobSpec.newBuilder().setResume(ResumeSpec.newBuilder().setKeepMs(3_600_000)),
          stage(1));
      assertThat(run.resumes() == null || resumed.add(run.resumes())).as("one heir").isTrue();
      ScriptedWorker worker = tables.workerOf(job);
      if (random.nextInt(3) > 0) {
        worker.commit(Commit.Kind.PERIODIC, worker.position + 1);
        worker.fail(Failure.Cause.BAD_INPUT, "");
        failed.add(job);
        return;
      }
      show(path);
      worker.finish();
      assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(versions.get(path)).as("the version that it replaced").isEqualTo(run.found());
      versions.merge(path, 1L, Long::sum);
      succeededKeys.add(run.ask().key());
      if (run.goesOn()) {
        seen.add(Seen.RESUME_PUBLISHED);
      }
    }
  }
}
