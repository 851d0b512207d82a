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
import dev.mayfly.proto.SavedCatalog;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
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

  /** What the key of every summary, which is the whole catalog after one commit, starts with. */
  public static final String SUMMARIES = Layout.ROOT + "catalog-summaries/";

  /** What the key of every spare, which has the bytes of a copy, starts with. */
  public static final String SPARES = Layout.ROOT + "catalog-spares/";

  /** What the key of every mark starts with. */
  public static final String MARKS = Layout.ROOT + "keys/tables/";

  /** The largest copy. A commit that would need more fails before its seal. */
  public static final int MOST_BYTES = 64 << 20;

  /**
   * The longest list of released objects, and its first line. The API's ReleaseLists writes them.
   */
  public static final int RELEASE_LIST_BYTES = 1 << 20;

  public static final String RELEASE_LIST_HEADING = "mayfly released 1";

  /** The largest mark. */
  public static final int MARK_BYTES = 1 << 20;

  private static final int FORMAT = 1;

  /** The leading zero leaves room above any number that a stranger's object may have. */
  private static final Pattern COPY = Pattern.compile(COPIES + "(0\\d{15})-(\\w{1,64})");

  private static final Pattern SUMMARY =
      Pattern.compile(SUMMARIES + "(0\\d{15})-\\p{XDigit}{1,16}");

  private static final Pattern MARK = Pattern.compile(MARKS + "\\p{XDigit}{64}-(\\d{1,16})");

  private CatalogObjects() {}

  /** Two summaries of one commit may differ in how far deletions had got, so each has a nonce. */
  public static String summaryKey(long sequence, long nonce) {
    return String.format(Locale.ROOT, "%s%016d-%x", SUMMARIES, sequence, nonce);
  }

  /** The summaries among some keys, by the sequences of their commits. */
  public static NavigableMap<Long, String> summariesAmong(List<String> keys) {
    NavigableMap<Long, String> summaries = new TreeMap<>();
    for (String key : keys) {
      Matcher parts = SUMMARY.matcher(key);
      if (parts.matches()) {
        summaries.put(Long.parseLong(parts.group(1)), key);
      }
    }
    return summaries;
  }

  /** Reads a summary, unless it is damaged or is another commit's. */
  public static Optional<SavedCatalog> summary(long sequence, ByteString stored) {
    return decode(stored, SavedCatalog.parser())
        .filter(catalog -> catalog.getLast().getSequence() == sequence);
  }

  /** The keys in a list of released objects, unless it is damaged. */
  public static Optional<List<String>> releasedBy(ObjectRef list, ByteString stored) {
    List<String> lines = stored.toStringUtf8().lines().toList();
    return list.getCrc32C() == (int) Hashes.crc32c(stored.toByteArray())
            && lines.indexOf(RELEASE_LIST_HEADING) == 0
        ? Optional.of(lines.subList(1, lines.size()))
        : Optional.empty();
  }

  /** One for each job of a commit. */
  public static List<CommitSummary> summariesOf(CatalogCommit commit) {
    return Stream.concat(Stream.of(commit.getSummary()), commit.getRidersList().stream()).toList();
  }

  /** The job whose statement it was. */
  public static String jobOf(CommitSummary commit) {
    return commit.getRider().isEmpty() ? commit.getId().getJob() : commit.getRider();
  }

  /** Whether an object has the bytes that some release wrote. */
  public static boolean isIntact(ByteString stored) {
    return intact(stored)
        .filter(object -> object.getFormatVersion() > FORMAT || !object.getContent().isEmpty())
        .isPresent();
  }

  /** Whether an object is intact, but only a later release can read it. */
  public static boolean isOfNewerFormat(ByteString stored) {
    return intact(stored).filter(object -> object.getFormatVersion() > FORMAT).isPresent();
  }

  public static String copyKey(CommitId commit) {
    return String.format(Locale.ROOT, "%s%016d-%s", COPIES, commit.getSequence(), commit.getJob());
  }

  public static String spareOf(String copyKey) {
    return SPARES + copyKey.substring(COPIES.length());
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

  /**
   * How a commit spells a key that so many strangers have spent before. No user's key is as long.
   */
  public static String keyAtTurn(String key, int turn) {
    return turn == 0 ? key : key + " ".repeat(200) + turn;
  }

  /** Whether a commit's spelling of its key is that of this key, at any turn. */
  public static boolean isTurnOf(String key, String spelling) {
    return spelling.equals(key) || spelling.startsWith(key + " ".repeat(200));
  }

  /** A key is spent at most once in an era, so this is only ever written with one byte string. */
  public static String markKey(String key, long era) {
    return MARKS
        + HexFormat.of().formatHex(Hashes.sha256().digest(key.getBytes(StandardCharsets.UTF_8)))
        + "-"
        + era;
  }

  /** The era in the name of a mark, or -1 for any other name. */
  public static long eraOfMark(String name) {
    Matcher parts = MARK.matcher(name);
    return parts.matches() ? Long.parseLong(parts.group(1)) : -1;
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
    return anyMark(stored).filter(mark -> mark.getKey().equals(key));
  }

  /** Reads the mark of whichever key, unless it is damaged. */
  public static Optional<CommitSummary> anyMark(ByteString stored) {
    return decode(stored, CommitSummary.parser());
  }

  private static Optional<CatalogObject> intact(ByteString stored) {
    return parse(stored, CatalogObject.parser())
        .filter(
            object -> object.getCrc32C() == (int) Hashes.crc32c(object.getContent().toByteArray()));
  }

  /** Reads what {@link #encode} wrote, unless it is damaged. */
  public static <T> Optional<T> decode(ByteString stored, Parser<T> parser) {
    return intact(stored)
        .filter(object -> object.getFormatVersion() == FORMAT)
        .flatMap(object -> parse(object.getContent(), parser));
  }

  private static <T> Optional<T> parse(ByteString bytes, Parser<T> parser) {
    try {
      return Optional.of(parser.parseFrom(bytes));
    } catch (InvalidProtocolBufferException damaged) {
      return Optional.empty();
    }
  }
}
