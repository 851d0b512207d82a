package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.signing.SigV4;
import dev.mayfly.storage.signing.UrlText;
import dev.mayfly.testports.TestPorts;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One MinIO process with four erasure-coded disks, or several with one each. */
final class Minio {
  private static final int DISKS = 4;
  private static final String POOL_FILE = ".minio.sys/pool.bin";
  private static final int VERSION_HEADER_BYTES = 48;

  final List<URI> endpoints = new ArrayList<>();
  final Map<Integer, Process> processes = new HashMap<>();
  private final Path folder;

  Minio(Path folder) {
    this.folder = folder;
  }

  Path folder() {
    return folder;
  }

  /** Starts one node or several, and returns a client of their bucket. */
  RemoteStore startAll(int nodes) throws IOException {
    launchAll(nodes);
    awaitStarted();
    RemoteStore store =
        Stores.open(Fixtures.settings(endpoints.toArray(URI[]::new)).withKind(StoreKind.MINIO));
    store.ensureBucket();
    return store;
  }

  /** The same, without waiting for them. */
  void launchAll(int nodes) throws IOException {
    Fixtures.require("minio");
    while (endpoints.size() < nodes) {
      endpoints.add(URI.create("http://127.0.0.1:" + TestPorts.reserve()));
    }
    // MinIO numbers its nodes in this order.
    endpoints.sort(Comparator.comparing(URI::getAuthority));
    for (int node = 0; node < nodes; node++) {
      start(node);
    }
  }

  /**
   * A node locks MinIO's own files as it starts, which may be after the others serve. If it is
   * killed then, no node can start for two minutes.
   */
  private void awaitStarted() throws IOException {
    Instant deadline = Instant.now().plus(RetryLimits.DEFAULT.total());
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (URI node : endpoints) {
        while (!isHealthy(http, node)) {
          assertThat(Instant.now()).as("the start of %s", node).isBefore(deadline);
          restartLosersOfThePoolFile();
          Thread.sleep(100);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while MinIO started");
    }
  }

  /** A new store's nodes all write that file, and MinIO may exit if they meet. */
  private void restartLosersOfThePoolFile() throws IOException {
    for (int node = 0; node < endpoints.size(); node++) {
      if (!processes.get(node).isAlive()) {
        assertThat(folder.resolve(node + ".log")).content().contains(POOL_FILE);
        start(node);
      }
    }
  }

  /**
   * Whether the first two disks have the same version of MinIO's list of pools, without which their
   * nodes can't start alone. A first start may leave one disk with none, or with another.
   */
  boolean firstTwoCanStartAlone() throws IOException {
    List<byte[]> versions = new ArrayList<>();
    for (int disk = 0; disk < 2; disk++) {
      Path copy = poolFile(disk).resolve("xl.meta");
      if (!Files.exists(copy)) {
        return false;
      }
      versions.add(Arrays.copyOf(Files.readAllBytes(copy), VERSION_HEADER_BYTES));
    }
    return Arrays.equals(versions.getFirst(), versions.getLast());
  }

  /** The folder in which a disk keeps MinIO's list of pools. */
  Path poolFile(int disk) {
    return disk(disk).resolve(POOL_FILE);
  }

  private static boolean isHealthy(HttpClient http, URI node) throws InterruptedException {
    var request = HttpRequest.newBuilder(node.resolve("/minio/health/cluster")).build();
    try {
      return http.send(request, BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException notYet) {
      return false;
    }
  }

  void start(int node) throws IOException {
    var minio =
        new ProcessBuilder(
            Fixtures.program("minio").orElseThrow().toString(),
            "server",
            "--certs-dir",
            folder.resolve("certs").toString(),
            "--address",
            endpoints.get(node).getAuthority());
    for (int i = 0; i < Math.max(DISKS, endpoints.size()); i++) {
      minio.command().add((endpoints.size() == 1 ? "" : endpoints.get(i).toString()) + disk(i));
    }
    minio
        .environment()
        .putAll(
            Map.of(
                "MINIO_CI_CD",
                "1",
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off",
                "MINIO_FS_OSYNC",
                "off",
                "MINIO_CONN_USER_TIMEOUT",
                "2s",
                // In a container, MinIO takes no address on loopback for its own unless it is told.
                "_MINIO_SERVER_LOCAL",
                endpoints.get(node).getAuthority(),
                "MINIO_ROOT_USER",
                Fixtures.KEYS.accessKey(),
                "MINIO_ROOT_PASSWORD",
                Fixtures.KEYS.secretKey()));
    processes.put(
        node,
        minio
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(node + ".log").toFile())
            .start());
  }

  /** Temporary keys that are allowed these actions and no others. */
  Credentials keysThatMayOnly(String... actions) throws IOException, InterruptedException {
    String statement =
        "{\"Effect\":\"Allow\",\"Action\":[\"%s\"],\"Resource\":[\"arn:aws:s3:::*\"]}";
    return keysWith(Stream.of(actions).map(action -> statement.replace("%s", action)));
  }

  /** Temporary keys that may list one folder and count the disks, and perhaps inspect them. */
  Credentials keysThatMayOnlyList(String folder, boolean inspects)
      throws IOException, InterruptedException {
    String statement =
        """
        {"Effect":"Allow","Action":["s3:ListBucket"],"Resource":["arn:aws:s3:::*"],
        "Condition":{"StringLike":{"s3:prefix":["%s*"]}}}\
        """;
    return keysWith(
        Stream.of(
            statement.replace("%s", folder),
            "{\"Effect\":\"Allow\",\"Action\":[\"admin:StorageInfo\"%s]}"
                .formatted(inspects ? ",\"admin:*\"" : "")));
  }

  private Credentials keysWith(Stream<String> statements) throws IOException, InterruptedException {
    String policy =
        statements.collect(joining(",", "{\"Version\":\"2012-10-17\",\"Statement\":[", "]}"));
    String form = "Action=AssumeRole&Version=2011-06-15&Policy=" + UrlText.encode(policy);
    URI node = endpoints.getFirst();
    var headers =
        Map.of("host", node.getAuthority(), "content-type", "application/x-www-form-urlencoded");
    var unsigned =
        new SigV4.Request("POST", "/", "", headers, SigV4.sha256Hex(form.getBytes(UTF_8)));
    var signed =
        new SigV4(Fixtures.KEYS, StorageSettings.DEFAULT_REGION, "sts")
            .sign(unsigned, Instant.now());
    signed.remove("host");
    var request = HttpRequest.newBuilder(node.resolve("/")).POST(BodyPublishers.ofString(form));
    signed.forEach(request::header);
    try (HttpClient http = HttpClient.newHttpClient()) {
      String reply = http.send(request.build(), BodyHandlers.ofString()).body();
      return new Credentials(
          field(reply, "AccessKeyId"),
          field(reply, "SecretAccessKey"),
          field(reply, "SessionToken"));
    }
  }

  private static String field(String xml, String name) {
    assertThat(xml).contains("<" + name + ">");
    return xml.split("</?" + name + ">", -1)[1];
  }

  /** Kills a node, and takes away the disk of the same number. */
  void killAndEmpty(int node) throws Exception {
    kill(node);
    Files.move(disk(node), folder.resolve("lost-" + UUID.randomUUID()));
  }

  void kill(int node) throws InterruptedException {
    assertThat(processes.get(node).destroyForcibly().waitFor()).isEqualTo(137);
  }

  /** Sends a node a signal, such as STOP. */
  void signal(int node, String signal) throws Exception {
    Fixtures.run(
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes.get(node).pid()));
  }

