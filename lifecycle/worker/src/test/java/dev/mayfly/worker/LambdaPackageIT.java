package dev.mayfly.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.worker.lambda.Handler;
import dev.mayfly.worker.training.LoopbackRuntimeApi.Result;
import dev.mayfly.worker.training.LoopbackScheduler.Peer;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The Lambda package under AWS's own runtime interface client, whose native part needs Linux. */
@EnabledOnOs(OS.LINUX)
class LambdaPackageIT {
  @TempDir Path scratch;

  @Test
  void runsTasksUnderTheRuntimeInterfaceClient() throws Exception {
    Path root = unpack();
    Path temporary = scratch.resolve("mayfly-scratch");
    Files.createDirectories(temporary.resolve("left/over"));
    Map<String, String> environment =
        Map.of(
            "LAMBDA_TASK_ROOT", root.toString(),
            "_JAVA_OPTIONS", "-XX:TieredStopAtLevel=4 -Djava.io.tmpdir=" + temporary,
            "AWS_REGION", "us-east-1",
            "AWS_LAMBDA_FUNCTION_NAME", "mayfly-worker",
            "AWS_LAMBDA_FUNCTION_VERSION", "$LATEST",
            "AWS_LAMBDA_FUNCTION_MEMORY_SIZE", "1536",
            "AWS_LAMBDA_LOG_GROUP_NAME", "group",
            "AWS_LAMBDA_LOG_STREAM_NAME", "stream");
    String client =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> entry.contains("aws-lambda-java-") || entry.contains("awssdk"))
            .collect(Collectors.joining(File.pathSeparator));
    try (Stand stand =
        new Stand(
            scratch,
            environment,
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "--add-opens=java.base/java.util=ALL-UNNAMED",
            "-Duser.dir=" + root,
            "-cp",
            client,
            "com.amazonaws.services.lambda.runtime.api.client.AWSLambda",
            Handler.class.getName() + "::handleRequest")) {
      stand.api.invoke("\"something else\"", Duration.ofMinutes(1));
      Result refusal = stand.api.result();
      assertThat(refusal.kind()).isEqualTo("error");
      assertThat(refusal.body()).contains("Mayfly.BadPayload");

      try (Peer peer = stand.invoke(Duration.ofMinutes(1))) {
        assertThat(peer.hello().getMemoryMb()).isEqualTo(1536);
        assertThat(peer.hello().getTimeLeftMs()).isBetween(1L, 60_000L);
        peer.dismiss();
        assertThat(stand.api.result().body()).contains("\"ended\":\"dismissed\"");
      }
      try (Peer peer = stand.invoke(Duration.ofMinutes(1))) {
        assertThat(stand.describe(peer, "TieredStopAtLevel")).matches("4 .mayfly-job-\\d+.jar.");
        peer.dismiss();
        assertThat(stand.process.waitFor(Duration.ofSeconds(30))).isTrue();
      }
    }
  }

  private Path unpack() throws IOException {
    Path lib = Files.createDirectories(scratch.resolve("task/lib"));
    Path zip = Stand.TARGET.resolve(System.getProperty("jar") + "-lambda.zip");
    assertThat(Files.size(zip)).as("what Lambda takes as a direct upload").isLessThan(50_000_000);
    try (FileSystem archive = FileSystems.newFileSystem(zip);
        Stream<Path> jars = Files.list(archive.getPath("lib"))) {
      for (Path jar : jars.toList()) {
        Files.copy(jar, lib.resolve(jar.getFileName().toString()));
      }
    }
    return lib.getParent();
  }
}
