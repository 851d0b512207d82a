package dev.mayfly.scheduler.server;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.mayfly.http.HttpServer;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.replication.LogSettings;
import dev.mayfly.replication.LogTls;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.server.chores.AbandonedJobs;
import dev.mayfly.scheduler.server.chores.ChoreRunner;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.chores.TimelineArchive;
import dev.mayfly.scheduler.server.http.Api;
import dev.mayfly.scheduler.server.http.RequestLog;
import dev.mayfly.scheduler.server.http.UserKeeper;
import dev.mayfly.scheduler.server.http.Users;
import dev.mayfly.scheduler.server.incidents.IncidentBook;
import dev.mayfly.scheduler.server.incidents.OutageWatch;
import dev.mayfly.scheduler.server.invoker.InvokerSettings;
import dev.mayfly.scheduler.server.invoker.LambdaInvoker;
import dev.mayfly.scheduler.server.loop.AccessLog;
import dev.mayfly.scheduler.server.loop.AuditTrail;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.Outside;
import dev.mayfly.scheduler.server.members.Directory;
import dev.mayfly.scheduler.server.members.MajorityTime;
import dev.mayfly.scheduler.server.members.MemberAddress;
import dev.mayfly.scheduler.server.members.Peers;
import dev.mayfly.scheduler.server.metrics.MeteredStore;
import dev.mayfly.scheduler.server.metrics.Metrics;
import dev.mayfly.scheduler.server.upgrade.Upgrade;
import dev.mayfly.scheduler.server.workers.WorkerPort;
import dev.mayfly.storage.AnyBucket;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.http.ClearText;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.minio.NodeWatch;
import dev.mayfly.storage.s3.ScratchBuckets;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running member: builds the parts, joins them, and closes them in reverse. */
final class Scheduler implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
  private static final String SECRET = "MAYFLY_CLUSTER_SECRET";

  private final SchedulerOptions options;
  private final Settings settings;
  private final String secret;
  private final Tickets tickets;
  private final Tls tls;
  private final Credentials platformKeys;
  private final Directory directory;
  private final CompletableFuture<Driver> running = new CompletableFuture<>();
  private final MemberClock clock;
  private final MajorityTime majorityTime;
  private final Metrics metrics = new Metrics();

  /** The log is opened with the driver, whose invoker needs the log's list of members. */
  private final CompletableFuture<ReplicatedLog> openLog = new CompletableFuture<>();

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  private Scheduler(
      SchedulerOptions options, Map<String, String> environment, MajorityTime majorityTime) {
    this.options = options;
    clock =
        new MemberClock(
            majorityTime, System::nanoTime, () -> running.isDone() && running.join().runsJobs());
    this.majorityTime = majorityTime;
    settings = options.settings.toSettings();
    secret = environment.getOrDefault(SECRET, "");
    if (secret.isEmpty()) {
      throw new IllegalArgumentException("the environment variable " + SECRET + " is not set");
    }
    tickets = new Tickets(secret);
    ClearText.refuseOn(options.bind, environment);
    tls = Tls.fromEnvironment(environment);
    platformKeys = Credentials.fromEnvironment(environment, "MAYFLY_PLATFORM");
    directory =
        new Directory(
            options.self().name(),
            options.members,
            options.dialAddresses(),
            tls.keystore() != null,
            () -> openLog.join().status());
  }

  /**
   * Returns once every port listens, which may be before any member leads.
   *
   * @param fatal is called if the member can no longer be trusted, and must stop it
   */
  static Scheduler start(
      SchedulerOptions options,
      Map<String, String> environment,
      MajorityTime majorityTime,
      ObjectStore store,
      Consumer<Throwable> fatal)
      throws IOException {
    // `up` has checked the store of a cluster on one machine.
    if (store instanceof RemoteStore remote && !ClearText.isLoopback(options.bind)) {
      remote.settings().endpoints().forEach(url -> ClearText.refuseTo(url, environment));
    }
    if (store instanceof RemoteStore remote) {
      ScratchBuckets.check(remote.settings(), options.settings.scratchBuckets);
    }
    Scheduler scheduler = new Scheduler(options, environment, majorityTime);
    try {
      scheduler.startParts(
          new MeteredStore(store, scheduler.metrics), scheduler.watchNodes(store), fatal);
    } catch (IOException | RuntimeException e) {
      scheduler.close();
      throw e;
    }
    return scheduler;
  }

  /** Returns what names the store's silent nodes while this member leads. */
  private Supplier<List<String>> watchNodes(ObjectStore store) {
    return store instanceof RemoteStore s3
        ? own(NodeWatch.start(s3.settings(), () -> running.isDone() && running.join().leads()))
            ::silent
        : List::of;
  }

  private void startParts(
      ObjectStore store, Supplier<List<String>> silentNodes, Consumer<Throwable> fatal)
      throws IOException {
    Users users = new Users(options.users, tickets);
    Files.createDirectories(options.dir);
    Upgrade.check(options.dir, logSettings());
    LambdaInvoker invoker = own(new LambdaInvoker(platform(), settings, this::invocation));
    StoredOutputs outputs = new StoredOutputs(store, options.sharedFolders());
    Outside outside =
        new Outside(invoker::invoke, own(new ChoreRunner(new AnyBucket(store), outputs))::start);
    AuditTrail audit = options.audit == null ? null : own(new AuditTrail(options.audit));
    Driver driver =
        own(
            new Driver(
                settings,
                options.actions(),
                tickets.clusterId(),
                clock,
                outside,
                metrics,
                audit,
                new AccessLog(options.dir.resolve("access.jsonl")),
                fatal));
    running.complete(driver);
    driver.dateCommitsBy(majorityTime);
    Peers peers = own(new Peers(tls));
    var time = new LeadersTime(clock, peers, options.dir.resolve("clock-offset"));
    List<String> others = directory.configuredUrlsOfOthers();
    if (!others.isEmpty()) {
      time.recall(others);
      driver.beforeLeading(() -> time.settle(others));
    }
    ReplicatedLog log =
        own(ReplicatedLog.open(logSettings(), new Upgrade(driver.listener(), openLog)));
    openLog.complete(log);
    own(
        WorkerPort.open(
            workerPort(), new WorkerPort.Services(driver, tickets, directory, clock, metrics)));
    if (!others.isEmpty()) {
      own(time).follow(directory, () -> driver.leadsNoJob() && majorityTime.isChecked());
      own(majorityTime).watch(directory, peers);
    }
    var incidents = new IncidentBook(options.dir.resolve("incidents.json"));
    own(new OutageWatch(driver, log, directory, incidents, options.dir.resolve("last-led")));
    UserKeeper keeper = own(new UserKeeper(users, driver, log, store, tickets));
    Api.Services services =
        new Api.Services(
            driver,
            log,
            directory,
            peers,
            majorityTime,
            outputs,
            own(new TimelineArchive(driver, store)),
            own(AbandonedJobs.ofGateways(driver, options.clientTimeout)),
            options.limits(),
            silentNodes,
            incidents,
            options.gatewayOrigins(),
            metrics);
    own(
        HttpServer.start(
            HttpServer.Options.of("api", options.bind, options.self().httpPort())
                .withTls(tls.serverContext()),
            own(
                new Api(
                    services,
                    users,
                    keeper,
                    time::isOwn,
                    new RequestLog(options.dir, driver::now)))));
    driver.start(log);
  }

  Driver driver() {
    return running.join();
  }

  /** The address of this member's API and web page. */
  String url() {
    return directory.ownUrl();
  }

  private Invocation invocation(long number) {
    Instant expires = clock.instant().plus(settings.dialTimeout());
    return new Invocation(
        tickets.sign(new Tickets.Ticket(number, expires)), directory.forWorkers());
  }

  private InvokerSettings platform() throws IOException {
    return new InvokerSettings(
        options.platform,
        options.platformRegion,
        options.invocationType == SchedulerOptions.InvocationType.EVENT,
        platformKeys,
        tls.serviceTrust(),
        TlsLibrary.forKeys(tls.keyManagers()),
        majorityTime.forSigning());
  }

  private LogSettings logSettings() throws IOException {
    return new LogSettings(
        options.id,
        options.members.stream().map(MemberAddress::log).toList(),
        options.dir.resolve("raft"),
        options.bind,
        secret,
        logTls(),
        options.logTuning());
  }

  private @Nullable LogTls logTls() throws IOException {
    KeyManagerFactory keys = tls.keyManagers();
    return keys == null ? null : new LogTls(keys.getKeyManagers()[0], tls.clusterTrust());
  }

  private WorkerPort.Options workerPort() throws IOException {
    int openCalls =
        options.invocationType == SchedulerOptions.InvocationType.EVENT ? 0 : settings.slots();
    long descriptors =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    Duration silence =
        Collections.max(List.of(options.silenceTimeout, settings.lease().multipliedBy(3)));
    KeyManagerFactory keys = tls.keyManagers();
    return new WorkerPort.Options(
        new InetSocketAddress(options.bind, options.self().workerPort()),
        keys == null
            ? null
            : SslContextBuilder.forServer(keys).sslProvider(TlsLibrary.forKeys(keys)).build(),
        WorkerPort.mostConnections(settings.slots(), descriptors, openCalls),
        options.helloTimeout,
        silence);
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  @Override
  public synchronized void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("while stopping", e);
      }
    }
  }
}
