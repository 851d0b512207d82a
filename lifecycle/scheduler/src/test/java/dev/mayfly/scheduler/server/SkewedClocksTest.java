package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job passes to a leader whose machine is ahead by more than the job's deadline. */
class SkewedClocksTest {
  private static final Duration AHEAD = Duration.ofDays(1);

  @TempDir Path dir;
  private Rig rig;
  private int first;
  private List<Integer> others;
  private String job;
  private ScriptedWorker worker;

  @BeforeEach
  void startAJob() throws Exception {
    // So patient that a busy machine causes no election.
    rig = Rig.started(dir, 3, "--election-timeout=5s");
    first = rig.leader();
    others = List.of((first + 1) % 3, (first + 2) % 3);
    job = rig.api(first).submit("out", 1);
    worker = rig.welcomedWorker(first);
    worker.awaitGrant();
    others.forEach(member -> rig.clockErrors.put(member, AHEAD));
    for (int member : others) {
      Rig.eventually("an offset", () -> Files.exists(dir.resolve("s" + member, "clock-offset")));
    }
  }

  @AfterEach
  void stop() throws Exception {
    rig.close();
  }

  @Test
  void aFollowerTakesOverAtTheLeadersTime() throws Exception {
    rig.stop(first);

    finishTheJob();
  }

  /**
   * The first has the best log and a new error, and the others know the time only from their disks.
   */
  @Test
  void soDoesAMemberThatLeadsBeforeItHasFollowed() throws Exception {
    others.forEach(rig::stop);
    rig.stop(first);
    rig.clockErrors.put(first, AHEAD.multipliedBy(2));
    for (int member : others) {
      rig.start(member);
    }
    rig.start(first);

    finishTheJob();
  }

  @Test
  void oneWrongClockIsOutvotedAlthoughItsMemberStartsFirst() throws Exception {
    others.forEach(rig::stop);
    rig.stop(first);
    rig.clockErrors.put(first, AHEAD.multipliedBy(2));
    rig.start(first);
    for (int member : others) {
      rig.start(member);
    }

    finishTheJob();
  }

  @Test
  void theNextLeaderKnowsUpToWhenThePastWasRead() throws Exception {
    long pastMs = System.currentTimeMillis();
    var read = rig.api(first).send("POST", "/v1/catalog/read", CatalogRequest.SCHEMAS.asOf(pastMs));
    assertThat(read.statusCode()).isEqualTo(200);

    rig.stop(first);

    assertThat(rig.driver(rig.leader()).query(core -> core.state().pastMs()).join())
        .isEqualTo(pastMs);
  }

  @Test
  void aLeaderWhoseMachineIsOutvotedAnswersForNoTimeThatIsYetToCome() throws Exception {
    others.forEach(rig.clockErrors::remove);
    finishOn(first);
    rig.clockErrors.put(first, AHEAD);
    long pastMs = System.currentTimeMillis() + AHEAD.toMillis() / 2;

    Rig.eventually("a refusal", () -> statusAsOf(pastMs) == 400);

    assertThat(statusAsOf(System.currentTimeMillis())).isEqualTo(200);
  }

  private int statusAsOf(long pastMs) throws Exception {
    return rig.api(first)
        .send("POST", "/v1/catalog/read", CatalogRequest.SCHEMAS.asOf(pastMs))
        .statusCode();
  }

  private void finishOn(int leader) throws Exception {
    worker.finish(rig.store, "n\n7\n".getBytes(UTF_8));
    assertThat(rig.api(leader).awaitEnd(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  private void finishTheJob() throws Exception {
    int leader = rig.leader();
    assertThat(worker.greet(rig.dial(leader)).hasWelcome()).isTrue();
    worker.finish(rig.store, "n\n7\n".getBytes(UTF_8));

    JobStatus ended = rig.api(leader).awaitEnd(job);
    assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(ended.cost().workerSeconds()).isStrictlyBetween(0.0, 3600.0);
  }
}