  /** Waits until each node's writes reach all disks, which takes seconds after any has started. */
  void awaitEveryDisk() throws IOException, InterruptedException {
    for (URI endpoint : endpoints) {
      try (RemoteStore node = Stores.open(Fixtures.settings(endpoint))) {
        while (!reachesEveryDisk(node)) {
          Thread.sleep(200);
        }
      }
    }
  }

  private boolean reachesEveryDisk(RemoteStore node) throws IOException {
    String key = "probes/" + UUID.randomUUID();
    node.put(key, new byte[1]);
    return IntStream.range(0, endpoints.size()).allMatch(disk -> Files.exists(stored(disk, key)));
  }

  /** The folder in which a disk keeps an object. */
  Path stored(int disk, String key) {
    return disk(disk).resolve(Fixtures.BUCKET).resolve(key);
  }

  /** Gives one disk numbered copies of a small object, as if it had missed their deletion. */
  void leave(int disk, String model, String prefix, int count) throws IOException {
    for (int number = 0; number < count; number++) {
      Path copy = Files.createDirectories(stored(disk, prefix + number));
      Files.copy(stored(disk, model).resolve("xl.meta"), copy.resolve("xl.meta"));
    }
  }

  void stopAll() throws InterruptedException {
    for (Process process : processes.values()) {
      process.destroyForcibly().waitFor();
    }
  }

  /** Writes the objects numbered from {@code from}, and checks all of those below {@code to}. */
  static void writeAndCheck(ObjectStore store, String prefix, int from, int to) throws IOException {
    for (int i = from; i < to; i++) {
      store.put(prefix + i, Fixtures.random(i * 50_000));
    }
    for (int i = 0; i < to; i++) {
      assertThat(store.get(prefix + i)).isEqualTo(Fixtures.random(i * 50_000));
    }
    assertThat(store.list(prefix)).hasSize(to);
  }

  private Path disk(int number) {
    return folder.resolve("disk" + number);
  }
}
