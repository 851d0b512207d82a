package dev.mayfly.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Folders in which other tools leave files that are not the table's. */
class ManagedTablesTest {
  private final MemoryStore store = new MemoryStore();

  private List<String> resolve(String location, String... keys) throws IOException {
    for (String key : keys) {
      store.put(key, new byte[1]);
    }
    return new StoreCatalog(store, 1).resolve(location).stream().map(InputFile::key).toList();
  }

  @ParameterizedTest
  @CsvSource({"part-00000-aaaa.c000.json", "part-00000-aaaa.c000.csv.gz", "A.PARQUET", "old_0001"})
  void aFolderInsideAStreamsOutputIsRefusedInAnyFormat(String name) {
    assertThatThrownBy(() -> resolve("t/d=1/", "t/_spark_metadata/0", "t/d=1/" + name))
        .hasMessageContainingAll("'t/'", "Spark stream");
  }

  @ParameterizedTest
  @CsvSource({
    "base_0000002_v0000031, 000000_0, Hive",
    "delta_0000001_0000001_0000, 000000_0, Hive",
    "delete_delta_0000003_0000003, bucket_00000, Hive",
    "bucket-0, data-2b833ea4-d7dc-4de0-ae0d-ad76eced75cc-0.parquet, Paimon"
  })
  void aLayoutThatItsNamesShowIsRefusedFromAboveAndBelow(String folder, String file, String kind) {
    for (String location : List.of("t", "t/*/*/*", "t/d=1/" + folder)) {
      assertThatThrownBy(() -> resolve(location, "t/d=1/" + folder + "/" + file))
          .hasMessageContainingAll("'t/d=1/'", kind);
    }
  }

  @ParameterizedTest
  @CsvSource({"t/d*/*.parquet", "t/da?a/", "t/*/*.parquet", "t/data/*"})
  void anIcebergTableIsRefusedHoweverItsDataIsSpelled(String location) {
    assertThatThrownBy(() -> resolve(location, "t/metadata/v1.metadata.json", "t/data/a.parquet"))
        .hasMessageContainingAll("'t/'", "Iceberg");
  }

  @Test
  void foldersThatOnlyResembleThoseAreRead() throws IOException {
    String[] keys = {
      "t/base_20270104/a.csv", "t/bucket-1/data-1.csv", "t/delta_20270104_20270105/a.csv"
    };
    assertThat(resolve("t", keys)).containsExactly(keys);
  }

  @Test
  void aKeyThatMayListOnlyTheTablesFolderCanReadIt() throws IOException {
    InetAddress loopback = InetAddress.ofLiteral("127.0.0.1");
    HttpServer server = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
    AtomicInteger denials = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = "<Error><Code>AccessDenied</Code></Error>".getBytes(UTF_8);
            denials.incrementAndGet();
            exchange.sendResponseHeaders(403, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store.put("lake/t/a.parquet", new byte[1]);
    try (RemoteStore denying =
        Stores.open(
            new StorageSettings(List.of(endpoint), "bucket", new Credentials("a", "b", null)))) {
      ManagedTables.refuse(denying, "lake/t/", store.list(""), store.list(""));
      assertThat(denials).hasPositiveValue();
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "_log_2027.csv",
    "_logs.csv",
    "_temp_2027.csv",
    "_success_rates.csv",
    "_started_jobs.csv",
    "_log_2027/a.csv"
  })
  void aNameThatOnlyStartsLikeAMarkerIsNotSkippedInSilence(String name) {
    assertThatThrownBy(() -> resolve("t", "t/a.csv", "t/" + name))
        .hasMessageContainingAll(name, "hidden_files");
  }

  @Test
  void aFileThatIsStillBeingCopiedAndADatedMarkerAreLeftOut() throws IOException {
    assertThat(resolve("t", "t/a.csv", "t/b.csv._COPYING_", "t/_SUCCESS_20270104"))
        .containsExactly("t/a.csv");
  }
}
