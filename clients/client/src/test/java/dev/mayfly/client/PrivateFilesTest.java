package dev.mayfly.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @Test
  void settingsThatWereReadAndWrittenBackStillMoveWithTheirFolder(@TempDir Path root)
      throws IOException {
    Path file = root.resolve("old/client.properties");
    PrivateFiles.writeSettings(
        file, Map.of(Tls.TRUSTSTORE, "tls/trust.p12", Tls.KEYSTORE, "/etc/own.p12"));

    PrivateFiles.writeSettings(file, PrivateFiles.readSettings(file));
    Path moved = Files.move(root.resolve("old"), root.resolve("new"));

    assertThat(PrivateFiles.readSettings(moved.resolve("client.properties")))
        .containsEntry(Tls.TRUSTSTORE, moved.resolve("tls/trust.p12").toString())
        .containsEntry(Tls.KEYSTORE, "/etc/own.p12");
  }
}
