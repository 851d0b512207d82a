package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Limits;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.OutputSites;
import dev.mayfly.protocol.Release;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.KeyStatus;
import dev.mayfly.scheduler.api.Loop;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.api.PhaseStatus;
import dev.mayfly.scheduler.api.PruneRequest;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReleaseRequest;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.TryHeading;
import dev.mayfly.scheduler.api.WorkerStatus;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.leader.retries.Loops;
import dev.mayfly.scheduler.server.chores.AbandonedJobs;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the leader answers about jobs and the fleet. Each method blocks its caller. */
final class JobRoutes {
  private static final Duration LONGEST_POLL = Duration.ofMinutes(1);
  static final int KEY_CHARACTERS = 200;
  private static final int FULL_DISK_RETRY_SECONDS = 30;

  private final Driver driver;
  private final InstantSource wall;
  private final Secrecy secrecy;
  private final Users users;
  private final ReplicatedLog log;
  private final StoredOutputs outputs;

  private final AbandonedJobs abandonedQueries;
  private final LimitPolicy limits;
  private final Supplier<List<String>> silentNodes;
  private final Turns<List<String>> reservations = new Turns<>();

  JobRoutes(Api.Services services, Users users) {
    this.users = users;
    driver = services.driver();
    wall = services.time();
    secrecy = new Secrecy(driver);
    log = services.log();
    outputs = services.outputs();

    abandonedQueries = services.abandonedQueries();
    limits = services.limits();
    silentNodes = services.silentStorageNodes();
  }

  JobStatus reserve(Call call) {
    int level = Releases.levelOfJobIn(call.exchange());
    ReserveRequest body = checked(call.json(ReserveRequest.class));
    // A try that its client gave up on must not reserve the path after a later one was refused.
    return reservations.take(
        List.of(call.caller().analyst(), body.key()), () -> reserve(call, body, level));
  }

  private JobStatus reserve(Call call, ReserveRequest body, int level) {
    // A repeat gets its answer even on a full disk. If it proves to be none, its plan is refused.
    // A removal may be what frees the disk.
    if (log.diskShortage().isPresent()
        && !body.remove()
        && keyStatus(call, body.key()).job() == null) {
      requireDiskSpace();
    }
    String analyst = call.caller().analyst();
    new LostVersions(driver, outputs)
        .requireNoneAbove(Objects.requireNonNullElse(body.reads(), List.of()));
    AtomicReference<KeyMarks> marks = new AtomicReference<>(KeyMarks.NONE);
    // A gateway draws a new path for each query, so the look before the seal is enough.
    boolean fresh = call.access().throughGateway() && body.output().startsWith(GatewayKeys.RESULTS);
    PublishedVersion seen =
        body.output().isEmpty() || fresh
            ? PublishedVersion.getDefaultInstance()
            : look(
                () -> {
                  KeyMarks own = marksOf(analyst, body);
                  PublishedVersion found =
                      outputs.lookToWrite(body.output(), analyst, body.remove(), false);
                  marks.set(
                      own.last() == null && found.getVersion() > 0
                          ? othersMarks(analyst, found, body)
                          : own);
                  return found;
                });
    long machineMs = wall.millis();
    return await(
        driver.request(
            number ->
                new Event.Reserve(
                    number,
                    call.caller(),
                    body,
                    seen,
                    machineMs,
                    Objects.requireNonNull(marks.get()),
                    level)));
  }

  /** Only a path's owner, and those who were administrators then, can have published there. */
  private KeyMarks othersMarks(String analyst, PublishedVersion found, ReserveRequest body)
      throws IOException {
    Set<String> writers = new TreeSet<>(users.administrators());
    writers.addAll(List.of(found.getOwner(), found.getFolderOwner()));
    writers.removeAll(List.of("", analyst));
    KeyMarks marks = KeyMarks.NONE;
    for (String writer : writers) {
      marks = marks.beside(marksOf(writer, body));
    }
    return marks;
  }

