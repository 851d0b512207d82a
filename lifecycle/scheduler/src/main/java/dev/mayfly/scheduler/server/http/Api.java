package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.BodySink;
import dev.mayfly.http.Exchange;
import dev.mayfly.http.RequestHandler;
import dev.mayfly.http.Response;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.protocol.Release;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.server.chores.AbandonedJobs;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.chores.TimelineArchive;
import dev.mayfly.scheduler.server.incidents.IncidentBook;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import dev.mayfly.scheduler.server.members.Directory;
import dev.mayfly.scheduler.server.members.MajorityTime;
import dev.mayfly.scheduler.server.members.Peers;
import dev.mayfly.scheduler.server.metrics.Metrics;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Routes and admits requests. A request shows its token and its size before a byte of its body is
 * kept, and then runs on a virtual thread.
 */
public final class Api implements RequestHandler, AutoCloseable {
  private static final int SMALL_BODY = 16 << 10;
  private static final int NAMES_BODY = 32 << 20;
  private static final int PLAN_BODY = 64 << 20;

  /**
   * The heap that open requests may hold. Each counts as at least a small body, so this also limits
   * their number, to 8,192.
   */
  private static final int BUDGET_BYTES = 2 * PLAN_BODY;

  private static final String JOB = "/v1/jobs/([^/]{1,64})";
  private static final String PUT = "/v1/puts/([^/]{1,64})";
  private static final String BEARER = "Bearer ";
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** What the routes use. */
  public record Services(
      Driver driver,
      ReplicatedLog log,
      Directory directory,
      Peers peers,
      MajorityTime time,
      StoredOutputs outputs,
      TimelineArchive timelines,
      AbandonedJobs abandonedQueries,
      LimitPolicy limits,
      Supplier<List<String>> silentStorageNodes,
      IncidentBook incidents,
      List<String> gateways,
      Metrics metrics) {
    /**
     * Logs an operator's record, on which the leader has nothing to decide. False if that is
     * unsure.
     */
    boolean append(long term, LogRecord.Builder record) {
      return Call.append(driver, log, term, record);
    }
  }

  private record Route(Pattern request, int maxBody, Function<Call, Response> action) {
    Route(String request, int maxBody, Function<Call, Response> action) {
      this(Pattern.compile(request), maxBody, action);
    }
  }

