package dev.mayfly.cli.operate;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyReachTest {
  @TempDir private Path folder;

  private void ask(int status, boolean isPrivate) throws IOException {
    HttpServer store =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
    store.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + store.getAddress().getPort());
      KeyReach.requireOneBucket(
          folder,
          new StorageSettings(List.of(url), "mayfly", new Credentials("a", "s")),
          isPrivate);
    } finally {
      store.stop(0);
    }
  }

  private void assertRefusedWithNoAnswer(boolean isPrivate) {
    assertThatThrownBy(() -> ask(503, isPrivate))
        .hasMessageContainingAll("could not be asked", "--all-buckets");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoreThatGivesNoAnswerMayHaveOtherBuckets(boolean isPrivate) {
    assertRefusedWithNoAnswer(isPrivate);
  }

  @Test
  void soMayANewOneOfNoStatedKind() throws IOException {
    Files.createFile(KeyReach.noteOfANewStore(folder));

    KnownBug.shows(
        "l62-a-profiles-key-reads-every-bucket",
        "Expecting code to raise a throwable",
        () -> assertRefusedWithNoAnswer(false));
  }

  @Test
  void aKeyThatCannotInspectDisksIsNoDanger() {
    assertThatCode(() -> ask(403, false)).doesNotThrowAnyException();
  }
}
