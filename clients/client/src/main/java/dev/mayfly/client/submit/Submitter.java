package dev.mayfly.client.submit;

import dev.mayfly.api.dataflow.TableJob;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.Incidents;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.KeyStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a job through plan, reserve, upload and submit. Thread-safe. */
public final class Submitter {
  /** Each further plan means that another job has published, so this is no race without end. */
  private static final int MOST_PLANS = 10;

  private static final long SHORTEST_WAIT_MS = 1000;

  private final SchedulerApi api;
  private final ObjectStore store;

  /** The key of each try that may hold a reservation, by the try's id. */
  private final Map<String, String> openTries = new ConcurrentHashMap<>();

  private volatile boolean abandoned;

  public Submitter(SchedulerApi api, ObjectStore store) {
    this.api = api;
    this.store = store;
  }

  /** Plans a class from a JAR. The JAR stays open, since the graph's code may load more of it. */
  public static TaskGraph plan(Path jar, String className, List<String> arguments, Catalog catalog)
      throws IOException {
    return new JobJar(jar).plan(className, job -> JobPlanner.of(job, catalog, arguments));
  }

  /**
   * Returns once the job is durable, or with the job that an earlier submit of its key made. A job
   * is planned again if another has published what it read, or another try of its key has begun.
   */
  public JobStatus submit(Submission submission, StoreCatalog bucket) throws IOException {
    return submit(submission, bucket, _ -> {});
  }

  /** The same, and tells the job's id before the job can start. */
  public JobStatus submit(Submission submission, StoreCatalog bucket, Consumer<String> reserved)
      throws IOException {
    String key = submission.key() == null ? submission.resumption().drawKey() : submission.key();
    String basisBefore = null;
    for (int plans = 1; ; plans++) {
      KeyStatus known = submission.key() == null ? KeyStatus.UNUSED : api.key(key);
      Optional<JobStatus> earlier = earlierJob(submission, known);
      if (earlier.isPresent() && !(submission.retry() && earlier.get().state().ended())) {
        return earlier.get();
      }
      JobStatus last = known.job();
      if (submission.onChange() == OnChange.KEEP && last != null && last.state().ended()) {
        Optional<JobStatus> kept = withoutPlan(submission, key, "it was not planned");
        if (kept.isPresent()) {
          return kept.get();
        }
      }
      Optional<Failed> failed = toResume(submission, known);
      StoreCatalog sized =
          failed
              .map(job -> bucket.forLoad(job.recipe().slots(), job.recipe().share()))
              .orElse(bucket);
      StoreCatalog catalog =
          submission.output().equals(Submission.NO_OUTPUT)
              ? sized
              : sized.publishingAt(submission.output());
      try {
        EncodedJob encoded = catalog.inOneState(state -> encode(submission, state));
        return reserveAndStart(submission, key, known, failed, encoded, catalog, reserved);
      } catch (ReservationEnded e) {
        if (plans == MOST_PLANS) {
          throw e.refused;
        }
      } catch (RefusedException | BadInputException e) {
        // A plan that names an old version by its manifest would only read the same again.
        String basis = known.stamp() + " " + catalog.versionRead() + " " + catalog.inputHash();
        if (plans == MOST_PLANS
            || basis.equals(basisBefore)
            || !isOutdated(e, submission.output(), catalog.versionRead())) {
          if (e instanceof BadInputException bad && submission.key() != null) {
            return withoutPlan(submission, key, String.valueOf(e.getMessage()))
                .orElseThrow(() -> bad);
          }
          throw e;
        }
        basisBefore = basis;
      }
    }
  }

  /** Plans the next phase of a job that waits for it, and returns once that is durable. */
  public JobStatus submitPhase(JobStatus job, Submission.Transacting planning, StoreCatalog bucket)
      throws IOException {
    Submission phase =
        Submission.transacting(job.name(), List.of(), planning, Submission.NO_OUTPUT);
    EncodedJob encoded = bucket.inOneState(state -> encode(phase, state));
    encoded.upload(store, job.id());
    return api.submit(job.id(), encoded.request(phase, job.id()));
  }

  /**
   * Leaves a trace of a run that got no job, for whoever looks at the page in the morning. A query
   * whose rows somebody waits for needs none.
   */
  public void reportRefused(Submission submission, Exception cause) {
    if (!submission.output().startsWith(Layout.PRINTED) && endsTheRun(submission, cause)) {
      String why = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      api.reportRefused(
          new Incidents.Report(
              firstLine(submission.name()), firstLine(submission.output()), firstLine(why)));
    }
  }

  private static boolean endsTheRun(Submission submission, Exception cause) {
    if (!(cause instanceof RefusedException refused)) {
      return !(cause instanceof NoJobNeeded);
    }
    return switch (refused.refusal().reason()) {
      // Callers wait, or plan again.
      case OVERLOADED, OUTDATED -> false;
      // With no path, it is about a submit key, which a gateway's twin or a cancel has taken.
      case CONFLICT -> !submission.output().equals(Submission.NO_OUTPUT);
      default -> true;
    };
  }

