package dev.mayfly.chaos.load;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Event.Verb;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.SignedIn;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Analysts and readers at work on one cluster, which they know only by their profiles. */
public final class Load implements AutoCloseable {
  private static final int READERS = 2;
  private static final int APPENDERS = 3;
  private static final int PRUNERS = 2;
  private static final Duration READ_EVERY = Duration.ofMillis(150);
  private static final Duration ASK_EVERY = Duration.ofMillis(200);
  private static final int OPEN_QUESTIONS = 64;

  /** How long a healed cluster has to end its jobs, besides their own length. */
  private static final Duration SETTLING = Duration.ofSeconds(90);

  private final List<MayflyClient> clients = new ArrayList<>();
  private final Semaphore questions = new Semaphore(OPEN_QUESTIONS);
  private final AtomicInteger orders = new AtomicInteger();
  private final Shared shared;
  private final Crew analysts;
  private final Crew watchers;
  private final Appenders appenders;
  private final Owner owner;
  private @Nullable TableLoad tables;

  /** What the threads of one run have in common. */
  record Shared(String run, Duration longestTask, Recorder history, Jobs jobs, Reader reader) {
    String prefix() {
      return "chaos/" + run + "/";
    }

    /** At the top of the bucket, since a folder around it would belong to one analyst. */
    String folder(String name) {
      return "chaos-" + run + "-" + name;
    }
  }

