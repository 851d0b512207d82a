package dev.mayfly.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.jobs.LedgerJob;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Gives a ledger too little time, adds a file to its input once it has failed, and retries it under
 * its key with more time. Some deadlines are raised while their job runs.
 */
record Resumer(MayflyClient client, Load.Shared shared, RandomGenerator random)
    implements Crew.Round {
  private static final Duration PAUSE = Duration.ofMillis(400);
  private static final int LONG_TASK_ROWS = 4000;
  private static final int HURRIED_TRIES = 2;
  private static final JobLimits AMPLE = new JobLimits(Duration.ofHours(1).toMillis(), null, null);

  @Override
  public void run() throws IOException, InterruptedException {
    String key = "resumed-" + shared.run() + "-" + random.nextInt(Integer.MAX_VALUE);
    String prefix = shared.prefix() + "in/" + key + "/";
    Work work = new Work(Work.Kind.LEDGER, random.nextLong(), List.of(LONG_TASK_ROWS, 200, 100));
    Costs costs = random.nextBoolean() ? Costs.CLOUD : Costs.AS_IF_LARGE;
    Submission.Planning planning =
        catalog -> Planner.plan(new LedgerJob().define(List.of(prefix)), catalog, costs);
    Submission ledger =
        new Submission(
                key, Installation.find().jar("chaos"), planning, List.of(key), key, false, key)
            .retrying(true)
            .repeatable(true);

    store(prefix, LedgerJob.inputs(work));
    JobStatus job = runInAHurry(ledger);
    if (isLate(job)) {
      // No file is replaced, since a write that storage delivers late could put it back.
      work = new Work(work.kind(), work.seed(), List.of(LONG_TASK_ROWS, 200, 100, 50));
      Map<String, String> added = new HashMap<>(LedgerJob.inputs(work));
      added.keySet().retainAll(Set.of("events/3.csv"));
      store(prefix, added);
    }
    for (int tries = 1; isLate(job); tries++) {
      job = tries < HURRIED_TRIES ? runInAHurry(ledger) : await(submit(ledger.limitedTo(AMPLE)));
    }
    String manifest = job.manifest();
    if (manifest == null) {
      throw new IllegalStateException(
          "job " + job.id() + " is " + job.state() + ": " + job.failure());
    }
    Event read = untilKnown(() -> shared.reader().read(manifest));
    JobStatus.Resume resume = job.resume();
    shared
        .history()
        .add(
            read instanceof Event.Read whole
                ? new Event.Resumed(
                    job.id(),
                    work,
                    resume == null ? 0 : resume.inheritedTasks(),
                    whole.rows(),
                    whole.badRecords())
                : read);
  }

  private void store(String prefix, Map<String, String> files) throws IOException {
    for (Map.Entry<String, String> file : files.entrySet()) {
      client.store().put(prefix + file.getKey(), file.getValue().getBytes(UTF_8));
    }
  }

  private static boolean isLate(JobStatus job) {
    JobStatus.Failure failure = job.failure();
    return failure != null && "EXCEEDED_TIME_LIMIT".equals(failure.errorName());
  }

  private JobStatus runInAHurry(Submission ledger) throws IOException, InterruptedException {
    long deadlineMs = random.nextLong(LONG_TASK_ROWS / 2, 2 * LONG_TASK_ROWS);
    String id = submit(ledger.limitedTo(new JobLimits(deadlineMs, null, null)));
    if (random.nextInt(5) == 0) {
      try {
        var _ = untilKnown(() -> client.api().raiseLimits(id, AMPLE));
      } catch (RefusedException ended) {
        return await(id);
      }
      shared.history().add(new Event.Raised(id, isLate(await(id))));
    }
    return await(id);
  }

  private String submit(Submission submission) throws IOException, InterruptedException {
    return untilKnown(() -> client.submit(submission)).id();
  }

  private JobStatus await(String id) throws IOException, InterruptedException {
    return untilKnown(() -> client.await(id));
  }

  private static <T> T untilKnown(Parallel.Call<T> call) throws IOException, InterruptedException {
    while (true) {
      try {
        return call.run();
      } catch (IOException e) {
        if (e instanceof RefusedException refused && refused.refusal().retryAfterSeconds() == 0) {
          throw e;
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