  /** The log is asked first, since a mark leaves it once the bucket has it. */
  private KeyMarks marksOf(String analyst, ReserveRequest body) throws IOException {
    if (!KeyMarks.areDue(body.output(), body.retry(), body.plannedAfter() != null)) {
      return KeyMarks.NONE;
    }
    return KeyMarks.find(
        analyst,
        body.key(),
        await(driver.query(core -> core.state().spentKeys().unmarked(analyst, body.key()))),
        outputs.keyMarks());
  }

  Loop.Listing loops() {
    return read(core -> Loops.list(core.state().lineage()));
  }

  private interface Look {
    PublishedVersion take() throws IOException;
  }

  /** What was seen on an old disk must neither grant a request nor refuse it for good. */
  private PublishedVersion look(Look look) {
    long lookedAtMs = driver.now().toEpochMilli();
    String stamp = await(driver.query(core -> core.state().stamp()));
    try {
      PublishedVersion seen = look.take().toBuilder().setLookedAtMs(lookedAtMs).build();
      await(driver.vouch(Event.Vouch.Kind.LOOK));
      if (!await(driver.query(core -> core.state().stamp())).equals(stamp)) {
        throw RefusedException.unavailable("the bucket was in doubt; repeat the request");
      }
      return seen;
    } catch (IOException e) {
      throw RefusedException.unavailable("cannot look at the output path: " + e.getMessage());
    }
  }

  private static ReserveRequest checked(ReserveRequest body) {
    Json.check(!Json.text(body.key(), "key", KEY_CHARACTERS).isEmpty(), "key is empty");
    Json.check(body.workers() >= 0, "workers can't be negative");
    Json.check(body.workerMemoryMb() >= 0, "workerMemoryMb can't be negative");
    Json.check(body.firstTriedAt() > 0, "firstTriedAt must be a time in Unix milliseconds");
    Json.check(
        !body.retry() || (body.tryId() != null && !body.tryId().isEmpty()), "retry needs a tryId");
    List<String> reads = Objects.requireNonNullElse(body.reads(), List.of());
    Json.check(
        reads.size() <= ReserveRequest.MOST_READS,
        "reads may have " + ReserveRequest.MOST_READS + " outputs at most");
    Json.check(
        body.retry() || (body.onChange() == null && !body.allowLoop()),
        "onChange and allowLoop need retry");
    Json.check(!"".equals(body.resumes()), "resumes is empty");
    Json.check(!body.goesOn() || body.resumes() != null, "goesOn needs resumes");
    Json.check(!body.retry() || !body.remove(), "a removal can't have retry");
    InputListing listing = body.inputListing();
    Json.check(
        listing == null
            || Stream.of(listing.names(), listing.etags())
                .allMatch(hash -> hash != null && hash.matches(InputListing.HASH)),
        "inputListing needs names and etags, each of 1 to 64 letters and digits");
    return ReserveRequest.of(
            body.key(),
            Json.text(body.requestHash(), "requestHash", KEY_CHARACTERS),
            body.firstTriedAt(),
            "".equals(body.output()) && !body.remove() && !body.retry()
                ? ""
                : outputPath(body.output()))
        .replace(body.replace() || body.remove())
        .readVersion(body.readVersion())
        .tryId(optional(body.tryId(), "tryId", KEY_CHARACTERS))
        .retry(body.retry())
        .inputHash(optional(body.inputHash(), "inputHash", KEY_CHARACTERS))
        .remove(body.remove())
        .workers(body.workers())
        .workerMemoryMb(body.workerMemoryMb())
        .reads(reads.stream().map(JobRoutes::outputRead).toList())
        .readsCut(body.readsCut())
        .plannedAfter(optional(body.plannedAfter(), "plannedAfter", 2 * KEY_CHARACTERS))
        .inputListing(listing)
        .onChange(body.onChange())
        .allowLoop(body.allowLoop())
        .lookups(lookupsOf(body))
        .resumes(optional(body.resumes(), "resumes", KEY_CHARACTERS))
        .goesOn(body.goesOn())
        .unplanned(optional(body.unplanned(), "unplanned", ReserveRequest.MOST_REASON))
        .build();
  }

  private static @Nullable String optional(
      @Nullable String text, String field, int mostCharacters) {
    return text == null ? null : Json.text(text, field, mostCharacters);
  }

