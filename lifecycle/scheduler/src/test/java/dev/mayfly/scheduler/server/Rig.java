package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.UserList;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.members.MajorityTime;
import dev.mayfly.scheduler.server.members.MemberAddress;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Schedulers in this process, on real ports and real logs, with a store in memory. */
final class Rig implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(30);
  static final String SECRET = "the cluster's secret";
  static final String ANA = "token-of-ana";
  static final String BEN = "token-of-ben";
  static final String ADMIN = "token-of-root";
  static final String HOST = "127.0.0.1";

  final MemoryStore store = new MemoryStore();
  final ScriptedPlatform platform = new ScriptedPlatform();
  final Map<String, String> environment = new HashMap<>();
  final Map<Integer, Duration> clockErrors = new ConcurrentHashMap<>();

  /** The file of the members that start from now on. */
  Path users;

  /** While this is false, the schedulers' calls to storage hang. */
  volatile boolean storageAnswers = true;

  private final Path dir;
  private final List<String> options;
  private final List<String> members = new ArrayList<>();
  private final Scheduler[] running;
  private final Queue<Throwable> fatal = new ConcurrentLinkedQueue<>();
  private final Queue<ScriptedWorker> workers = new ConcurrentLinkedQueue<>();
  private HttpClient http;

  /** Prepares a cluster without starting it. */
  Rig(Path dir, int size, String... options) throws IOException {
    this.dir = dir;
    this.options = List.of(options);
    running = new Scheduler[size];
    environment.put("MAYFLY_CLUSTER_SECRET", SECRET);
    environment.put("MAYFLY_PLATFORM_ACCESS_KEY", "platform-access");
    environment.put("MAYFLY_PLATFORM_SECRET_KEY", "platform-secret");
    users =
        Files.write(
            dir.resolve("users"),
            List.of("# users", user("ana", ANA), user("ben", BEN), user("root", ADMIN) + " admin"));
    for (int i = 0; i < size; i++) {
      members.add(
          "s%d=%s:%d:%d:%d"
              .formatted(i, HOST, TestPorts.reserve(), TestPorts.reserve(), TestPorts.reserve()));
    }
  }

  static Rig started(Path dir, int size, String... options) throws Exception {
    return new Rig(dir, size, options).startAll();
  }

  static String user(String name, String token) {
    return name + " " + hashOf(token);
  }

  static String hashOf(String token) {
    return HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
  }

  void addUser(String name, String token, UserList.Trust trust) throws Exception {
    change(new UserList.Change(UserList.Action.ADD, name, trust, hashOf(token)));
  }

  /** With the cluster's secret. */
  UserList change(UserList.Change change) throws Exception {
    ApiClient operator = api(leader()).as(new Tickets(SECRET).operatorSecret());
    operator.statusOnceAvailable("/v1/users");
    return ApiClient.parse(operator.send("POST", "/v1/users", change), UserList.class);
  }

  Rig startAll() throws Exception {
    for (int i = 0; i < running.length; i++) {
      start(i);
    }
    leader();
    return this;
  }

  List<String> arguments(int member) {
    List<String> arguments = new ArrayList<>();
    members.forEach(address -> arguments.add("--member=" + address));
    arguments.add("--id=s" + member);
    arguments.add("--dir=" + dir.resolve("s" + member));
    arguments.add("--audit=" + auditFile(member));
    arguments.add("--users=" + users);
    arguments.add("--platform=" + platform.uri());
    // Scripted workers speak only when a test tells them to.
    arguments.addAll(
        List.of("--lease=5m", "--idle-timeout=5m", "--stuck-after=5m", "--no-remedies"));
    arguments.add("--disk-reserve-bytes=1");
    arguments.addAll(options);
    return arguments;
  }

  void start(int member, String... more) throws IOException {
    SchedulerOptions parsed = new SchedulerOptions();
    List<String> arguments = arguments(member);
    arguments.addAll(List.of(more));
    parsed.parser().parseArgs(arguments.toArray(String[]::new));
    running[member] =
        Scheduler.start(
            parsed,
            environment,
            new MajorityTime(
                () -> Instant.now().plus(clockErrors.getOrDefault(member, Duration.ZERO)),
                System::nanoTime,
                parsed.members.size()),
            gatedStore(),
            fatal::add);
  }

  private ObjectStore gatedStore() {
    InvocationHandler gate =
        (_, method, arguments) -> {
          try {
            while (!storageAnswers) {
              Thread.sleep(10);
            }
            return method.invoke(store, arguments);
          } catch (InterruptedException e) {
            throw new InterruptedIOException();
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {ObjectStore.class};
    return (ObjectStore) Proxy.newProxyInstance(Rig.class.getClassLoader(), types, gate);
  }

  Driver driver(int member) {
    return running[member].driver();
  }

  void stop(int member) {
    running[member].close();
    running[member] = null;
  }

  /** Waits until a member leads. */
  int leader() throws Exception {
    int[] found = {-1};
    eventually(
        "a leader",
        () -> {
          found[0] =
              IntStream.range(0, running.length)
                  .filter(member -> running[member] != null && status(member).leader())
                  .findAny()
                  .orElse(-1);
          return found[0] >= 0;
        });
    return found[0];
  }

  MemberStatus status(int member) {
    return api(member).as(null).get("/v1/member", MemberStatus.class);
  }

  synchronized ApiClient api(int member) {
    if (http == null) {
      try {
        http =
            HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(Tls.fromEnvironment(environment).clientContext())
                .build();
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }
    return new ApiClient(http, running[member].url(), ANA);
  }

  MemberAddress address(int member) {
    return MemberAddress.parse(members.get(member));
  }

  Socket dial(int member) throws IOException {
    return new Socket(InetAddress.ofLiteral(HOST), address(member).workerPort());
  }

  /** A worker that has not dialled yet. The rig closes it. */
  ScriptedWorker worker(String ticket) {
    ScriptedWorker worker = new ScriptedWorker(ticket);
    workers.add(worker);
    return worker;
  }

  /** A worker with a good ticket, which nobody invoked. */
  ScriptedWorker worker() {
    return worker(ticket(SECRET, Instant.now().plusSeconds(600)));
  }

  ScriptedWorker welcomedWorker(int member) throws IOException {
    ScriptedWorker worker = worker();
    assertThat(worker.greet(dial(member)).hasWelcome()).isTrue();
    return worker;
  }

  static String ticket(String secret, Instant expires) {
    long invocation = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return new Tickets(secret).sign(new Tickets.Ticket(invocation, expires));
  }

  /** So that none of them takes a later test's task. */
  void closeWorkers() throws IOException {
    for (ScriptedWorker worker : workers) {
      worker.close();
    }
  }

  /** The index of the newest snapshot on any member's disk, or -1. */
  long newestSnapshot() throws IOException {
    try (Stream<Path> files = Files.walk(dir)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("snapshot\\.\\d+_\\d+"))
          .mapToLong(name -> Long.parseLong(name.substring(name.indexOf('_') + 1)))
          .max()
          .orElse(-1);
    } catch (UncheckedIOException deletedMeanwhile) {
      return newestSnapshot();
    }
  }

  Path auditFile(int member) {
    return dir.resolve("audit-" + member);
  }

  /** A member's audit lines of one kind. */
  List<JsonNode> audit(int member, String record) throws IOException {
    return Files.readAllLines(auditFile(member)).stream()
        .map(ApiClient.JSON::readTree)
        .filter(line -> line.get("record").asString().equals(record))
        .toList();
  }

  static void eventually(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadline).as("waiting for " + what).isNegative();
      Thread.sleep(20);
    }
  }

  @Override
  public void close() throws IOException {
    List<Throwable> failures = List.copyOf(fatal);
    closeWorkers();
    IntStream.range(0, running.length)
        .parallel()
        .filter(i -> running[i] != null)
        .forEach(this::stop);
    platform.close();
    if (http != null) {
      http.shutdownNow();
    }
    assertThat(failures).isEmpty();
  }
}
