package dev.mayfly.gateway.flow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.NoSuchObjectException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultPagesTest {
  private static final int BLOCK = 1 << 20;

  private final MemoryStore store = new MemoryStore();
  private final List<Manifest.DataFile> files = new ArrayList<>();
  private final List<String> written = new ArrayList<>();

  private List<Manifest.Column> columns = List.of(new Manifest.Column("0:s", "VARCHAR"));

  private byte[] addFile(IntStream lengths) throws IOException {
    var text = new StringBuilder();
    lengths.forEach(
        length -> {
          written.add(written.size() + "x".repeat(length));
          text.append("{\"0:s\":\"").append(written.getLast()).append("\"}\n");
        });
    byte[] bytes = text.toString().getBytes(UTF_8);
    List<Long> blocks =
        IntStream.range(0, Math.ceilDiv(bytes.length, BLOCK))
            .mapToObj(
                at ->
                    Hashes.crc32c(
                        Arrays.copyOfRange(
                            bytes, at * BLOCK, Math.min(bytes.length, (at + 1) * BLOCK))))
            .toList();
    store.put("file-" + files.size(), bytes);
    files.add(
        new Manifest.DataFile(
            "file-" + files.size(),
            bytes.length,
            0,
            Hashes.crc32c(bytes),
            blocks.size() > 1 ? blocks : List.of()));
    return bytes;
  }

  private List<String> readAll() throws Exception {
    store.put(
        "manifest", new Manifest(1, "path", 1, "job", "ana", 0, "jsonl", columns, files).toBytes());
    List<String> read = new ArrayList<>();
    var pages = new PagesAhead(new ResultPages(store));
    for (var at = new Cursor.Reading("id", "manifest", 0, 0); at != null; ) {
      ResultPages.Page page = pages.read("ana", at);
      Json.MAPPER.readTree(page.content().rows()).forEach(row -> read.add(row.get(0).asString()));
      at = page.next();
    }
    return read;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyRowComesOnceAndInOrder(long seed) throws Exception {
    var random = new Random(seed);
    for (int file = 0; file < 80; file++) {
      addFile(
          file % 37 == 5 ? random.ints(4, 0, 5 * BLOCK) : random.ints(random.nextInt(4), 0, 100));
    }

    assertThat(readAll().equals(written)).isTrue();
  }

  @Test
  void aPageThatFailedBeforeItsJobSucceededIsMadeAgain() throws Exception {
    addFile(IntStream.of(3));
    var sealed =
        new Manifest(
            1,
            "path",
            1,
            "job",
            "ana",
            0,
            "jsonl",
            List.of(new Manifest.Column("0:s", "VARCHAR")),
            files);
    var missed = new CompletableFuture<String>();
    var onAnOldDiskAtFirst =
        new ForwardingStore(store) {
          @Override
          public InputStream read(String key, long offset, long length, String etag)
              throws IOException {
            if (missed.complete(key)) {
              throw new NoSuchObjectException(key);
            }
            return store.read(key, offset, length, etag);
          }
        };
    var pages = new PagesAhead(new ResultPages(onAnOldDiskAtFirst));

    pages.expect("ana", "id", sealed);
    assertThat(missed.get(1, TimeUnit.MINUTES)).isEqualTo("file-0");
    String manifest = sealed.key().toString();
    store.put(manifest, sealed.toBytes());

    ResultPages.Page page = pages.read("ana", new Cursor.Reading("id", manifest, 0, 0));
    assertThat(Json.MAPPER.readTree(page.content().rows()).at("/0/0").asString()).isEqualTo("0xxx");
  }

  @Test
  void theFieldsOfAResultAreLimited() throws Exception {
    var row = new Manifest.Column("0:r", "ROW(" + "DATE, ".repeat(164) + "DATE)");

    columns = Collections.nCopies(600, row);
    assertThat(readAll()).isEmpty();
    columns = Collections.nCopies(10_000, row);
    assertThatThrownBy(this::readAll)
        .isInstanceOf(StatementException.class)
        .hasMessageContaining("about 100,000 fields");
  }

  @Test
  void aResultMayHaveNoFiles() throws Exception {
    assertThat(readAll()).isEmpty();
  }

  @Test
  void aDamagedBlockIsAnError() throws Exception {
    byte[] bytes = addFile(IntStream.generate(() -> BLOCK / 2).limit(12)).clone();
    bytes[5 * BLOCK] ^= 1;
    store.put("file-0", bytes);

    assertThatThrownBy(this::readAll).hasMessageContaining("damaged");
  }

  @Test
  void aRowPastTheLimitIsAnError() throws Exception {
    addFile(IntStream.of(18 * BLOCK));

    assertThatThrownBy(this::readAll).hasMessageContaining("over 16 MiB");
  }

  @Test
  @Timeout(120)
  void oneUsersSlowPagesLeaveTurnsForOthers() throws Exception {
    readAll();
    var storageAnswers = new CompletableFuture<Void>();
    var pages =
        new ResultPages(
            new ForwardingStore(store) {
              @Override
              public byte[] get(String key) throws IOException {
                if (key.equals("slow")) {
                  storageAnswers.join();
                }
                return store.get("manifest");
              }
            });
    try {
      for (int count = 0; count < 20; count++) {
        Thread reader =
            Thread.startVirtualThread(
                new FutureTask<>(
                    () -> pages.read("ana", new Cursor.Reading("id", "slow", 0, 0), null)));
        while (reader.getState() != Thread.State.WAITING) {
          Thread.sleep(1);
        }
      }

      assertThat(pages.read("bo", new Cursor.Reading("id", "manifest", 0, 0), null).next())
          .isNull();
    } finally {
      storageAnswers.complete(null);
    }
  }
}