  private static String firstLine(String text) {
    return EncodedJob.cut(text.strip().lines().findFirst().orElse(""), Incidents.Report.MOST_TEXT);
  }

  /** A job whose work is kept. */
  private record Failed(String id, Recipe recipe) {}

  private Optional<Failed> toResume(Submission submission, KeyStatus known) throws IOException {
    Resumption asked = submission.resumption();
    String id = asked.job() == null && submission.retry() ? known.resumable() : asked.job();
    if (id == null) {
      return Optional.empty();
    }
    Optional<Recipe> recipe =
        Recipe.read(api, store, id).filter(kept -> kept.output().equals(submission.output()));
    if (recipe.isEmpty() && asked.required()) {
      throw new IOException("job " + id + " has no work left that this submit could resume");
    }
    return recipe.map(kept -> new Failed(id, kept));
  }

  /** Asks for the key's success, if it has one. The scheduler refuses if that is no answer. */
  private Optional<JobStatus> withoutPlan(Submission submission, String key, String why)
      throws IOException {
    String reason = why.lines().findFirst().orElse("");
    try (JobJar jar = submission.jar() == null ? null : new JobJar(submission.jar())) {
      return Optional.of(
          api.reserve(
              request(submission, key, EncodedJob.sourceHash(submission, jar))
                  .tryId(UUID.randomUUID().toString())
                  .plannedAfter("")
                  .unplanned(EncodedJob.cut(reason, ReserveRequest.MOST_REASON))
                  .build()));
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static ReserveRequest.Builder request(Submission submission, String key, String hash) {
    long firstTriedAt =
        Objects.requireNonNullElse(submission.firstTriedAt(), System.currentTimeMillis());
    Resumption resumption = submission.resumption();
    return ReserveRequest.of(key, hash, firstTriedAt, submission.output())
        .replace(submission.replace())
        .retry(submission.retry())
        .onChange(submission.retry() ? submission.onChange() : null)
        .allowLoop(submission.allowLoop())
        .lookups(Recipe.lookupsIn(submission.resumption().origin()))
        .resumes(resumption.required() ? resumption.job() : null)
        .goesOn(resumption.required());
  }

  /** The key's job, if it has started, and shows without a plan that it is this submit's. */
  private static Optional<JobStatus> earlierJob(Submission submission, KeyStatus known)
      throws IOException {
    JobStatus job = known.job();
    if (job == null
        || job.state() == JobState.RESERVED
        || job.state() == JobState.ABANDONED
        || submission.source().isEmpty()) {
      return Optional.empty();
    }
    try (JobJar jar = submission.jar() == null ? null : new JobJar(submission.jar())) {
      return EncodedJob.sourceHash(submission, jar).equals(known.requestHash())
          ? Optional.of(job.asRepeat())
          : Optional.empty();
    }
  }

  /** Frees the output paths of submits that are under way, for a process that is ending. */
  public void abandon() throws IOException {
    abandoned = true;
    for (Map.Entry<String, String> open : openTries.entrySet()) {
      release(open.getValue(), open.getKey());
    }
  }

  /** Planning itself fails if the version that it reads is replaced and pruned meanwhile. */
  private boolean isOutdated(Exception failure, String output, Optional<Long> read)
      throws IOException {
    if (failure instanceof RefusedException refused) {
      return refused.refusal().reason() == Refusal.Reason.OUTDATED;
    }
    return read.isPresent()
        && new Manifests(store).keys(output).stream().anyMatch(key -> key.version() > read.get());
  }

  private EncodedJob encode(Submission submission, StoreCatalog catalog) throws IOException {
    try (JobJar jar = submission.jar() == null ? null : new JobJar(submission.jar())) {
      PlannedTransaction planned = plan(submission.work(), jar, catalog);
      return new EncodedJob(planned, jar, submission, catalog, api.lastLevel());
    } catch (NoClassDefFoundError e) {
      throw new BadInputException(
          "the job uses %s, which is not in %s"
              .formatted(String.valueOf(e.getMessage()).replace('/', '.'), submission.jar()),
          e);
    }
  }

  private static PlannedTransaction plan(
      Submission.Work work, @Nullable JobJar jar, StoreCatalog catalog) throws IOException {
    return switch (work) {
      case Submission.Planned(TaskGraph graph) -> PlannedTransaction.ofQuery(graph, List.of());
      case Submission.Planning planning ->
          PlannedTransaction.ofQuery(planning.plan(catalog), List.of());
      case Submission.Transacting planning -> planning.plan(catalog);
      case Submission.JobClass(String name, List<String> arguments) ->
          PlannedTransaction.ofQuery(
              Objects.requireNonNull(jar).plan(name, job -> JobPlanner.of(job, catalog, arguments)),
              List.of());
      case Submission.TableJobClass(String name, Submission.TablePlanning planning) ->
          Objects.requireNonNull(jar).plan(name, job -> planning.plan((TableJob) job, catalog));
    };
  }

  private JobStatus reserveAndStart(
      Submission submission,
      String key,
      KeyStatus known,
      Optional<Failed> failed,
      EncodedJob encoded,
      StoreCatalog catalog,
      Consumer<String> reserved)
      throws IOException, ReservationEnded {
    String tryId = UUID.randomUUID().toString();
    ReserveRequest reservation =
        request(submission, key, encoded.requestHash(submission))
            .tryId(tryId)
            .resumes(failed.map(Failed::id).orElse(null))
            .workers(encoded.workersToStart())
            .workerMemoryMb(encoded.memoryToStartMb())
            .readVersion(catalog.versionRead().orElse(null))
            .inputHash(catalog.inputHash())
            .reads(catalog.outputsRead())
            .readsCut(catalog.readsMoreOutputs())
            .plannedAfter(submission.key() == null ? null : known.stamp())
            .inputListing(submission.key() == null ? null : catalog.inputListing())
            .build();
    // The leader may reserve the path although its answer never comes.
    openTries.put(tryId, key);
    try {
      if (abandoned) {
        throw new IOException("the submit was given up");
      }
      JobStatus job = reserve(reservation, submission);
      try {
        reserved.accept(job.id());
      } catch (RuntimeException e) {
        releaseAfter(e, reservation);
        throw e;
      }
      return job.state() == JobState.RESERVED
          ? start(job.id(), reservation, encoded, submission)
          : job;
    } catch (UnavailableException e) {
      // Nobody is there to take a release, and a repeat of the key can still finish this submit.
      throw new UnavailableException(
          "%s; the job may have been accepted, so %s"
              .formatted(e.getMessage(), safeRepeat(submission, key, encoded)));
    } catch (InterruptedIOException e) {
      releaseAfter(e, reservation);
      throw e;
    } finally {
      openTries.remove(tryId);
    }
  }

  /**
   * The history can move past the time of a submit that waits for room, and has sent no plan yet.
   */
  private JobStatus reserve(ReserveRequest reservation, Submission submission)
      throws IOException, ReservationEnded {
    try {
      return api.reserve(reservation);
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.EXPIRED
          && submission.firstTriedAt() == null
          && System.currentTimeMillis() - reservation.firstTriedAt() > SHORTEST_WAIT_MS) {
        throw new ReservationEnded(e);
      }
      throw e;
    }
  }

  /** A change of tables has a key of another kind, and its user can't give it a submit key. */
  private static String safeRepeat(Submission submission, String key, EncodedJob encoded) {
    if (submission.resumption().required()) {
      return "resume job " + submission.resumption().job() + " again";
    } else if (!submission.output().equals(Submission.NO_OUTPUT)) {
      return "submit it again with the key '" + key + "'";
    }
    return encoded.hasCommitKey()
        ? "send it again under the same key"
        : "look for it with `mayfly jobs` before you send it again, since it has no key";
  }

  private JobStatus start(
      String job, ReserveRequest reservation, EncodedJob encoded, Submission submission)
      throws IOException, ReservationEnded {
    try {
      encoded.upload(store, job);
      return sendPlan(job, encoded.request(submission, job), reservation);
    } catch (UnavailableException | InterruptedIOException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      if (e instanceof RefusedException refused
          && refused.refusal().reason() == Refusal.Reason.EXPIRED) {
        throw new ReservationEnded(refused);
      }
      releaseAfter(e, reservation);
      throw e;
    }
  }

  private JobStatus sendPlan(String job, SubmitRequest plan, ReserveRequest reservation)
      throws IOException {
    try {
      return api.submit(job, plan, reservation.inputHash());
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.STALE) {
        throw e;
      }
      // A leader that doubts the bucket does not say whether an earlier copy of the request got in.
      releaseAfter(e, reservation);
      throw new UnavailableException(e.refusal().message());
    }
  }

  private void releaseAfter(Exception failure, ReserveRequest reservation) {
    try {
      release(reservation.key(), Objects.requireNonNull(reservation.tryId()));
    } catch (IOException alsoFailed) {
      failure.addSuppressed(alsoFailed);
    }
  }

  private void release(String key, String tryId) throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      api.giveUp(key, tryId);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** The reservation ran out before its plan was taken, as when this process was paused. */
  private static final class ReservationEnded extends Exception {
    private static final long serialVersionUID = 1;

    final RefusedException refused;

    ReservationEnded(RefusedException refused) {
      super(refused);
      this.refused = refused;
    }
  }
}