  /** Starts an analyst for each profile. */
  public Load(List<Profile> profiles, Duration longestTask, long seed, Recorder history)
      throws IOException {
    for (Profile profile : profiles) {
      clients.add(
          MayflyClient.connect(
              profile,
              WaitLimits.DEFAULT,
              notice -> history.add(new Event.Waited(history.now(), notice))));
      // A client that has never had an answer takes an outage for a wrong address.
      clients.getLast().api().cluster();
    }
    String run = UUID.randomUUID().toString().substring(0, 8);
    Reader reader = new Reader(clients.getFirst().store(), history);
    shared = new Shared(run, longestTask, history, new Jobs(), reader);
    analysts = new Crew(history);
    watchers = new Crew(history);
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < clients.size(); i++) {
      analysts.repeat("analyst " + i, new Analyst(i, clients.get(i), shared, random.split()));
    }
    for (int i = 0; i < READERS; i++) {
      SplittableRandom own = random.split();
      watchers.repeat("reader " + i, () -> poll(own));
    }
    Uploader uploader = new Uploader(clients.getFirst(), "chaos-puts/" + run + "/", history);
    watchers.repeat("uploader", uploader::putAndRead);
    watchers.repeat("the uploader's reader", uploader::query);
    SplittableRandom own = random.split();
    watchers.repeat("witness", () -> askAnyMember(profiles.getFirst(), own));
    appenders = new Appenders(clients.getFirst(), shared.prefix() + "appended", history);
    for (int i = 0; i < APPENDERS; i++) {
      SplittableRandom each = random.split();
      analysts.repeat("appender " + i, () -> appenders.append(each));
    }
    for (int i = 0; i < PRUNERS; i++) {
      SplittableRandom each = random.split();
      watchers.repeat("pruner " + i, () -> appenders.prune(each));
    }
    owner = new Owner(clients.getFirst(), shared);
    startOwner(random.split(), random.split());
    analysts.repeat("resumer", new Resumer(clients.getLast(), shared, random.split()));
  }

  private void startOwner(SplittableRandom own, SplittableRandom strangers) throws IOException {
    analysts.repeat("owner", () -> owner.change(own));
    MayflyClient other = clients.get(1 % clients.size());
    watchers.repeat("the owner's reader", () -> owner.watch(other));
    SignedIn user = other.api().me();
    if (!user.admin() && !user.name().equals(clients.getFirst().api().me().name())) {
      watchers.repeat("stranger", () -> owner.trespass(other, strangers));
    }
  }

  /** Adds statements on tables to the load. */
  public void startTables(long seed) throws IOException {
    tables = new TableLoad(clients.getLast(), "chaos_" + shared.run(), shared.history());
    tables.start(analysts, new SplittableRandom(seed));
  }

  /** Also sets spending caps, and reads them back. */
  public void startCaps(SchedulerApi administrator) {
    watchers.repeat("treasurer", new Treasurer(administrator));
  }

  /** The jobs so far. */
  public Jobs jobs() {
    return shared.jobs();
  }

  /**
   * Has one more analyst submit a long job of a kind, for a fault to aim at. The job is followed
   * and checked like any other.
   */
  public Future<Jobs.Known> order(Work.Kind kind, long seed) {
    CompletableFuture<Jobs.Known> accepted = new CompletableFuture<>();
    int number = clients.size() + orders.getAndIncrement();
    Analyst analyst =
        new Analyst(
            number, clients.get(number % clients.size()), shared, new SplittableRandom(seed));
    analysts.once("analyst " + number, () -> analyst.runLong(kind, accepted::complete));
    return accepted;
  }

  private void poll(SplittableRandom random) throws IOException, InterruptedException {
    Thread.sleep(READ_EVERY);
    Optional<Jobs.Known> job = shared.jobs().pick(random);
    if (job.isPresent()) {
      shared.reader().look(job.get().output(), random.nextInt(20) == 0);
    }
  }

  /**
   * Ordinary clients leave a leader that has gone quiet. These questions wait for the member that
   * they were sent to, so a deposed leader finds some when it wakes.
   */
  private void askAnyMember(Profile profile, SplittableRandom random)
      throws IOException, InterruptedException {
    Thread.sleep(ASK_EVERY);
    Jobs.Known job = shared.jobs().pick(random).orElse(null);
    if (job == null || !questions.tryAcquire()) {
      return;
    }
    URI member = profile.schedulers().get(random.nextInt(profile.schedulers().size()));
    Profile alone = new Profile(List.of(member), profile.token(), profile.environment());
    SchedulerApi api = new SchedulerApi(alone, WaitLimits.BRIEF, _ -> {});
    Thread.startVirtualThread(
        () -> {
          new Calls(shared.history()).send(Verb.STATUS, job.key(), () -> api.status(job.id()));
          questions.release();
        });
  }

  /** Submits no more, waits for the jobs, and records how each one and its objects stand. */
  public void settle() throws IOException, InterruptedException {
    Recorder history = shared.history();
    analysts.stop(SETTLING.plus(shared.longestTask().multipliedBy(2)));
    watchers.stop(SETTLING);
    List<Jobs.Known> jobs = shared.jobs().all();
    Parallel.map(jobs, Parallel.TRANSFERS, this::lastLook);
    readResults();
    appenders.settle(shared.reader());
    owner.settle();
    if (tables != null) {
      tables.settle();
    }
    history.add(new Event.Settled(history.now()));
  }

  /** Reads and records every result once more. */
  public void readResults() throws IOException {
    Parallel.map(
        shared.jobs().all().stream().map(Jobs.Known::output).distinct().toList(),
        Parallel.TRANSFERS,
        path -> {
          shared.reader().look(path, true);
          return path;
        });
  }

  private Jobs.Known lastLook(Jobs.Known job) throws IOException {
    Recorder history = shared.history();
    Calls.Request status = () -> clients.getFirst().api().status(job.id());
    if (new Calls(history).send(Verb.STATUS, job.key(), status).unknown()) {
      throw new IOException("the healed cluster does not answer");
    }
    long sent = history.now();
    List<String> keys = shared.reader().keysUnder(Layout.jobFolder(job.id()));
    history.add(new Event.Left(history.since(sent), job.id(), keys));
    return job;
  }

  @Override
  public void close() {
    clients.forEach(MayflyClient::close);
  }
}
