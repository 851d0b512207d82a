package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The real program: killed, short of disk, and over TLS. */
@Timeout(120)
class ProcessTest {
  @TempDir Path folder;
  private final Map<String, String> environment =
      Fixtures.settings(URI.create("http://127.0.0.1:1")).toEnvironment();
  private Process process;

  @AfterEach
  void kill() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Test
  void keepsEveryAcknowledgedObjectThroughAKill() throws Exception {
    var acknowledged = new ConcurrentLinkedQueue<Integer>();
    var enough = new CountDownLatch(100);
    try (var store = Stores.open(Fixtures.settings(start("unlimited")), Fixtures.BRIEF);
        var threads = Executors.newFixedThreadPool(4)) {
      List<Future<?>> writers = new ArrayList<>();
      for (int writer = 0; writer < 4; writer++) {
        int first = 200_000 + writer;
        writers.add(
            threads.submit(
                () -> {
                  for (int size = first; ; size += 4) {
                    store.put(Integer.toString(size), Fixtures.random(size));
                    acknowledged.add(size);
                    enough.countDown();
                  }
                }));
      }
      enough.await();
      kill();
      writers.forEach(
          writer -> assertThatThrownBy(writer::get).hasMessageContaining("storage failed"));
    }
    try (var store = Stores.open(Fixtures.settings(start("unlimited")))) {
      List<String> keys = Fixtures.keys(store, "");
      assertThat(keys.stream().map(Integer::valueOf).toList()).containsAll(acknowledged);
      for (String key : keys) {
        assertThat(store.get(key)).isEqualTo(Fixtures.random(Integer.parseInt(key)));
      }
    }
    assertNothingUnfinished();
  }

  @Test
  void aWriteThatTheDiskRefusesLeavesTheOldObject() throws Exception {
    try (var store = Stores.open(Fixtures.settings(start("1024")), Fixtures.BRIEF)) {
      store.put("k", new byte[] {1});
      assertThatThrownBy(() -> store.put("k", new byte[3 << 20]))
          .hasMessageContaining("disk failed");
      assertThat(store.get("k")).containsExactly(1);
    }
    assertNothingUnfinished();
  }

  @Test
  void servesTlsAndTheClientChecksTheName() throws Exception {
    String keystore = folder.resolve("keys.p12").toString();
    Fixtures.run(
        new ProcessBuilder(
            Fixtures.jdkTool("keytool"),
            "-genkeypair",
            "-keyalg",
            "EC",
            "-alias",
            "server",
            "-dname",
            "CN=test",
            "-ext",
            "san=ip:127.0.0.1",
            "-keystore",
            keystore,
            "-storepass",
            "password"));
    environment.putAll(
        Map.of(Tls.KEYSTORE, keystore, Tls.TRUSTSTORE, keystore, Tls.PASSWORD, "password"));
    URI uri = start("unlimited");
    environment.put("MAYFLY_STORAGE_ENDPOINTS", uri.toString());
    try (var store = Stores.open(StorageSettings.fromEnvironment(environment));
        var distrustful = Stores.open(Fixtures.settings(uri))) {
      store.put("k", Fixtures.random(1_000_000));
      assertThat(store.get("k")).isEqualTo(Fixtures.random(1_000_000));
      assertThatThrownBy(() -> distrustful.get("k")).hasMessageContaining("not trusted");
    }
    environment.put("MAYFLY_STORAGE_ENDPOINTS", "https://localhost:" + uri.getPort());
    try (var misnamed = Stores.open(StorageSettings.fromEnvironment(environment))) {
      assertThatThrownBy(() -> misnamed.get("k")).hasMessageContaining("not trusted");
    }
  }

  private void assertNothingUnfinished() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(file -> file.toString().endsWith(".tmp"))).isEmpty();
    }
  }

  private URI start(String fileBlocks) throws IOException {
    var command =
        new ProcessBuilder(
            "sh",
            "-c",
            "ulimit -f " + fileBlocks + "; exec \"$@\"",
            "sh",
            Fixtures.jdkTool("java"),
            "-cp",
            System.getProperty("java.class.path"),
            StorageMain.class.getName(),
            "--dir",
            folder.resolve("data").toString(),
            "--port",
            "0");
    command.environment().putAll(environment);
    process = command.redirectError(folder.resolve("log").toFile()).start();
    String ready = process.inputReader(UTF_8).readLine();
    assertThat(ready).as(Files.readString(folder.resolve("log"))).startsWith("ready ");
    return URI.create(ready.substring("ready ".length()));
  }
}