  private final Services services;
  private final Users users;
  private final BooleanSupplier ownTime;
  private final RequestLog requests;
  private final Follower follower;
  private final Releases releases = new Releases(Release.CURRENT, System::nanoTime);
  private final MemberRoutes member;
  private final VouchRoutes vouching;
  private final PhaseRoutes phases;
  private final List<Route> routes;
  private final WebPage page;
  private final LargeBodies largeBodies = new LargeBodies();
  private final OpenRequests budget = new OpenRequests(BUDGET_BYTES);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * @param ownTime see {@link Peers#OWN_TIME_HEADER}
   */
  public Api(
      Services services,
      Users users,
      UserKeeper keeper,
      BooleanSupplier ownTime,
      RequestLog requests)
      throws IOException {
    this.ownTime = ownTime;
    this.requests = requests;
    this.services = services;
    this.users = users;
    page = new WebPage(services.gateways());
    follower = new Follower(services.directory(), services.peers());
    member = new MemberRoutes(services.driver(), services.log(), services.directory());
    vouching = new VouchRoutes(services.driver(), services.log());
    DueTries dueTries = new DueTries(services.driver(), users, !services.gateways().isEmpty());
    phases = new PhaseRoutes(services.driver(), services.log(), dueTries::areMade);
    JobRoutes jobs = new JobRoutes(services, users);
    LevelRoutes level = new LevelRoutes(services, releases);
    ResumeRoutes resumes = new ResumeRoutes(services.driver(), services.log(), services.limits());
    SpendingRoutes spending = new SpendingRoutes(services, users);
    IncidentRoutes incidents = new IncidentRoutes(services);
    StatementRoutes statements =
        new StatementRoutes(services.driver(), services.log(), services.time(), services.outputs());
    TimeRoutes times = new TimeRoutes(services.driver(), services.log(), services.timelines());
    UserRoutes people = new UserRoutes(services.driver(), services.log(), keeper);
    OutsideRoutes outside = new OutsideRoutes(services.driver(), services.log());
    PutRoutes puts = new PutRoutes(services.driver());
    AnswerRoutes answers = new AnswerRoutes(services.driver(), services.log());
    CatalogRoutes catalog =
        new CatalogRoutes(
            requests,
            services.driver(),
            services.log(),
            services.time(),
            services.outputs().keyMarks());
    routes =
        List.of(
            new Route("GET " + JOB, 0, evenBeforeALook(ifSeen(jobs::status))),
            new Route("POST /v1/jobs", ReserveRequest.MOST_BYTES, onLeader(jobs::reserve)),
            new Route("GET /v1/key", 0, onLeader(jobs::key)),
            new Route("GET /v1/loops", 0, onLeader(_ -> jobs.loops())),
            new Route("POST /v1/key/release", SMALL_BODY, answeredIfCurrent(jobs::release)),
            new Route("PUT " + JOB + "/plan", PLAN_BODY, onLeader(jobs::submit)),
            new Route("GET " + JOB + "/phase", 0, onLeader(phases::status)),
            new Route("POST " + JOB + "/phase/fail", SMALL_BODY, onLeader(phases::fail)),
            new Route("POST " + JOB + "/cancel", SMALL_BODY, onLeader(ifSeen(statements::cancel))),
            new Route("GET " + JOB + "/statement", 0, evenBeforeALook(ifSeen(statements::outcome))),
            new Route(
                "POST /v1/failed-sends",
                ReserveRequest.MOST_BYTES,
                onLeader(statements::failedSend)),
            new Route("GET /v1/due-tries", 0, onLeader(dueTries::list)),
            new Route(
                "GET /v1/tended-tables",
                0,
                onLeader(new TendedTables(services.driver(), users)::list)),
            new Route("POST /v1/key/close", SMALL_BODY, onLeader(statements::close)),
            new Route(
                "POST " + JOB + "/limits", SMALL_BODY, onLeader(ifSeen(resumes::raiseLimits))),
            new Route("GET " + JOB + "/recipe", 0, onLeader(resumes::recipe)),
            new Route("POST " + JOB + "/release", SMALL_BODY, answeredIfCurrent(jobs::release)),
            new Route("POST /v1/outputs/prune", SMALL_BODY, onLeader(jobs::prune)),
            new Route("POST /v1/catalog/read", ReserveRequest.MOST_BYTES, onLeader(catalog::read)),
            new Route("POST /v1/catalog/key", SMALL_BODY, onLeader(catalog::key)),
            new Route("GET /v1/errands", 0, onLeader(outside::errands)),
            new Route("POST /v1/errands", SMALL_BODY, onLeader(outside::report)),
            new Route("GET /v1/unsettled", 0, onLeader(outside::unsettled)),
            new Route("POST /v1/unsettled", SMALL_BODY, onLeader(outside::decide)),
            new Route("POST /v1/puts", NAMES_BODY, onLeader(puts::begin)),
            new Route("POST " + PUT + "/sending", SMALL_BODY, evenIfStale(puts::sending)),
            new Route("POST " + PUT + "/hold", SMALL_BODY, onLeader(puts::hold)),
            new Route("POST " + PUT + "/finish", SMALL_BODY, evenIfStale(puts::finish)),
            new Route("POST " + PUT + "/release", SMALL_BODY, evenIfStale(puts::release)),
            new Route("GET /v1/jobs", 0, onLeader(jobs::list)),
            new Route("GET /v1/totals", 0, onLeader(jobs::totals)),
            new Route("GET " + JOB + "/attempts", 0, evenBeforeALook(ifSeen(times::attempts))),
            new Route("GET " + JOB + "/times", 0, evenBeforeALook(ifSeen(times::times))),
            new Route("GET " + JOB + "/decisions", 0, evenBeforeALook(ifSeen(times::decisions))),
            new Route("GET " + JOB + "/source", 0, evenBeforeALook(ifSeen(jobs::source))),
            new Route(
                "GET " + JOB + "/seal",
                0,
                evenIfStale(ifSeen(new SealRoutes(services.driver())::sealed))),
            new Route("GET " + JOB + "/answer", 0, onLeader(answers::answer)),
            new Route("POST /v1/answers/expire", SMALL_BODY, onLeader(answers::expire)),
            new Route("GET /v1/workers", 0, evenBeforeALook(_ -> jobs.workers())),
            new Route("GET /v1/cluster", 0, evenBeforeALook(_ -> jobs.cluster())),
            new Route(
                "GET /v1/vouch", 0, evenIfStale(call -> vouching.look(call, services.outputs()))),
            new Route("POST /v1/vouch", SMALL_BODY, evenIfStale(_ -> vouching.mark())),
            new Route(
                "POST /v1/accept-loss",
                SMALL_BODY,
                evenIfStale(
                    call -> vouching.acceptLoss(call, services.outputs(), keeper, requests))),
            new Route(
                "POST /v1/members/replace", SMALL_BODY, call -> Json.ok(member.replace(call))),
            new Route(
                "POST /v1/member/override-wait",
                SMALL_BODY,
                call -> Json.ok(member.overrideWait(call))),
            new Route("GET /v1/spending", 0, onLeader(spending::status)),
            new Route("POST /v1/spending", SMALL_BODY, onLeader(spending::setCap)),
            new Route("GET /v1/users", 0, onLeader(people::list)),
            new Route("POST /v1/users", SMALL_BODY, onLeader(people::change)),
            new Route("GET /v1/level", 0, onLeader(_ -> level.status())),
            new Route("POST /v1/level", SMALL_BODY, onLeader(level::raise)),
            new Route("POST /v1/drain", SMALL_BODY, evenIfStale(level::drain)),
            new Route("GET /v1/me", 0, call -> Json.ok(member.signedIn(call, services.gateways()))),
            new Route("GET /v1/incidents", 0, call -> Json.ok(incidents.list(call))),
            new Route("POST /v1/incidents", SMALL_BODY, call -> Json.ok(incidents.report(call))),
            new Route("GET /metrics", 0, _ -> scrape()));
    threads.execute(() -> WarmUp.run(services.outputs(), services.limits()));
  }

  /** A job that a user may not see is answered like one that does not exist. */
  private Function<Call, Object> ifSeen(Function<Call, Object> action) {
    return call -> {
      if (!call.access().trusted() && !isSeen(call)) {
        if (!Call.await(services.log().readBarrier())) {
          throw RefusedException.unavailable("this member could not confirm that it leads");
        }
        if (!isSeen(call)) {
          throw new RefusedException(Reason.NOT_FOUND, "there is no job " + call.job());
        }
      }
      return action.apply(call);
    };
  }

  private boolean isSeen(Call call) {
    return Call.await(services.driver().query(core -> core.job(call.job())))
        .filter(call.access()::sees)
        .isPresent();
  }

  private Function<Call, Response> onLeader(Function<Call, Object> action) {
    return evenIfStale(
        call -> {
          vouching.requireCurrent();
          return action.apply(call);
        });
  }

  /** For a request that must take effect during a loss too, though nothing may be said of it. */
  private Function<Call, Response> answeredIfCurrent(Function<Call, Object> action) {
    return evenIfStale(
        call -> {
          try {
            return action.apply(call);
          } finally {
            vouching.requireCurrent();
          }
        });
  }

  /**
   * For what people need most while storage is away. It acknowledges nothing, and denies no job.
   */
  private Function<Call, Response> evenBeforeALook(Function<Call, Object> action) {
    return evenIfStale(
        call -> {
          boolean hasLooked = vouching.requireNoKnownLoss();
          try {
            return action.apply(call);
          } catch (RefusedException e) {
            throw hasLooked || e.refusal().reason() != Reason.NOT_FOUND
                ? e
                : vouching.notYetKnown();
          }
        });
  }

  private Function<Call, Response> evenIfStale(Function<Call, Object> action) {
    return call ->
        services.driver().leads()
            ? answer(call, action.apply(call))
            : follower.answer(call.exchange());
  }

  private Response answer(Call call, Object whole) {
    Object shown = new Secrecy(services.driver()).shown(call, whole);
    return Json.ok(shown instanceof JobSearch.Found found ? found.answer() : shown);
  }

  private Response scrape() {
    return Response.of(
        200, METRICS_TYPE, services.metrics().scrape().getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public @Nullable BodySink begin(Exchange exchange) {
    // Answering before the end of a request costs its connection, so only bodies are met early.
    boolean hasBody =
        exchange.header("Transfer-Encoding") != null
            || !Optional.ofNullable(exchange.header("Content-Length")).orElse("0").equals("0");
    return hasBody ? admit(exchange).orElse(null) : null;
  }

  @Override
  public void handle(Exchange exchange) {
    boolean get = exchange.method().equals("GET");
    Response file = get ? page.file(exchange.path(), services.directory()::urls) : null;
    if (file != null) {
      respond(exchange, file);
    } else if (exchange.method().equals("OPTIONS")) {
      respond(exchange, WebPage.PREFLIGHT);
    } else if (get && exchange.path().equals("/v1/member")) {
      respond(
          exchange,
          Json.ok(member.status())
              .withHeader(Peers.OWN_TIME_HEADER, String.valueOf(ownTime.getAsBoolean()))
              .withHeader(Peers.MACHINE_TIME_HEADER, Long.toString(services.time().machineMs())));
    } else {
      admit(exchange).ifPresent(Body::finish);
    }
  }

  /** Returns what will take the body and run the request, unless the request has been refused. */
  private Optional<Body> admit(Exchange exchange) {
    try {
      Access access = authenticate(exchange).orElse(null);
      if (access == null) {
        return Optional.of(refuseStranger(exchange));
      }
      String request = exchange.method() + " " + exchange.path();
      access.require(request);
      if (services.driver().leads()) {
        releases.admit(
            Releases.statedIn(exchange), access.caller().analyst(), services.driver().level());
      }
      for (Route route : routes) {
        Matcher matcher = route.request().matcher(request);
        if (matcher.matches()) {
          String job = matcher.groupCount() == 0 ? "" : matcher.group(1);
          return Optional.of(
              admit(exchange, access, route, body -> new Call(exchange, access, job, body)));
        }
      }
      throw new RefusedException(Reason.NOT_FOUND, "there is no route " + request);
    } catch (RefusedException e) {
      respond(exchange, Json.refusal(e.refusal()));
      return Optional.empty();
    }
  }

  private Body admit(Exchange exchange, Access access, Route route, Function<byte[], Call> call) {
    int length = bodyLength(exchange, route.maxBody());
    Runnable release = budget.take(access, Math.max(length, SMALL_BODY));
    return new Body(
        length, body -> threads.execute(() -> run(route, call.apply(body), release)), release);
  }

  private Optional<Access> authenticate(Exchange exchange) {
    String header = exchange.header("Authorization");
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new RefusedException(
          Reason.UNAUTHENTICATED, "send a token, as 'Authorization: Bearer TOKEN'");
    }
    return users.find(
        header.substring(BEARER.length()).strip(), exchange.header(SignedIn.GATEWAY_HEADER));
  }

  /** Only a leader that has applied the log knows that a token is not a new user's. */
  private Body refuseStranger(Exchange exchange) {
    Driver driver = services.driver();
    if (users.known().isEmpty() || driver.runsJobs() || driver.leadsNoJob()) {
      throw new RefusedException(Reason.UNAUTHENTICATED, "the token is not a known user's");
    }
    Call call = new Call(exchange, Access.STRANGER, "", new byte[0]);
    Route asking = new Route("", 0, _ -> follower.answerStranger(exchange));
    Runnable release = budget.take(Access.STRANGER, SMALL_BODY);
    threads.execute(() -> run(asking, call, release));
    return Body.ignored();
  }

  private static int bodyLength(Exchange exchange, int max) {
    Json.check(exchange.header("Transfer-Encoding") == null, "a body needs a Content-Length");
    String header = exchange.header("Content-Length");
    long length = header == null ? 0 : Long.parseLong(header.strip());
    if (length > max) {
      throw new RefusedException(
          Reason.TOO_LARGE, "this route takes at most " + max + " bytes, not " + length);
    }
    return (int) length;
  }

  private void run(Route route, Call call, Runnable release) {
    try {
      respond(
          call.exchange(),
          largeBodies.inTurn(call.body().length, () -> route.action().apply(call)));
    } catch (RefusedException e) {
      if (e.refusal().reason() == Reason.FORBIDDEN) {
        requests.denied(call, e.refusal().message());
      }
      respond(call.exchange(), Json.refusal(e.refusal()));
    } catch (RuntimeException e) {
      respond(call.exchange(), Json.refusal(Call.failed(e).refusal()));
    } finally {
      release.run();
    }
  }

  private void respond(Exchange exchange, Response response) {
    services.metrics().httpAnswered(response.status());
    exchange.respond(
        response
            // The page calls the other members when its own stops. Tokens are never sent unasked.
            .withHeader("Access-Control-Allow-Origin", "*")
            .withHeader("Access-Control-Expose-Headers", Peers.TIME_HEADER)
            .withHeader(Release.HEADER, Release.CURRENT.toString())
            .withHeader(Peers.TIME_HEADER, Long.toString(services.driver().now().toEpochMilli()))
            .withHeader("Cache-Control", "no-store")
            .withHeader("X-Content-Type-Options", "nosniff"));
  }

  @Override
  public void close() {
    phases.close();
    threads.shutdownNow();
  }
}
