package dev.mayfly.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.SpentKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What the marks of one analyst's key say. Each success leaves one for good, as {@code
 * _mayfly/keys/outputs/HASH/MARKER-VERSION-CRC32C-JOB}, so that the key never looks new.
 *
 * @param jobs every job that has succeeded under the key
 * @param last the latest of them whose result was not lost, or else the latest
 * @param lost whether an accepted loss has given up the results of them all
 * @param others the last successes of other users under a key of the same name
 */
public record KeyMarks(
    Set<String> jobs, @Nullable SpentKey last, boolean lost, List<SpentKey> others) {
  public static final KeyMarks NONE = new KeyMarks(Set.of(), null, false, List.of());
  public static final String PREFIX = Layout.ROOT + "keys/outputs/";

  private static final int MOST_BYTES = 8 << 10;
  private static final Pattern NAME =
      Pattern.compile(".*/\\d{12}-\\d{10}-(?<checksum>\\p{XDigit}{8})-(?<job>\\w{1,200})");

  /** The bucket, as far as marks need it. */
  public interface Shelf {
    /** In ascending order. */
    List<String> keys(String prefix) throws IOException;

    /** Empty if the object is missing, damaged or far too long. */
    ByteString read(String key) throws IOException;
  }

  /**
   * Whether a success leaves a mark. A key that only serves to repeat one submit leaves none.
   *
   * @param lookedUp whether the client has asked what the key stands for
   */
  public static boolean areDue(String output, boolean retry, boolean lookedUp) {
    return !output.isEmpty() && (retry || (lookedUp && !output.startsWith(Layout.PRINTED)));
  }

  /** Identifies a request in a mark or a result. Stored values depend on how it is computed. */
  public static long queryOf(String key, String requestHash) {
    return shortHash(key + "\0" + requestHash);
  }

  /** The first 64 bits of a text's SHA-256. */
  public static long shortHash(String text) {
    return ByteBuffer.wrap(Hashes.sha256().digest(text.getBytes(UTF_8))).getLong();
  }

  /** The folder of a key's marks, ending in a slash. */
  public static String folderOf(String analyst, String key) {
    byte[] hash = Hashes.sha256().digest((analyst + "\0" + key).getBytes(UTF_8));
    return PREFIX + HexFormat.of().formatHex(hash) + "/";
  }

  /** Where a success has its mark. Later successes of a key sort after earlier ones. */
  public static String nameOf(SpentKey success) {
    return String.format(
        Locale.ROOT,
        "%s%012d-%010d-%s-%s",
        folderOf(success.getAnalyst(), success.getKey()),
        success.getMarker(),
        success.getVersion(),
        checksumOf(success.toByteString()),
        success.getJob());
  }

  /**
   * Looks for a key's marks.
   *
   * @param logged its marks that the log held before this call, and the bucket may not have yet
   */
  public static KeyMarks find(String analyst, String key, Collection<SpentKey> logged, Shelf shelf)
      throws IOException {
    Map<String, SpentKey> held = new HashMap<>();
    logged.forEach(success -> held.put(nameOf(success), success));
    List<Matcher> newestFirst =
        Stream.concat(held.keySet().stream(), shelf.keys(folderOf(analyst, key)).stream())
            .sorted()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .toList()
            .reversed();
    if (newestFirst.isEmpty()) {
      return NONE;
    }
    Set<String> givenUp = givenUp(shelf);
    Matcher last =
        newestFirst.stream()
            .filter(name -> !givenUp.contains(name.group("job")))
            .findFirst()
            .orElse(newestFirst.getFirst());
    SpentKey bare =
        SpentKey.newBuilder().setAnalyst(analyst).setKey(key).setJob(last.group("job")).build();
    return new KeyMarks(
        newestFirst.stream().map(name -> name.group("job")).collect(Collectors.toSet()),
        held.containsKey(last.group()) ? held.get(last.group()) : read(shelf, last, bare),
        givenUp.contains(bare.getJob()),
        List.of());
  }

  /** The same, with what another user's marks of the key say. */
  public KeyMarks beside(KeyMarks another) {
    return new KeyMarks(
        jobs,
        last,
        lost,
        Stream.concat(others.stream(), Stream.ofNullable(another.lost ? null : another.last))
            .toList());
  }

  private static Set<String> givenUp(Shelf shelf) throws IOException {
    List<String> lists = shelf.keys(Layout.GIVEN_UP);
    return lists.isEmpty()
        ? Set.of()
        : shelf.read(lists.getLast()).toStringUtf8().lines().collect(Collectors.toSet());
  }

  /** A damaged mark still shows by its name that the key has succeeded, which {@code bare} says. */
  private static SpentKey read(Shelf shelf, Matcher name, SpentKey bare) throws IOException {
    ByteString bytes = shelf.read(name.group());
    if (!checksumOf(bytes).equals(name.group("checksum"))) {
      return bare;
    }
    SpentKey stored = SpentKey.parseFrom(bytes);
    // It is about to be logged. The name vouches for its numbers.
    return nameOf(stored).equals(name.group()) && bytes.size() <= MOST_BYTES ? stored : bare;
  }

  private static String checksumOf(ByteString bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.toByteArray());
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
