package dev.mayfly.platform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.PlatformClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.lambda.LambdaClient;
import software.amazon.awssdk.services.lambda.model.InvocationType;
import software.amazon.awssdk.services.lambda.model.InvokeResponse;

/** A platform and its hosts as real processes, with AWS's own client to call them. */
final class Rig implements AutoCloseable {
  static final String ACCESS_KEY = "test-key";
  static final String SECRET_KEY = "test-platform-secret";
  static final String CLASS_PATH = System.getProperty("java.class.path");
  static final List<String> JAVA =
      List.of(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED");

  final Map<String, String> environment =
      new HashMap<>(
          Map.of(
              "MAYFLY_PLATFORM_ACCESS_KEY",
              ACCESS_KEY,
              "MAYFLY_PLATFORM_SECRET_KEY",
              SECRET_KEY,
              "MAYFLY_CLUSTER_SECRET",
              "test-cluster-secret",
              "MAYFLY_STORAGE_BUCKET",
              "test-bucket"));
  final Path folder;
  Process platform;
  URI uri;
  PlatformClient admin;
  private LambdaClient lambda;
  private final List<Process> processes = new ArrayList<>();

  Rig(Path folder) {
    this.folder = folder;
  }

  Rig startPlatform(String... options) throws IOException {
    String port = uri == null ? "0" : String.valueOf(uri.getPort());
    platform = spawn("platform", "platform", join(List.of("--port", port), List.of(options)));
    uri = URI.create(awaitReady(platform, "platform"));
    admin = new PlatformClient(uri, environment);
    return this;
  }

  Process startHost(String name) throws IOException {
    String classes =
        Path.of(
                URI.create(
                    FakeFunction.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString()))
            .toString();
    return startHost(name, join(JAVA, List.of("-cp", classes, FakeFunction.class.getName())));
  }

  Process startHost(String name, List<String> worker) throws IOException {
    Process host = spawnHost(name, worker);
    awaitReady(host, name);
    return host;
  }

  Process spawnHost(String name, List<String> worker) throws IOException {
    List<String> options = List.of("--name", name, "--platform", uri.toString(), "--");
    return spawn("host", name, join(options, worker));
  }

  Process spawn(String role, String name, List<String> options) throws IOException {
    List<String> main =
        List.of(
            "-cp", CLASS_PATH, PlatformMain.class.getName(), role, "--dir=" + folder.resolve(name));
    ProcessBuilder builder =
        new ProcessBuilder(join(join(JAVA, main), options))
            .redirectError(folder.resolve(name + ".log").toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  String log(String name) throws IOException {
    return Files.readString(folder.resolve(name + ".log"));
  }

  private String awaitReady(Process process, String name) throws IOException {
    String line = process.inputReader().readLine();
    assertThat(line).as(log(name)).startsWith("ready ");
    return line.substring("ready ".length());
  }

  LambdaClient lambda(String secret) {
    return LambdaClient.builder()
        .endpointOverride(uri)
        .region(Region.EU_WEST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, secret)))
        .overrideConfiguration(settings -> settings.retryStrategy(AwsRetryStrategy.doNotRetry()))
        .build();
  }

  synchronized LambdaClient lambda() {
    if (lambda == null) {
      lambda = lambda(SECRET_KEY);
    }
    return lambda;
  }

  InvokeResponse invoke(InvocationType type, String command) {
    SdkBytes payload = SdkBytes.fromUtf8String('"' + command + '"');
    return lambda()
        .invoke(call -> call.functionName("worker").invocationType(type).payload(payload));
  }

  InvokeResponse invoke(String command) {
    return invoke(InvocationType.REQUEST_RESPONSE, command);
  }

  CompletableFuture<InvokeResponse> invokeInBackground(String command) {
    return CompletableFuture.supplyAsync(() -> invoke(command), Thread::startVirtualThread);
  }

  String answerTo(String command) {
    return answer(invoke(command));
  }

  static String answer(InvokeResponse response) {
    assertThat(response.functionError()).as(response.payload().asUtf8String()).isNull();
    return response.payload().asUtf8String();
  }

  static String error(InvokeResponse response) {
    assertThat(response.functionError()).isEqualTo("Unhandled");
    return response.payload().asUtf8String();
  }

  List<InvocationView> working() throws IOException {
    return admin.invocations().stream().filter(InvocationView::working).toList();
  }

  List<InvocationView> awaitWorking(int count) throws Exception {
    await(count + " working", () -> working().size() == count);
    return working();
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long giveUp = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - giveUp).as("waiting for " + what).isNegative();
      Thread.sleep(10);
    }
  }

  /** The kernel's letter for a process: T if stopped, Z if dead but not reaped, or X if gone. */
  static char state(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      return stat.charAt(stat.lastIndexOf(')') + 2);
    } catch (IOException gone) {
      return 'X';
    }
  }

  static boolean dead(long pid) {
    return "XZ".indexOf(state(pid)) >= 0;
  }

  static List<String> join(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    if (lambda != null) {
      lambda.close();
    }
  }
}
