package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.server.faults.FaultProfile;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** What the tests of this module share. */
final class Fixtures {
  static final Credentials KEYS = new Credentials("tester", "a-secret-for-tests");
  static final String BUCKET = "bucket";
  static final RetryLimits BRIEF = new RetryLimits(Duration.ofSeconds(5), Duration.ZERO);

  private Fixtures() {}

  static StorageSettings settings(URI... endpoints) {
    return new StorageSettings(List.of(endpoints), BUCKET, KEYS).withKind(StoreKind.BUNDLED);
  }

  static StorageServer server(Path folder, String profile) throws IOException {
    var server =
        StorageServer.start(
            folder,
            KEYS,
            StorageServer.options("127.0.0.1", 0).withThreads(2),
            FaultProfile.parse(profile),
            7);
    server.createBucket(BUCKET);
    return server;
  }

  static byte[] random(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  static void upload(ObjectStore store, String key, byte[] bytes) throws IOException {
    try (ObjectStore.Upload upload = store.upload(key)) {
      upload.write(bytes);
      upload.commit();
    }
  }

  /** Stores it as the command does, with the checksums of its blocks, and returns its ETag. */
  static String putAsAFile(ObjectStore store, String key, byte[] bytes) throws IOException {
    try (ObjectStore.Upload upload = store.upload(key)) {
      upload.preview(new ByteArrayInputStream(bytes), bytes.length);
      upload.write(bytes);
      upload.stage();
      return upload.commit();
    }
  }

  static List<String> keys(ObjectStore store, String prefix) throws IOException {
    return store.list(prefix).stream().map(ObjectInfo::key).toList();
  }

  static String jdkTool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  /** Skips a test if a program is missing, except in CI, where the test fails. */
  static void require(String name) throws IOException {
    assumeTrue(
        program(name).isPresent() || Boolean.getBoolean("mayfly.ci"), name + " must be installed");
    assertThat(program(name)).as(name + " must be installed").isPresent();
  }

  /** Looks on the PATH, and then in the project's {@code .tools} folder. */
  static Optional<Path> program(String name) throws IOException {
    List<Path> folders =
        new ArrayList<>(
            Stream.of(System.getenv("PATH").split(File.pathSeparator, -1)).map(Path::of).toList());
    Path tools = Path.of(System.getProperty("mayfly.home", "."), ".tools");
    if (Files.isDirectory(tools)) {
      try (Stream<Path> installed = Files.list(tools)) {
        installed.forEach(tool -> folders.add(tool.resolve("bin")));
      }
    }
    return folders.stream()
        .map(folder -> folder.resolve(name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  static String run(ProcessBuilder command) throws Exception {
    Process process = command.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