  private static List<String> lookupsOf(ReserveRequest body) {
    List<String> paths = Objects.requireNonNullElse(body.lookups(), List.of());
    Json.check(
        paths.size() <= ReserveRequest.MOST_READS,
        "lookups may have " + ReserveRequest.MOST_READS + " outputs at most");
    paths.forEach(path -> Json.required(path, "an entry of lookups"));
    return paths;
  }

  private static String outputRead(String read) {
    Optional<ManifestKey> version = ManifestKey.parse(Json.required(read, "an entry of reads"));
    if (version.isEmpty()) {
      return outputPath(read);
    }
    Json.text(version.get().job(), "a job in reads", KEY_CHARACTERS);
    return new ManifestKey(
            outputPath(version.get().path()), version.get().version(), version.get().job())
        .toString();
  }

  KeyStatus key(Call call) {
    return keyStatus(call, Json.text(call.exchange().query("key"), "key", KEY_CHARACTERS));
  }

  private KeyStatus keyStatus(Call call, String key) {
    return read(core -> core.key(call.caller().analyst(), key));
  }

  private static String outputPath(String output) {
    try {
      return OutputPaths.normalise(Json.required(output, "output"));
    } catch (IllegalArgumentException e) {
      throw Json.invalid(String.valueOf(e.getMessage()));
    }
  }

  JobStatus release(Call call) {
    ReleaseRequest body = call.json(ReleaseRequest.class);
    String tryId = Json.text(body.tryId(), "tryId", KEY_CHARACTERS);
    String key = call.job().isEmpty() ? Json.text(body.key(), "key", KEY_CHARACTERS) : "";
    return await(
        driver.request(number -> new Event.Release(number, call.caller(), call.job(), key, tryId)));
  }

  /** Allows a prune, which the client then carries out, and returns the jobs that it marks. */
  List<JobStatus> prune(Call call) {
    PruneRequest body = call.json(PruneRequest.class);
    String output = outputPath(body.output());
    PublishedVersion newest = look(() -> outputs.newest(output));
    if (OutputSites.readable(newest) == 0) {
      throw new RefusedException(
          Refusal.Reason.NOT_FOUND, "nothing is published at '" + output + "'");
    }
    if (!call.caller().admin() && !call.caller().analyst().equals(newest.getOwner())) {
      throw new RefusedException(
          Refusal.Reason.FORBIDDEN,
          "the output at '%s' belongs to %s, so only they or an administrator can prune it"
              .formatted(output, newest.getOwner()));
    }
    Json.check(
        body.oldestKept() <= newest.getVersion() || output.startsWith(GatewayKeys.RESULTS),
        "pruning keeps at least the newest version");
    List<CompletableFuture<JobStatus>> marks =
        read(core -> core.resultsBelow(output, body.oldestKept())).stream()
            .map(job -> driver.request(number -> new Event.Prune(number, job)))
            .toList();
    return marks.stream().map(Call::await).toList();
  }

  JobStatus submit(Call call) {
    int level = Releases.levelOfJobIn(call.exchange());
    SubmitRequest plan = call.json(SubmitRequest.class);
    Json.check(
        plan.phase() == null || driver.level() >= PhaseStatus.LEVEL,
        "a job can be submitted in phases only from level " + PhaseStatus.LEVEL);
    Json.check(
        plan.statement() == null || driver.level() >= StatementTry.LEVEL,
        "a job can have a statement only from level " + StatementTry.LEVEL);
    Json.check(
        plan.phase() == null || call.access().trusted(),
        "only a trusted user can submit a job in phases");
    JobSpec spec =
        secrecy.marked(
            call.access(),
            SubmittedPlans.encode(plan, limits).toBuilder().setLevel(level).build(),
            plan.transaction());
    SubmittedAttachments.requireFit(plan, driver.level(), outputs::isOwnBucket);
    call.access().require(plan.transaction());
    if (call.caller().admin()) {
      Optional.ofNullable(plan.transaction()).ifPresent(users::requireNoRoleOfTheirs);
    } else {
      limits.requireWithinCeilings(spec);
    }
    // A repeat of a submit that was accepted gets its answer even on a full disk.
    if (log.diskShortage().isPresent() && job(call.job()).state() == JobState.RESERVED) {
      requireDiskSpace();
    }
    String input =
        Json.text(
            Objects.requireNonNullElse(call.exchange().query("inputHash"), ""),
            "inputHash",
            KEY_CHARACTERS);
    return await(
        driver.request(number -> new Event.Submit(number, call.caller(), call.job(), spec, input)));
  }

