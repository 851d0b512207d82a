package dev.mayfly.platform;

import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.profile.PlatformJson;
import dev.mayfly.platform.profile.Profile;
import dev.mayfly.platform.server.PlatformServer;
import dev.mayfly.platform.server.PlatformSettings;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.http.ClearText;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

@Command(
    name = "platform",
    sortOptions = false,
    description = "Serve Lambda's Invoke API. docs/internals/stand-ins.md describes the settings.")
final class PlatformCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "For the log of faults.")
  Path folder;

  @Option(names = "--bind", paramLabel = "ADDRESS", description = "Default: ${DEFAULT-VALUE}.")
  String bind = "127.0.0.1";

  @Option(names = "--port", description = "For Invoke and admin calls. Default: a free one.")
  int port;

  @Option(names = "--link-port", description = "For hosts, who ask for it. Default: a free one.")
  int linkPort;

  @Option(names = "--host-timeout", description = "Drop a host silent for so long. Default: 20s.")
  Duration hostTimeout = Duration.ofSeconds(20);

  @Option(
      names = "--profile",
      paramLabel = "aws|FILE",
      description = "Lambda's limits, or a JSON profile. The options below override it.")
  @Nullable Path profileFile;

  private final Map<String, Object> overrides = new LinkedHashMap<>();

  @Option(names = "--workers", paramLabel = "N", description = "The concurrency limit.")
  void workers(int value) {
    overrides.put("workers", value);
  }

  @Option(names = "--lifetime", paramLabel = "10m")
  void lifetime(Duration value) {
    overrides.put("lifetime", value);
  }

  @Option(names = "--memory-mb", paramLabel = "2048")
  void memory(int value) {
    overrides.put("memoryMb", value);
  }

  @Option(names = "--function-memory-mb", split = ",", paramLabel = "NAME=MB")
  void functionMemory(Map<String, Integer> value) {
    overrides.put("functionMemoryMb", value);
  }

  @Option(names = "--mb-per-core", paramLabel = "1769")
  void memoryPerCore(int value) {
    overrides.put("mbPerCore", value);
  }

  @Option(names = "--disk-mb", paramLabel = "512")
  void disk(int value) {
    overrides.put("diskMb", value);
  }

  @Option(names = "--start-rate", paramLabel = "lambda|instant|N", description = "In 10 s.")
  void startRate(String value) {
    Map<String, Object> named = Map.of("lambda", Profile.LAMBDA_START_RATE, "instant", 0);
    overrides.put("startRate", named.getOrDefault(value, value));
  }

  @Option(names = "--cold-start", paramLabel = "100ms-1s")
  void coldStart(String value) {
    overrides.put("coldStart", value);
  }

  @Option(names = "--warm-for", paramLabel = "5m")
  void warmFor(Duration value) {
    overrides.put("warmFor", value);
  }

  @Option(names = "--retry-delays", paramLabel = "1m,2m")
  void retryDelays(String value) {
    overrides.put("retryDelays", value.isEmpty() ? List.of() : List.of(value.split(",", -1)));
  }

  @Option(names = "--bandwidth-mbit", paramLabel = "625")
  void bandwidth(double value) {
    overrides.put("bandwidthMbit", value);
  }

  @Option(names = "--slow-downloaders", paramLabel = "PERCENT")
  void slowDownloaders(String value) {
    overrides.put("slowDownloaders", value.replace("%", ""));
  }

  @Option(names = "--slow-downloader-mbit", paramLabel = "8")
  void slowDownloaderBandwidth(double value) {
    overrides.put("slowDownloaderMbit", value);
  }

  @Option(names = "--relay", arity = "0..1", description = "Allow injected cuts.")
  void relay(boolean value) {
    overrides.put("relay", value);
  }

  @Option(
      names = "--faults",
      paramLabel = "PERCENT",
      description = "The standard mix, such as 5%%.")
  void faults(String value) {
    overrides.put("faults", value);
  }

  @Option(names = "--faults-per", paramLabel = "invocation|attempt")
  void faultsPer(String value) {
    overrides.put("faultsPer", value);
  }

  @Option(names = "--fault-window", paramLabel = "60s")
  void faultWindow(Duration value) {
    overrides.put("faultWindow", value);
  }

  @Option(names = "--fault-duration", paramLabel = "5s-60s")
  void faultDuration(String value) {
    overrides.put("faultDuration", value);
  }

  @Option(names = "--broken-functions", split = ",", paramLabel = "NAME=missing|pending|inactive")
  void brokenFunctions(Map<String, String> value) {
    overrides.put("brokenFunctions", value);
  }

  @Option(names = "--seed", paramLabel = "N")
  void seed(long value) {
    overrides.put("seed", value);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Profile profile = fromFile();
    for (Map.Entry<String, Object> override : overrides.entrySet()) {
      profile = profile.with(override.getKey(), override.getValue());
    }
    Credentials keys = Credentials.fromEnvironment(System.getenv(), PlatformClient.KEY_PREFIX);
    ClearText.refuseOn(bind, System.getenv());
    Tls tls = Tls.fromEnvironment(System.getenv());
    var settings = new PlatformSettings(folder, bind, port, linkPort, hostTimeout, keys, tls);
    try (PlatformServer server = PlatformServer.start(settings, profile)) {
      System.out.println("ready " + server.uri());
      Thread.currentThread().join();
    }
    return 0;
  }

  private Profile fromFile() {
    if (profileFile == null) {
      return Profile.DEFAULT;
    }
    if (profileFile.toString().equals("aws")) {
      return Profile.AWS;
    }
    try {
      return Profile.DEFAULT.with(PlatformJson.MAPPER.readTree(profileFile.toFile()));
    } catch (JacksonException e) {
      throw new IllegalArgumentException(profileFile + ": " + PlatformJson.explain(e), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(profileFile + ": " + e.getMessage(), e);
    }
  }
}
