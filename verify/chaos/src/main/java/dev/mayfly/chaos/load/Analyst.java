package dev.mayfly.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Event.Verb;
import dev.mayfly.chaos.jobs.ChainJob;
import dev.mayfly.chaos.jobs.LedgerJob;
import dev.mayfly.chaos.jobs.MergeJob;
import dev.mayfly.chaos.jobs.ShuffleJob;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Submits one job at a time and follows it to its end. Some keys are sent several times at once or
 * again afterwards, some jobs are cancelled, and some go to a path that is taken.
 */
final class Analyst implements Crew.Round {
  private static final Duration POLL = Duration.ofMillis(400);
  private static final int SHORT_TASK_MILLIS = 600;

  /** The other kinds run only when a scenario orders them. */
  private static final List<Work.Kind> KINDS =
      List.of(Work.Kind.SHUFFLE, Work.Kind.CHAIN, Work.Kind.LEDGER, Work.Kind.MERGE);

  private final int number;
  private final MayflyClient client;
  private final Load.Shared shared;
  private final Calls calls;
  private final SplittableRandom random;
  private final List<String> outputs = new ArrayList<>();
  private int round;

  Analyst(int number, MayflyClient client, Load.Shared shared, SplittableRandom random) {
    this.number = number;
    this.client = client;
    this.shared = shared;
    this.calls = new Calls(shared.history());
    this.random = random;
  }

  @Override
  public void run() throws IOException, InterruptedException {
    // A quarter of the analysts have only short tasks, so that commits never stop for long.
    boolean longTask = number % 4 != 3 && (round == 0 || random.nextBoolean());
    run(draw(KINDS.get((number + round) % KINDS.size()), longTask), _ -> {});
  }

  /** Runs a first job, whose first task is as long as any. A ledger is planned at run time. */
  void runLong(Work.Kind kind, Consumer<Jobs.Known> accepted)
      throws IOException, InterruptedException {
    Work work = draw(kind, true);
    run(new Work(kind, work.seed() | 1, work.rows()), accepted);
  }

  private void run(Work work, Consumer<Jobs.Known> accepted)
      throws IOException, InterruptedException {
    String key = shared.run() + "-" + number + "-" + round;
    Submission submission = prepare(key, work);
    // The first job of each analyst is left alone, so that every kind of long job runs through.
    boolean cancel = round > 0 && random.nextInt(6) == 0;
    round++;
    Optional<JobStatus> job = submit(key, submission, random.nextInt(3) == 0 ? 3 : 1);
    if (job.isEmpty()) {
      Thread.sleep(POLL);
      return;
    }
    String id = job.get().id();
    Jobs.Known known = new Jobs.Known(key, id, submission.output(), work);
    shared.jobs().add(known);
    accepted.accept(known);
    if (cancel) {
      // Around the job's length, so that some cancels race the seal.
      Thread.sleep(random.nextInt(work.rows().getFirst() + SHORT_TASK_MILLIS));
      calls.send(Verb.CANCEL, key, () -> client.api().cancel(id));
    }
    follow(key, id);
    shared.reader().look(submission.output(), false);
    if (random.nextInt(4) == 0) {
      submit(key, submission, 1);
    }
  }

  private Work draw(Work.Kind kind, boolean longTask) {
    List<Integer> rows = new ArrayList<>();
    for (int tasks = random.nextInt(2, 6); tasks > 0; tasks--) {
      rows.add(random.nextInt(SHORT_TASK_MILLIS / 6, SHORT_TASK_MILLIS));
    }
    if (longTask) {
      int longest = (int) shared.longestTask().toMillis();
      rows.set(0, round == 0 ? longest : random.nextInt(longest / 3, longest));
    }
    return new Work(kind, random.nextLong(), rows);
  }

  private Submission prepare(String key, Work work) throws IOException {
    String output = shared.folder("analyst-" + number) + "/" + round;
    boolean replace = false;
    int choice = outputs.isEmpty() ? Integer.MAX_VALUE : random.nextInt(10);
    if (choice < 4) {
      output = outputs.get(random.nextInt(outputs.size()));
      replace = choice > 0;
    } else if (choice == 4) {
      output = shared.folder("contested-" + shared.jobs().all().size() / 20);
    } else {
      outputs.add(output);
    }
    TaskGraph graph =
        switch (work.kind()) {
          case SHUFFLE -> ShuffleJob.plan(work);
          case MERGE, WIDE_MERGE, FAILING_MERGE, STALLING_MERGE -> MergeJob.plan(work);
          case CHAIN -> ChainJob.plan(work);
          case LEDGER -> planLedger(shared.prefix() + "in/" + key + "/", work);
        };
    List<Event.Stage> stages = graph.stages().stream().map(Analyst::shape).toList();
    shared.history().add(new Event.Planned(key, work, output, replace, stages));
    return Submission.of(
            work.kind() + " " + key, Installation.find().jar("chaos"), _ -> graph, output)
        .replacing(replace)
        .withKey(key);
  }

  private TaskGraph planLedger(String prefix, Work work) throws IOException {
    for (Map.Entry<String, String> file : LedgerJob.inputs(work).entrySet()) {
      client.store().put(prefix + file.getKey(), file.getValue().getBytes(UTF_8));
    }
    Costs costs = work.seed() % 2 == 0 ? Costs.CLOUD : Costs.AS_IF_LARGE;
    return Planner.plan(new LedgerJob().define(List.of(prefix)), client.catalog(), costs);
  }

  private static Event.Stage shape(TaskGraph.Stage stage) {
    return new Event.Stage(
        stage.inputs(),
        stage.tasks().stream().map(task -> new Event.Range(task.start(), task.end())).toList());
  }

  private Optional<JobStatus> submit(String key, Submission submission, int copies)
      throws IOException {
    return Parallel.map(
            Collections.nCopies(copies, submission),
            copies,
            copy -> untilKnown(Verb.SUBMIT, key, () -> client.submit(copy)))
        .stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  private void follow(String key, String id) throws IOException {
    Optional<JobStatus> job;
    do {
      job = untilKnown(Verb.STATUS, key, () -> client.api().status(id, POLL));
    } while (job.isPresent() && !job.get().state().ended());
  }

  /** The end of the run limits the tries, with an interrupt. */
  private Optional<JobStatus> untilKnown(Verb verb, String key, Calls.Request request)
      throws IOException {
    Calls.Reply reply = calls.send(verb, key, request);
    try {
      while (reply.unknown()) {
        Thread.sleep(POLL);
        reply = calls.send(verb, key, request);
      }
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    }
    return reply.job();
  }
}
