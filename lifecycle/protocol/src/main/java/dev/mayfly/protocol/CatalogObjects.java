package dev.mayfly.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogObject;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.ObjectRef;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The keys and the bytes of what the bucket holds of the catalog: copies of commits, and marks of
 * keys.
 */
public final class CatalogObjects {
  /** What every copy's key starts with. Copies sort in the log's order. */
  public static final String COPIES = Layout.ROOT + "catalog/";

  /** What the key of every mark starts with. */
  public static final String MARKS = Layout.ROOT + "keys/tables/";

  /** The largest copy. A commit that would need more fails before its seal. */
  public static final int MOST_BYTES = 64 << 20;

  private static final int FORMAT = 1;

  /** The leading zero leaves room above any number that a stranger's object may have. */
  private static final Pattern COPY = Pattern.compile(COPIES + "(0\\d{15})-(\\w{1,64})");

  private CatalogObjects() {}

  public static String copyKey(CommitId commit) {
    return String.format(Locale.ROOT, "%s%016d-%s", COPIES, commit.getSequence(), commit.getJob());
  }

  /** Reads a key, if it is a copy's. */
  public static Optional<CommitId> commitAt(String key) {
    Matcher parts = COPY.matcher(key);
    return parts.matches()
        ? Optional.of(
            CommitId.newBuilder()
                .setSequence(Long.parseLong(parts.group(1)))
                .setJob(parts.group(2))
                .build())
        : Optional.empty();
  }

  /** A key is spent at most once in an era, so this is only ever written with one byte string. */
  public static String markKey(String key, long era) {
    return MARKS
        + HexFormat.of().formatHex(Hashes.sha256().digest(key.getBytes(StandardCharsets.UTF_8)))
        + "-"
        + era;
  }

  public static ByteString encode(MessageLite content) {
    byte[] bytes = content.toByteArray();
    return CatalogObject.newBuilder()
        .setFormatVersion(FORMAT)
        .setContent(ByteString.copyFrom(bytes))
        .setCrc32C((int) Hashes.crc32c(bytes))
        .build()
        .toByteString();
  }

  /** Reads a copy, unless it is damaged or is another commit's. */
  public static Optional<CatalogCommit> copy(CommitId commit, ByteString stored) {
    return decode(stored, CatalogCommit.parser())
        .filter(copy -> copy.getSummary().getId().equals(commit));
  }

  public static List<ObjectRef> addedBy(CatalogCommit commit) {
    return commit.getAddedList().stream().flatMap(CatalogObjects::allOf).toList();
  }

  public static Stream<ObjectRef> allOf(EntryObjects added) {
    return Stream.of(added.getObjectsList(), added.getCachedList(), added.getReleaseListsList())
        .flatMap(List::stream);
  }

  /** Reads a mark, unless it is damaged or is another key's. */
  public static Optional<CommitSummary> mark(String key, ByteString stored) {
    return decode(stored, CommitSummary.parser()).filter(mark -> mark.getKey().equals(key));
  }

  private static <T> Optional<T> decode(ByteString stored, Parser<T> parser) {
    try {
      CatalogObject object = CatalogObject.parseFrom(stored);
      byte[] content = object.getContent().toByteArray();
      return object.getFormatVersion() == FORMAT
              && object.getCrc32C() == (int) Hashes.crc32c(content)
          ? Optional.of(parser.parseFrom(content))
          : Optional.empty();
    } catch (InvalidProtocolBufferException damaged) {
      return Optional.empty();
    }
  }
}
