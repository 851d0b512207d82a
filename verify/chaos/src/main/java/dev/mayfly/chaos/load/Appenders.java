package dev.mayfly.chaos.load;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.chaos.jobs.AppendJob;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.client.submit.Submission.Planning;
import dev.mayfly.cluster.Installation;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Clients of one analyst that all append to one output, and prune it, at the same time.
 * Thread-safe.
 */
final class Appenders {
  /** Long enough for another client's whole job to fit between a plan and its reservation. */
  private static final int SLOWEST_PLANNING_MS = 2500;

  private static final Duration PAUSE = Duration.ofMillis(200);

  private final MayflyClient client;
  private final Recorder history;
  private final String path;
  private final Set<String> published = ConcurrentHashMap.newKeySet();

  Appenders(MayflyClient client, String path, Recorder history) {
    this.client = client;
    this.history = history;
    this.path = path;
  }

  /** Tries to append one entry, until it knows whether it did. */
  void append(RandomGenerator random) throws IOException, InterruptedException {
    String entry = UUID.randomUUID().toString();
    AtomicInteger plans = new AtomicInteger();
    Planning planning =
        catalog -> {
          boolean first = plans.getAndIncrement() == 0;
          TaskGraph graph = AppendJob.plan(catalog, path, entry);
          pause(Duration.ofMillis(first ? random.nextInt(SLOWEST_PLANNING_MS) : 0));
          return graph;
        };
    Path jar = Installation.find().jar("chaos");
    Submission submission =
        new Submission("append", jar, planning, List.of(entry), path, true, entry)
            .retrying(random.nextBoolean());
    boolean cancels = submission.retry() && random.nextInt(3) == 0;
    boolean cancelled = false;
    while (true) {
      try {
        plans.set(0);
        String id = client.submit(submission).id();
        if (cancels && !cancelled) {
          cancelled = true;
          cancel(id);
        }
        JobStatus job = client.await(id);
        if (cancelled && job.state() == JobState.CANCELLED) {
          history.add(new Event.Counted("retries after a cancel", 1));
          continue;
        }
        if (job.state() != JobState.SUCCEEDED) {
          throw new IllegalStateException(
              "append " + job.id() + " is " + job.state() + ": " + job.failure());
        }
        published.add(job.id());
        history.add(new Event.Appended(entry, plans.get()));
        if (submission.retry()) {
          retry(submission, id);
        }
        return;
      } catch (RefusedException | BadInputException e) {
        // Another client holds the path, or kept overtaking this one.
        history.add(new Event.Counted("appends refused", 1));
        return;
      } catch (IOException unknown) {
        Thread.sleep(PAUSE);
      }
    }
  }

  private void cancel(String job) throws IOException {
    try {
      client.api().cancel(job);
    } catch (RefusedException sealed) {
      history.add(new Event.Counted("cancels too late", 1));
    }
  }

  /** A workflow that never heard of an append's success tries it again. */
  private void retry(Submission submission, String first) {
    try {
      history.add(new Event.Retried(first, client.submit(submission).id()));
    } catch (RefusedException e) {
      history.add(new Event.Retried(first, "a refusal: " + e.getMessage()));
    } catch (IOException | BadInputException e) {
      history.add(new Event.Counted("retries cut short", 1));
    }
  }

  /** Prunes once. One that an outage cuts short is left for the next. */
  void prune(RandomGenerator random) throws InterruptedException {
    Thread.sleep(PAUSE.multipliedBy(random.nextInt(1, 10)));
    try {
      history.add(
          new Event.Counted("versions pruned", client.prune(path, random.nextInt(1, 4)).size()));
    } catch (IOException e) {
      history.add(new Event.Counted("prunes refused or cut short", 1));
    }
  }

  /** Once all have stopped, prunes to one version, and records that and what else is left. */
  void settle(Reader reader) throws IOException {
    if (!published.isEmpty()) {
      client.prune(path, 1);
      String newest = Downloads.newest(client.store(), path).job();
      published.remove(newest);
      List<String> left = new ArrayList<>(reader.unpruned(path, published, client.api()));
      reader.keysUnder(path + "/").stream().filter(key -> !key.contains(newest)).forEach(left::add);
      history.add(new Event.Undeleted(left));
    }
    history.add(new Event.Entries(AppendJob.entries(client.catalog(), path)));
  }

  private static void pause(Duration duration) throws IOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    }
  }
}
