package dev.mayfly.chaos.load;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.chaos.jobs.AppendJob;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The only analyst who may change one folder of outputs. It publishes, replaces and removes one
 * output there, while others read it and try to get in. A second output keeps the folder its own.
 */
final class Owner {
  private static final Duration PAUSE = Duration.ofMillis(300);

  private final MayflyClient client;
  private final Load.Shared shared;
  private final Recorder history;
  private final String folder;
  private final String path;
  private final List<String> jobs = new ArrayList<>();
  private volatile boolean founded;
  private String entry = "";
  private boolean present;

  Owner(MayflyClient client, Load.Shared shared) {
    this.client = client;
    this.shared = shared;
    history = shared.history();
    folder = shared.folder("owned");
    path = folder + "/changing";
  }

  /** Makes one change, and reads the output back. */
  void change(RandomGenerator random) throws IOException, InterruptedException {
    if (!founded) {
      publish(folder + "/lasting", UUID.randomUUID().toString());
      founded = true;
    }
    if (present && random.nextBoolean()) {
      remove();
    } else {
      // A rerun of the last key must publish again if its output was removed, and only then.
      boolean again = !entry.isEmpty() && random.nextInt(3) == 0;
      entry = again ? entry : UUID.randomUUID().toString();
      history.add(new Event.Changing(history.now(), List.of(entry), again && present));
      JobStatus job = publish(path, entry);
      history.add(new Event.Changed(history.now(), job.manifest()));
      history.add(new Event.Counted("retries after a removal", again && !present ? 1 : 0));
      jobs.add(job.id());
      present = true;
    }
    read(client);
    Thread.sleep(PAUSE);
  }

  private JobStatus publish(String output, String text) throws InterruptedException {
    while (true) {
      try {
        JobStatus job = client.await(client.submit(submission(output, text)).id());
        if (job.state() != JobState.SUCCEEDED) {
          throw new IllegalStateException(job.id() + " is " + job.state() + ": " + job.failure());
        }
        return job;
      } catch (IOException unknownOrBusy) {
        Thread.sleep(PAUSE);
      }
    }
  }

  private void remove() throws InterruptedException {
    history.add(new Event.Changing(history.now(), List.of(), false));
    while (true) {
      try {
        client.remove(path);
        history.add(new Event.Changed(history.now(), null));
        present = false;
        return;
      } catch (IOException unknownOrBusy) {
        Thread.sleep(PAUSE);
      }
    }
  }

  private static Submission submission(String output, String text) throws IOException {
    Submission.Planning planning = _ -> AppendJob.writing(List.of(text));
    return new Submission(
            "owned", Installation.find().jar("chaos"), planning, List.of(text), output, true, text)
        .retrying(true)
        .onChange(OnChange.RERUN);
  }

  private void read(MayflyClient reader) throws IOException {
    long sent = history.now();
    List<String> entries = AppendJob.entries(reader.catalog(), path);
    history.add(new Event.Found(history.since(sent), entries));
  }

  /** Reads the output as a query would, which fails if it is removed meanwhile. Thread-safe. */
  void watch(MayflyClient reader) throws InterruptedException {
    Thread.sleep(PAUSE);
    try {
      read(reader);
    } catch (IOException | BadInputException e) {
      history.add(new Event.Counted("reads of a changing output cut short", 1));
    }
  }

  /** Has another analyst try something that only the owner may do. Thread-safe. */
  void trespass(MayflyClient stranger, RandomGenerator random) throws InterruptedException {
    Thread.sleep(PAUSE.multipliedBy(3));
    String output = folder + List.of("/lasting", "/changing", "/new").get(random.nextInt(3));
    boolean removes = output.endsWith("/lasting") && random.nextBoolean();
    try {
      if (founded) {
        var _ =
            removes
                ? stranger.remove(output)
                : stranger.submit(submission(output, UUID.randomUUID().toString()));
        history.add(new Event.Trespassed(removes ? "remove" : "publish", output));
      }
    } catch (RefusedException e) {
      history.add(new Event.Counted("trespasses refused", 1));
    } catch (IOException e) {
      history.add(new Event.Counted("trespasses unanswered", 1));
    }
  }

  /** Once all have stopped, removes the output, and records what is left of its versions. */
  void settle() throws IOException {
    if (!jobs.isEmpty()) {
      history.add(new Event.Changing(history.now(), List.of(), false));
      client.remove(path);
      history.add(new Event.Changed(history.now(), null));
      read(client);
      List<String> left = new ArrayList<>(shared.reader().unpruned(path, jobs, client.api()));
      shared.reader().keysUnder(path + "/").stream()
          .filter(key -> jobs.stream().anyMatch(key::contains))
          .forEach(left::add);
      history.add(new Event.Undeleted(left));
    }
  }
}
