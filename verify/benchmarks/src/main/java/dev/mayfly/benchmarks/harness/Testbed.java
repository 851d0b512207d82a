package dev.mayfly.benchmarks.harness;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster that a benchmark runs on: a temporary local one, or one that the user names. */
public final class Testbed implements AutoCloseable {
  private final MayflyClient client;
  private final Profile profile;
  private final PlatformClient platform;
  private final @Nullable LocalCluster local;
  private final Path scratch;
  private final Path folder;
  private final boolean keep;
  private final boolean temporary;
  private final Thread onInterrupt = new Thread(this::release);

  private Testbed(
      Options options,
      Path scratch,
      @Nullable LocalCluster local,
      Profile profile,
      PlatformClient platform)
      throws IOException {
    this.client = MayflyClient.connect(profile);
    this.profile = profile;
    this.platform = platform;
    this.local = local;
    this.scratch = scratch;
    folder = Objects.requireNonNullElse(options.cluster, scratch.resolve("cluster"));
    keep = options.keep;
    temporary = options.cluster == null;
    Runtime.getRuntime().addShutdownHook(onInterrupt);
  }

  /** Starts a cluster to the specification, unless the options name one. */
  public static Testbed open(Options options, ClusterSpec.Builder spec) throws IOException {
    return open(options, spec, _ -> {});
  }

  /** The same, and first tells {@code starting} the folder of a cluster that it starts. */
  public static Testbed open(Options options, ClusterSpec.Builder spec, Consumer<Path> starting)
      throws IOException {
    Path scratch = Files.createTempDirectory("mayfly-bench-");
    if (options.cluster == null) {
      starting.accept(scratch.resolve("cluster"));
    }
    if (options.cluster != null && options.platform != null) {
      Profile profile = Profile.read(options.cluster);
      Map<String, String> keys = new HashMap<>(profile.environment());
      keys.putAll(System.getenv());
      return new Testbed(
          options, scratch, null, profile, new PlatformClient(options.platform, keys));
    }
    LocalCluster local =
        options.cluster == null
            ? LocalCluster.up(scratch.resolve("cluster"), options.build(spec))
            : LocalCluster.open(options.cluster);
    return new Testbed(
        options,
        scratch,
        local,
        local.profile(),
        new PlatformClient(local.url("platform"), local.environment()));
  }

  public MayflyClient client() {
    return client;
  }

  public Profile profile() {
    return profile;
  }

  /** What the cluster trusts, and its key if that is on this machine. */
  public Tls tls() throws IOException {
    return Tls.fromEnvironment(local == null ? profile.environment() : local.environment());
  }

  /** What commands take as {@code --cluster}. */
  public Path folder() {
    return folder;
  }

  public boolean isLocal() {
    return local != null;
  }

  public PlatformClient platform() {
    return platform;
  }

  /** The cluster's processes, which must be on this machine. */
  public LocalCluster local() {
    if (local == null) {
      throw new IllegalArgumentException(
          "this needs a cluster whose processes run on this machine");
    }
    return local;
  }

  /** Compares a result's files with the right answer, and returns their number of rows. */
  public interface Check {
    int check(List<Path> files) throws IOException;
  }

  /** Downloads a result, checks it and returns its number of rows. */
  public int check(String output, Check answer) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "result");
    try {
      return answer.check(client.download(output, folder));
    } finally {
      deleteTree(folder);
    }
  }

  /** Downloads a small result, and returns the lines of all its files. */
  public List<String> lines(String output) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "result");
    List<String> lines = new ArrayList<>();
    for (Path file : client.download(output, folder)) {
      lines.addAll(Files.readAllLines(file));
    }
    deleteTree(folder);
    return lines;
  }

  /** Waits until no invocation is running, so that the meter is final, and returns the meter. */
  public Meter awaitIdle() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(3));
    while (true) {
      Meter meter = platform.meter();
      if (meter.running() == 0) {
        return meter;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            meter.running() + " workers still run three minutes after the job's end");
      }
      Thread.sleep(50);
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(onInterrupt);
    release();
  }

  private void release() {
    client.close();
    try {
      if (local != null && temporary) {
        local.down();
      }
      if (keep) {
        Report.progress("The logs are in %s", scratch);
      } else {
        deleteTree(scratch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes a folder and all in it, if it exists. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }
}
