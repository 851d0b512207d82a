package dev.mayfly.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.Profile;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.Transport.Reply;
import dev.mayfly.client.http.Transport.Request;
import dev.mayfly.scheduler.api.AcceptedLoss;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.Drain;
import dev.mayfly.scheduler.api.DueTry;
import dev.mayfly.scheduler.api.Incidents;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.KeyStatus;
import dev.mayfly.scheduler.api.LevelStatus;
import dev.mayfly.scheduler.api.LoggedOutputs;
import dev.mayfly.scheduler.api.Loop;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.PruneRequest;
import dev.mayfly.scheduler.api.PutRequest;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.QueryAnswer;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReleaseRequest;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SealedResult;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.SpendingStatus;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.UserList;
import dev.mayfly.scheduler.api.Vouched;
import dev.mayfly.scheduler.api.WorkerStatus;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler's routes. Each call finds the leader and repeats itself through failovers and
 * overload. It throws {@link RefusedException} on a final refusal, and {@link
 * dev.mayfly.client.UnavailableException} if its outcome stays unknown. Thread-safe.
 */
public final class SchedulerApi implements LeaderChecks {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(30);

  private final Transport transport;
  private final LeaderCalls leader;
  private final List<URI> ownGateways;
  private final Consumer<String> notices;
  private volatile int lastLevel;

  /**
   * Connects to nothing yet.
   *
   * @param notices hears why a call is waiting
   */
  public SchedulerApi(Profile profile, WaitLimits limits, Consumer<String> notices)
      throws IOException {
    Tls tls = Tls.fromEnvironment(profile.environment());
    this.transport =
        new Transport(
            profile.token(),
            tls.truststore() == null ? null : tls.clientContext().getSocketFactory());
    this.notices = notices;
    this.ownGateways = profile.gateways();
    this.leader = new LeaderCalls(profile.schedulers(), transport, limits, notices);
  }

  private SchedulerApi(SchedulerApi shared, Transport transport) {
    this.transport = transport;
    this.notices = shared.notices;
    this.ownGateways = shared.ownGateways;
    this.leader = shared.leader.over(transport);
  }

  /** The same routes, as a gateway calls them for the user whose token it was given. */
  public SchedulerApi actingFor(String token, String gatewaySecret) {
    return new SchedulerApi(this, transport.actingFor(token, gatewaySecret));
  }

  /** Converts such messages once, sending nothing, so that real ones are converted quickly. */
  public static void rehearse(List<Object> requests, List<Object> replies) {
    Transport.rehearse(requests, replies);
  }

  /** Has calls wait for schedulers that are all down from the first, as for any other outage. */
  public void expectRestart() {
    leader.expectRestart();
  }

  /** Claims an output path and a job id, or returns the job that already has the request's key. */
  public JobStatus reserve(ReserveRequest request) throws IOException {
    return leader.call(Request.write("POST", "/v1/jobs", request)).as(JobStatus.class);
  }

  /** Starts a reserved job. It is durable when this returns. */
  public JobStatus submit(String job, SubmitRequest plan) throws IOException {
    return submit(job, plan, null);
  }

  /** The same, but refused as {@code OUTDATED} if a try with other input has taken the job over. */
  public JobStatus submit(String job, SubmitRequest plan, @Nullable String inputHash)
      throws IOException {
    String query = inputHash == null ? "" : "?inputHash=" + URLEncoder.encode(inputHash, UTF_8);
    return leader.call(Request.write("PUT", path(job) + "/plan" + query, plan)).as(JobStatus.class);
  }

  /** Tells any one member of a run that got no job. It gives up quickly, and never fails. */
  public void reportRefused(Incidents.Report report) {
    leader.tellAnyMember(Request.write("POST", "/v1/incidents", report));
  }

  /** Says what one of this user's submit keys stands for. */
  public KeyStatus key(String key) throws IOException {
    return get("/v1/key?key=" + URLEncoder.encode(key, UTF_8).replace("+", "%20"), KeyStatus.class);
  }

