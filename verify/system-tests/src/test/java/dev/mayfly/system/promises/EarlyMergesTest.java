package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.fixture.WorkerProxy;
import dev.mayfly.system.jobs.Gates;
import dev.mayfly.system.jobs.RemaindersJob;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine's own merges of a grouping scan, which has more segments than a grant can list. */
class EarlyMergesTest {
  private static final int FILES = 300;
  private static final long IDS = (long) FILES * RemaindersJob.DIVISOR;
  private static final int MERGING_STAGE = 1;

  @TempDir static Path folder;
  @AutoClose static TestCluster cluster;
  @AutoClose static WorkerProxy control;

  private final Gates gates = Gates.in(folder);

  EarlyMergesTest() throws IOException {}

  @BeforeAll
  static void start() throws IOException {
    control = new WorkerProxy();
    cluster = control.startCluster(folder, _ -> {});
    Parallel.map(
        LongStream.range(0, FILES).boxed().toList(),
        Parallel.TRANSFERS,
        file -> cluster.store().put("ids/" + file + ".csv", ids(file).getBytes(UTF_8)));
  }

  private static String ids(long file) {
    return LongStream.range(file * RemaindersJob.DIVISOR, (file + 1) * RemaindersJob.DIVISOR)
        .mapToObj(Long::toString)
        .collect(joining("\n"));
  }

  @Test
  void readersGetAMergeInThePlaceOfItsInputs() throws Exception {
    RunningJob job = holdAfterAMerge();

    int merged = results(job, MERGING_STAGE).getFirst().task();
    cluster.store().delete(job.audit().done("plan_merge").get(merged).inputs());
    cluster.crashAndRestart(TestCluster.SCHEDULER);
    gates.openAll();

    assertThat(awaitExact(job).counts().rollbacks()).isZero();
  }

  @Test
  void aLostMergeGivesWayToItsInputsWithoutARescan() throws Exception {
    RunningJob job = holdAfterAMerge();

    loseAMergeThatNoOtherHasRead(job);
    gates.openAll();

    assertThat(awaitExact(job).counts().rollbacks()).isPositive();
    assertThat(results(job, 0)).extracting(Audit.Entry::task).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyWorkerDiesAsAMergeCommits(boolean commitArrives) throws Exception {
    CompletableFuture<Long> struck = new CompletableFuture<>();
    control.fromWorkers(
        (_, message) -> {
          LeaseRef lease = message.getCommit().getLease();
          if (lease.getStage() != MERGING_STAGE || !struck.complete(lease.getToken())) {
            return true;
          }
          cluster.killEveryWorker();
          return commitArrives;
        });

    RunningJob job = holdAfterAMerge();
    gates.openAll();

    assertThat(awaitExact(job).counts().lost()).isPositive();
    long token = struck.getNow(0L);
    assertThat(job.attempts())
        .filteredOn(each -> each.token() == token)
        .singleElement()
        .matches(each -> commitArrives || !"FINISHED".equals(each.ending()));
  }

  /** The leader may plan another merge at any moment, which could read the newest in time. */
  private static void loseAMergeThatNoOtherHasRead(RunningJob job) throws Exception {
    List<Audit.Entry> merged;
    JobStatus after;
    do {
      merged = results(job, MERGING_STAGE);
      cluster.store().delete(merged.getLast().segments());
      after =
          job.await(
              "merging has paused",
              each -> hasMergedAllThatItCan(each) || each.counts().rollbacks() > 0);
    } while (after.counts().rollbacks() == 0
        && after.stages().get(MERGING_STAGE).finished() > merged.size());
  }

  private RunningJob holdAfterAMerge() throws Exception {
    gates.close(0);
    Output output = new RemaindersJob().define(List.of("ids/", gates.folder()));
    RunningJob job =
        cluster.submit(
            Submission.of(
                "remainders",
                TestJar.path(),
                catalog -> Planner.plan(output, catalog, Costs.AS_IF_LARGE),
                "out/" + UUID.randomUUID()));
    job.await("a merge has finished", EarlyMergesTest::hasMergedAllThatItCan);
    return job;
  }

  private static boolean hasMergedAllThatItCan(JobStatus job) {
    JobStatus.Stage scan = job.stages().getFirst();
    JobStatus.Stage merges = job.stages().get(MERGING_STAGE);
    return scan.finished() == scan.tasks() - 1
        && merges.tasks() > 0
        && merges.finished() == merges.tasks();
  }

  private static List<Audit.Entry> results(RunningJob job, int stage) throws IOException {
    return job.audit().results().stream().filter(result -> result.stage() == stage).toList();
  }

  private static JobStatus awaitExact(RunningJob job) throws Exception {
    JobStatus status = job.await("the job succeeds", each -> each.state() == JobState.SUCCEEDED);
    long firstSum = (IDS - RemaindersJob.DIVISOR) * FILES / 2;
    RunningJob.assertSameLines(
        cluster.lines(status.output()),
        IntStream.range(0, RemaindersJob.DIVISOR)
            .mapToObj(rest -> rest + "," + FILES + "," + (firstSum + (long) rest * FILES))
            .toList());
    return status;
  }
}
