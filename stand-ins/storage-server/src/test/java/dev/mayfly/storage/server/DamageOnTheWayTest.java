package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Replies whose bits a network without TLS flips, which each kind of store must bear. */
@ParameterizedClass
@EnumSource(names = {"BUNDLED", "MINIO"})
class DamageOnTheWayTest {
  private static final byte[] MARK = {(byte) 0xF5};

  private interface Request<T> {
    T send(RemoteStore far) throws IOException;
  }

  @TempDir static Path folder;
  private static AutoCloseable server;
  private static URI endpoint;
  private static RemoteStore store;

  @Parameter StoreKind kind;

  @BeforeParameterizedClassInvocation
  static void start(StoreKind kind) throws IOException {
    if (kind == StoreKind.MINIO) {
      Minio minio = new Minio(Files.createDirectory(folder.resolve("minio")));
      server = minio::stopAll;
      store = minio.startAll(1);
      endpoint = minio.endpoints.getFirst();
    } else {
      StorageServer bundled = Fixtures.server(folder.resolve("bundled"), "{}");
      server = bundled;
      endpoint = bundled.uri();
      store = Stores.open(Fixtures.settings(endpoint));
    }
  }

  @AfterParameterizedClassInvocation
  static void stop() throws Exception {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({"1000, 0, 1000", "300000, 70000, 200000", "20000000, 9000001, 100"})
  void aRangeIsReadAgainWhoeverStoredTheFile(int size, int offset, int length) throws IOException {
    byte[] bytes = marked(size, offset + length / 2);
    byte[] range = Arrays.copyOfRange(bytes, offset, offset + length);
    String own = Fixtures.putAsAFile(store, "own", bytes);
    String foreign = store.put("foreign", bytes);

    assertThat(read("own", own, offset, length)).isEqualTo(range);
    assertThat(read("foreign", foreign, offset, length)).isEqualTo(range);
    for (var file :
        List.of(new ObjectInfo("own", size, own), new ObjectInfo("foreign", size, foreign))) {
      Request<byte[]> widenedAtOnce =
          far -> {
            var _ = far.expectReads(file);
            return read(far, file.key(), file.etag(), offset, length);
          };
      assertThat(through(MARK, DamageOnTheWayTest::threeFlips, widenedAtOnce)).isEqualTo(range);
    }
  }

  /** Its blocks have over 1 MiB, so the range has a part of one, two whole ones and a part. */
  @Test
  void theEndsOfARangeInALargeFileAreReadAgain() throws IOException {
    int first = 500_000;
    int last = 3_500_000;
    byte[] bytes = marked(257 << 20, first, last);
    String etag = Fixtures.putAsAFile(store, "large", bytes);

    for (int mark : List.of(first, last)) {
      int offset = mark == first ? first - 10 : first + 10;
      int end = mark == first ? last - 10 : last + 10;
      assertThat(read("large", etag, offset, end - offset))
          .isEqualTo(Arrays.copyOfRange(bytes, offset, end));
    }
    store.delete(List.of("large"));
  }

  @Test
  void aWholeObjectIsReadAgain() throws IOException {
    byte[] bytes = marked(100, 50);
    store.put("whole", bytes);

    byte[] read = through(MARK, DamageOnTheWayTest::threeFlips, far -> far.get("whole"));
    assertThat(read).isEqualTo(bytes);
  }

  @Test
  void aSizeInAListingIsReadAgain() throws IOException {
    store.put("listed/a", new byte[777]);

    for (int damaged = 0; damaged < (kind == StoreKind.MINIO ? 2 : 1); damaged++) {
      int which = damaged;
      byte[] size = "<Size>7".getBytes(UTF_8);
      List<ObjectInfo> listed =
          through(size, number -> number == which ? 4 : 0, far -> far.list("listed/"));
      assertThat(listed).map(ObjectInfo::size).containsExactly(777L);
    }
  }

  @Test
  void damageThatNeverEndsIsAnError() throws IOException {
    String etag = store.put("hopeless", marked(100, 50));

    assertThatThrownBy(
            () -> through(MARK, number -> number + 1, far -> read(far, "hopeless", etag, 0, 100)))
        .hasMessageContaining("damaged on the way");
  }

  private byte[] read(String key, String etag, int offset, int length) throws IOException {
    return through(
        MARK, DamageOnTheWayTest::threeFlips, far -> read(far, key, etag, offset, length));
  }

  private static byte[] read(RemoteStore far, String key, String etag, int offset, int length)
      throws IOException {
    try (InputStream in = far.read(key, offset, length, etag)) {
      return in.readAllBytes();
    }
  }

  private <T> T through(byte[] text, IntUnaryOperator bits, Request<T> request) throws IOException {
    try (var relay = new FlippingRelay(endpoint, text, bits);
        var far = Stores.open(Fixtures.settings(relay.uri()).withKind(kind), Fixtures.BRIEF)) {
      T answer = request.send(far);
      assertThat(relay.sightings()).isPositive();
      return answer;
    }
  }

  /** The first three replies are each damaged in their own way. */
  private static int threeFlips(int number) {
    return number < 3 ? 1 << number : 0;
  }

  private static byte[] marked(int size, int... places) {
    byte[] bytes = new byte[size];
    for (int place : places) {
      System.arraycopy(MARK, 0, bytes, place, MARK.length);
    }
    return bytes;
  }
}
