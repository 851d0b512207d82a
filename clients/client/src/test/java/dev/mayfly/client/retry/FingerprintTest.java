package dev.mayfly.client.retry;

import static dev.mayfly.client.retry.Fingerprint.Likeness.CHANGED;
import static dev.mayfly.client.retry.Fingerprint.Likeness.SAME;
import static dev.mayfly.client.retry.Fingerprint.Likeness.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.retry.Fingerprint.Likeness;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testports.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ETags here are those of S3. {@code CopiedBucketTest} has the bundled store's. */
class FingerprintTest {
  private static final int MIB = 1 << 20;

  private final Map<String, byte[]> bytes = new TreeMap<>();
  private final Map<String, String> etags = new TreeMap<>();
  private final Queue<String> read = new ConcurrentLinkedQueue<>();
  private final Random random = new Random(1);
  private final ObjectStore store =
      new ForwardingStore(new MemoryStore()) {
        @Override
        public InputStream read(String key, long offset, long length, @Nullable String etag) {
          assertThat(etag).isEqualTo(etags.get(key));
          read.add(key);
          return new ByteArrayInputStream(bytes.get(key), (int) offset, (int) length);
        }
      };

  private enum Tool {
    PUT,
    AWS,
    ENCRYPTING
  }

  @Test
  void filesAreTheSameExactlyIfTheirBytesAreWhicheverToolsStoredThem() throws Exception {
    for (int round = 0; round < 300; round++) {
      for (int file = 0; file < 6; file++) {
        create("in/" + file, file * 7, anyTool());
      }
      String earlier = now().text();
      boolean corrected = random.nextBoolean();
      if (corrected) {
        bytes.get("in/" + (1 + random.nextInt(5)))[3]++;
      }
      for (String key : bytes.keySet()) {
        upload(key, anyTool());
      }
      assertThat(compare(earlier, random.nextBoolean()))
          .as("round %s", round)
          .isEqualTo(corrected ? CHANGED : SAME);
    }
  }

  @Test
  void onlyTheFilesThatWereUploadedInAnotherWayAreRead() throws Exception {
    create("in/a", 33 * MIB, Tool.PUT);
    create("in/b", 17 * MIB, Tool.AWS);
    create("in/c", 10, Tool.AWS);
    String earlier = now().text();
    assertThat(compare(earlier, true)).isEqualTo(SAME);
    assertThat(read).isEmpty();

    upload("in/a", Tool.AWS);
    assertThat(compare(earlier, true)).isEqualTo(SAME);
    assertThat(read).containsExactly("in/a");
    upload("in/b", Tool.PUT);
    assertThat(compare(earlier, true)).isEqualTo(SAME);
  }

  @Test
  void plainChangesNeedNoReading() throws Exception {
    create("in/a", 10, Tool.PUT);
    String earlier = now().text();
    create("in/a", 10, Tool.PUT);
    assertThat(compare(earlier, false)).isEqualTo(CHANGED);
    create("in/a", 11, Tool.AWS);
    assertThat(compare(earlier, true)).isEqualTo(CHANGED);
    assertThat(read).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {15 * MIB, 7 * MIB + MIB / 2})
  void aMismatchProvesNothingIfThePartsMayHaveHadAnotherSize(int part) throws Exception {
    create("in/a", 20 * MIB, Tool.AWS);
    etags.put("in/a", inParts(bytes.get("in/a"), part));
    String earlier = now().text();
    upload("in/a", Tool.AWS);

    assertThat(compare(earlier, true)).isEqualTo(UNKNOWN);
  }

  @Test
  void aFewFilesMayHaveHadEtagsOfEitherKind() throws Exception {
    for (int files : List.of(3, 9)) {
      for (int file = 0; file < files; file++) {
        create("in/" + file, 10, Tool.PUT);
      }
      InputStream first = new ByteArrayInputStream(bytes.get("in/0"));
      etags.put("in/0", UploadStyle.PUT.etagsOf(first, 10).bundled());
      String earlier = now().text();
      for (String key : bytes.keySet()) {
        upload(key, Tool.AWS);
      }

      assertThat(compare(earlier, true)).isEqualTo(files == 3 ? SAME : UNKNOWN);
    }
  }

  @Test
  void aMismatchProvesNothingIfTheStoreDrawsItsEtags() throws Exception {
    create("in/a", 10, Tool.ENCRYPTING);
    String earlier = now().text();
    upload("in/a", Tool.ENCRYPTING);
    assertThat(compare(earlier, true)).isEqualTo(UNKNOWN);
    assertThat(compare(earlier, false)).isEqualTo(CHANGED);

    upload("in/a", Tool.AWS);
    Likeness inAPlainStore = compare(earlier, true);
    KnownBug.shows(
        "copied-bucket-reruns-kept-jobs",
        "CHANGED",
        () -> assertThat(inAPlainStore).isIn(SAME, UNKNOWN));
  }

  @Test
  void theTextOfFilesOfManyStylesIsShort() throws Exception {
    for (int file = 100; file < 300; file++) {
      create("in/" + file, 1, file % 2 == 0 ? Tool.PUT : Tool.AWS);
    }
    String earlier = now().text();
    assertThat(earlier).hasSizeLessThan(80);
    assertThat(compare(earlier, true)).isEqualTo(SAME);
    upload("in/298", Tool.AWS);
    assertThat(compare(earlier, true)).isEqualTo(UNKNOWN);
  }

  private Tool anyTool() {
    return random.nextBoolean() ? Tool.PUT : Tool.AWS;
  }

  private void create(String key, int size, Tool tool) throws Exception {
    bytes.put(key, new byte[size]);
    random.nextBytes(bytes.get(key));
    upload(key, tool);
  }

  private void upload(String key, Tool tool) throws Exception {
    byte[] all = bytes.get(key);
    etags.put(
        key,
        switch (tool) {
          case PUT -> inParts(all, 16 * MIB);
          case AWS -> all.length < 8 * MIB ? quoted(md5(all), "") : inParts(all, 8 * MIB);
          case ENCRYPTING -> "\"%032x\"".formatted(random.nextLong());
        });
  }

  private static String inParts(byte[] all, int part) throws Exception {
    MessageDigest ofParts = MessageDigest.getInstance("MD5");
    int parts = Math.max(1, Math.ceilDiv(all.length, part));
    for (int at = 0; at < parts; at++) {
      ofParts.update(
          md5(Arrays.copyOfRange(all, at * part, Math.min(all.length, (at + 1) * part))));
    }
    return quoted(ofParts.digest(), "-" + parts);
  }

  private static byte[] md5(byte[] some) throws Exception {
    return MessageDigest.getInstance("MD5").digest(some);
  }

  private static String quoted(byte[] digest, String suffix) {
    return '"' + HexFormat.of().formatHex(digest) + suffix + '"';
  }

  private Fingerprint now() {
    List<InputFile> files =
        bytes.keySet().stream()
            .map(key -> new InputFile(key, bytes.get(key).length, etags.get(key)))
            .toList();
    return new Fingerprint(files, Stream.empty());
  }

  private Likeness compare(String earlier, boolean copied) throws IOException {
    return now().compare(earlier, copied, store, _ -> {});
  }
}