  /** As {@link #release}, for a try whose reservation may be yet to arrive. */
  public void giveUp(String key, String tryId) throws IOException {
    try {
      var _ = leader.call(Request.write("POST", "/v1/key/release", new ReleaseRequest(tryId, key)));
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.NOT_FOUND) {
        throw e;
      }
    }
  }

  /** Describes a job now. */
  public JobStatus status(String job) throws IOException {
    return get(path(job), JobStatus.class);
  }

  /** Describes a job as soon as it ends, or after the wait. */
  public JobStatus status(String job, Duration wait) throws IOException {
    return leader
        .call(Request.poll(path(job) + "?wait=" + wait.toMillis(), wait))
        .as(JobStatus.class);
  }

  /** Raises those of a running job's deadline and cost limit that are given. */
  public JobStatus raiseLimits(String job, JobLimits limits) throws IOException {
    return leader.call(Request.write("POST", path(job) + "/limits", limits)).as(JobStatus.class);
  }

  /** The recipe of one of this user's jobs that can be resumed. */
  public SubmitRequest.Part recipe(String job) throws IOException {
    return get(path(job) + "/recipe", SubmitRequest.Part.class);
  }

  /** Answers as soon as a gateway's query is sealed or has ended, or after the wait. */
  public SealedResult seal(String job, Duration wait) throws IOException {
    return leader
        .call(Request.poll(path(job) + "/seal?wait=" + wait.toMillis(), wait))
        .as(SealedResult.class);
  }

  /** The rows of this user's query through a gateway, if it has succeeded with no manifest. */
  public QueryAnswer answer(String job) throws IOException {
    return leader.call(Request.get(path(job) + "/answer")).as(QueryAnswer.class);
  }

  /** Drops all such rows from a certain age on. */
  public void expireAnswers(Duration age) throws IOException {
    leader
        .call(Request.write("POST", "/v1/answers/expire", new QueryAnswer.Expiry(age.toMillis())))
        .as(QueryAnswer.Expiry.class);
  }

  /** Cancels a job, unless it is sealed or has ended. A failed job gives up its kept work. */
  public JobStatus cancel(String job) throws IOException {
    return leader.call(Request.write("POST", path(job) + "/cancel", Map.of())).as(JobStatus.class);
  }

  /**
   * Gives up one try at a submit. It never ends a job that has started, or that another try wants.
   */
  public JobStatus release(String job, String tryId) throws IOException {
    return leader
        .call(Request.write("POST", path(job) + "/release", new ReleaseRequest(tryId)))
        .as(JobStatus.class);
  }

  /** Gets leave to prune an output, which only its owner and administrators have. */
  public void allowPrune(PruneRequest request) throws IOException {
    leader.call(Request.write("POST", "/v1/outputs/prune", request));
  }

  /** Lists active jobs and the history. */
  public List<JobStatus> jobs() throws IOException {
    return List.of(get("/v1/jobs", JobStatus[].class));
  }

  /** Lists the latest of the failed jobs that the user may see. */
  public List<JobStatus> failedJobs(int most) throws IOException {
    return List.of(get("/v1/jobs?state=FAILED&limit=" + most, JobStatus[].class));
  }

  /** Lists a job's attempts. */
  public List<Attempt> attempts(String job) throws IOException {
    return List.of(get(path(job) + "/attempts", Attempt[].class));
  }

  /** The same, each with its account. */
  public List<Attempt> accounts(String job) throws IOException {
    return List.of(get(path(job) + "/attempts?accounts=1", Attempt[].class));
  }

  /** Lists the splits, backups and merges that the leader ordered for a job, with its reasons. */
  public List<Decision> decisions(String job) throws IOException {
    return List.of(get(path(job) + "/decisions", Decision[].class));
  }

  /** Says where a job's time went. */
  public JobTimes times(String job) throws IOException {
    return get(path(job) + "/times", JobTimes.class);
  }

  public JobSource source(String job) throws IOException {
    return get(path(job) + "/source", JobSource.class);
  }

  /** Says whose the profile's token is. */
  public SignedIn me() throws IOException {
    return get("/v1/me", SignedIn.class);
  }

  /** Lists the outputs that were made from their own earlier versions by way of other paths. */
  public Loop.Listing loops() throws IOException {
    return get("/v1/loops", Loop.Listing.class);
  }

  /** The calls about tables. */
  public CatalogApi catalog() {
    return new CatalogApi(leader);
  }

  /** Lists the live workers. */
  public List<WorkerStatus> workers() throws IOException {
    return List.of(get("/v1/workers", WorkerStatus[].class));
  }

  /** Describes the fleet and the queue. */
  public ClusterStatus cluster() throws IOException {
    ClusterStatus cluster = get("/v1/cluster", ClusterStatus.class);
    lastLevel = Objects.requireNonNullElse(cluster.level(), 0);
    return cluster;
  }

  /** The cluster's level as {@link #cluster} last told it, or zero if that has not. */
  public int lastLevel() {
    return lastLevel;
  }

  /** For a gateway, the tries that it is to make. */
  public List<DueTry> dueTries() throws IOException {
    return List.of(get("/v1/due-tries", DueTry[].class));
  }

  /** This user's way to gateways that plan. */
  public PlanningGateways planningAt(List<URI> gateways) {
    return new PlanningGateways(transport, gateways);
  }

  /** Those that the profile lists. */
  public PlanningGateways ownGateways() {
    return planningAt(ownGateways);
  }

  /**
   * Returns if all that was read from the bucket before this call was current. It is refused as
   * {@code STALE} if the log or the bucket has lost history.
   */
  public void requireCurrent() throws IOException {
    var _ = leader.call(Request.get("/v1/vouch"));
  }

  @Override
  public void requireNewestOf(String output) throws IOException {
    var _ = leader.call(Request.get(vouching("output", output)));
  }

  @Override
  public List<String> outputsUnder(String prefix) throws IOException {
    return Objects.requireNonNullElse(
        get(vouching("under", prefix), LoggedOutputs.class).paths(), List.of());
  }

  private static String vouching(String parameter, String value) {
    return "/v1/vouch?" + parameter + "=" + URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }

  @Override
  public Vouched markBucket() throws IOException {
    return stampIn(leader.call(Request.write("POST", "/v1/vouch", Map.of())));
  }

  @Override
  public Vouched stamp() throws IOException {
    return stampIn(leader.call(Request.get("/v1/vouch")));
  }

  private static Vouched stampIn(Reply reply) throws IOException {
    Vouched answer = reply.as(Vouched.class);
    if (answer.stamp() == null || reply.beforeLevels()) {
      throw earlierCluster();
    }
    return answer;
  }

  private static IOException earlierCluster() {
    return new IOException(
        "the cluster runs Mayfly 0.4.0 or earlier; upgrade it, or use its own version");
  }

  @Override
  public PutStatus beginPut(PutRequest request) throws IOException {
    try {
      return leader.call(Request.write("POST", "/v1/puts", request)).as(PutStatus.class);
    } catch (RefusedException e) {
      throw e.refusal().reason() == Refusal.Reason.NOT_FOUND ? earlierCluster() : e;
    }
  }

  @Override
  public void keepPut(String token) throws IOException {
    var _ = leader.call(Request.write("POST", "/v1/puts/" + token + "/sending", Map.of()));
  }

  @Override
  public PutStatus holdPut(String token) throws IOException {
    return leader
        .call(Request.write("POST", "/v1/puts/" + token + "/hold", Map.of()))
        .as(PutStatus.class);
  }

  @Override
  public void endPut(String token, boolean finished) throws IOException {
    String step = finished ? "/finish" : "/release";
    var _ = leader.call(Request.write("POST", "/v1/puts/" + token + step, Map.of()));
  }

  /**
   * Lets the cluster go on without the history that it has lost, however long that takes. For
   * administrators.
   */
  public void acceptLoss() throws IOException {
    var _ = acceptLoss(false);
  }

  /**
   * The same. Unless told to give them up, it is refused if commits that the bucket has would be
   * lost.
   */
  public AcceptedLoss acceptLoss(boolean giveUpCommits) throws IOException {
    String route = "/v1/accept-loss" + (giveUpCommits ? "?giveUpCommits=true" : "");
    while (true) {
      try {
        return leader.call(Request.write("POST", route, Map.of())).as(AcceptedLoss.class);
      } catch (RefusedException e) {
        // With a pause, it could miss that this acceptance has failed, and begin one on another
        // disk.
        if (e.refusal().reason() != Refusal.Reason.OVERLOADED) {
          throw e;
        }
        notices.accept(e.refusal().message());
      }
    }
  }

  /** Moves the tasks off a host, and returns how many are still there. For administrators. */
  public long drain(Drain drain) throws IOException {
    return leader.call(Request.write("POST", "/v1/drain", drain)).as(Drain.Status.class).tasks();
  }

  /** Says what analysts have spent today, and what their caps are. */
  public SpendingStatus spending() throws IOException {
    return get("/v1/spending", SpendingStatus.class);
  }

  /** Sets an analyst's daily cap, or with "" the default. Null removes it. For administrators. */
  public SpendingStatus setCap(String analyst, @Nullable Double dollars) throws IOException {
    return leader
        .call(Request.write("POST", "/v1/spending", new SpendingStatus.Cap(analyst, dollars)))
        .as(SpendingStatus.class);
  }

  /** Lists the users, with the removed ones. For administrators, from level 7. */
  public UserList users() throws IOException {
    return get("/v1/users", UserList.class);
  }

  /** Changes one, and returns once the bucket has a copy of that. */
  public UserList changeUser(UserList.Change change) throws IOException {
    return leader.call(Request.write("POST", "/v1/users", change)).as(UserList.class);
  }

  /** Describes the level of the cluster's formats. */
  public LevelStatus level() throws IOException {
    return get("/v1/level", LevelStatus.class);
  }

  /** Raises it, which can't be undone. For administrators. */
  public LevelStatus raiseLevel(int level) throws IOException {
    return leader
        .call(Request.write("POST", "/v1/level", new LevelStatus.Raise(level)))
        .as(LevelStatus.class);
  }

  /** Finds the API of the member that leads. */
  public URI leader() throws IOException {
    return leader.call(Request.get("/v1/cluster")).member();
  }

  /** Asks one member about itself, once and briefly. */
  public MemberStatus member(URI member) throws IOException {
    return leader.describe(member);
  }

  /** Lets a restarted member take part without hearing from every other. For administrators. */
  public void overrideWait(URI member) throws IOException {
    tell(member, Request.write("POST", "/v1/member/override-wait", Map.of()));
  }

  /**
   * Moves a member to a new host and Raft port. It needs no leader, since the lost member may be
   * why there is none. For administrators.
   *
   * @param survivor either of the other members
   */
  public void replaceMember(URI survivor, String name, String host, int port) throws IOException {
    Map<String, Object> body = Map.of("name", name, "host", host, "port", port);
    tell(survivor, Request.write("POST", "/v1/members/replace", body));
  }

  private void tell(URI member, Request request) throws IOException {
    Reply reply = transport.send(member, request, ADMIN_TIMEOUT);
    if (!reply.succeeded()) {
      throw new RefusedException(reply.refusal());
    }
  }

  private <T> T get(String path, Class<T> type) throws IOException {
    return leader.call(Request.get(path)).as(type);
  }

  static String path(String job) {
    if (job.isEmpty()) {
      throw new IllegalArgumentException("the job's id is empty");
    }
    return "/v1/jobs/" + URLEncoder.encode(job, UTF_8).replace(".", "%2E");
  }
}