  private void requireDiskSpace() {
    Optional<String> shortage = log.diskShortage();
    if (shortage.isPresent()) {
      throw new RefusedException(
          new Refusal(Refusal.Reason.OVERLOADED, shortage.get(), FULL_DISK_RETRY_SECONDS));
    }
  }

  JobStatus status(Call call) {
    if (call.access().throughGateway()) {
      abandonedQueries.asked(call.job());
    }
    return forMonitor(call, polled(call));
  }

  /** Only a client that states its release knows to look past a try that needs a new plan. */
  private static JobStatus forMonitor(Call call, JobStatus job) {
    return job.statementGoesOn() && call.exchange().header(Release.HEADER) == null
        ? job.asQueuedAgain()
        : job;
  }

  private JobStatus polled(Call call) {

    Duration wait = Duration.ofMillis(Math.min(call.number("wait", 0), LONGEST_POLL.toMillis()));
    JobStatus status = job(call.job());
    if (status.state().ended() || wait.isZero()) {
      return status;
    }
    // An end is final, so one that this member has applied needs no second barrier.
    CompletableFuture<JobStatus> end = driver.endOf(call.job());
    call.exchange().onAbandoned(() -> end.cancel(false));
    return await(end, wait).orElseGet(() -> job(call.job()));
  }

  JobSearch.Found list(Call call) {
    return new JobSearch.Found(
        jobsSeenBy(call.access()).stream()
            .map(job -> forMonitor(call, namingSilentNodes(job)))
            .toList(),
        jobs -> JobSearch.list(call, jobs, driver.now().toEpochMilli()));
  }

  JobSearch.Found totals(Call call) {
    return new JobSearch.Found(
        jobsSeenBy(call.access()),
        jobs ->
            JobSearch.totals(
                call, jobs, await(driver.query(core -> core.state().forgottenUntilMs()))));
  }

  private List<JobStatus> jobsSeenBy(Access access) {
    return read(SchedulerCore::jobs).stream().filter(access::sees).toList();
  }

  JobSource source(Call call) {
    return read(core ->
            Optional.ofNullable(core.state().job(call.job())).map(job -> source(job.spec())))
        .orElseThrow(() -> unknown(call.job()));
  }

  /**
   * A client cuts a long text to fill the limit, less half a character at most, and marks its end.
   */
  private static JobSource source(JobSpec spec) {
    String text = spec.getSource();
    boolean cut = text.length() >= Limits.JOB_SOURCE - 1 && text.endsWith("…");
    return spec.hasStatement()
        ? new JobSource(
            text,
            cut,
            Base64.getEncoder().encodeToString(spec.getStatement().getRecipe().toByteArray()))
        : TryHeading.apart(text, cut);
  }

  List<WorkerStatus> workers() {
    return read(SchedulerCore::workers);
  }

  ClusterStatus cluster() {
    return read(SchedulerCore::cluster).atLevel(driver.level());
  }

  private JobStatus job(String id) {
    return namingSilentNodes(read(core -> core.job(id)).orElseThrow(() -> unknown(id)));
  }

  /** Any request of a job may be waiting for such a node, without a failure that would say so. */
  private JobStatus namingSilentNodes(JobStatus job) {
    List<String> silent = silentNodes.get();
    if (silent.isEmpty() || job.state().ended() || job.state() == JobState.RESERVED) {
      return job;
    }
    String nodes = "no answer from " + String.join(", ", silent);
    String other = job.waitingFor();
    return job.withWaitingFor(
        other == null ? "storage: " + nodes : other + " (storage: " + nodes + ")");
  }

  static RefusedException unknown(String job) {
    return new RefusedException(Refusal.Reason.NOT_FOUND, "there is no job " + job);
  }

  /** A deposed leader that has not yet heard would otherwise answer from stale state. */
  private <T> T read(Function<SchedulerCore, T> question) {
    Call.confirmLead(log);
    return await(driver.query(question));
  }
}
