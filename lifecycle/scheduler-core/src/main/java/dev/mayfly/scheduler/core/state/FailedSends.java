package dev.mayfly.scheduler.core.state;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.FailedSend;
import dev.mayfly.proto.FoundName;
import dev.mayfly.proto.Span;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps what the failed sends of a key found, for as long as the key may be sent again. Each is
 * stored in the bucket as its job ends, and again before the log forgets that job.
 */
public final class FailedSends {
  private static final int LEVEL = 7;
  private static final String FOLDER = Layout.ROOT + "failed-sends/";
  private static final Pattern NAME = Pattern.compile(".*/(\\d{15})-(\\w+)-[^/]+");

  /** Only the first try counts, but one that had no job comes in parts of two names each. */
  private static final int READ_PER_USER = 32;

  private FailedSends() {}

  /** An object for the bucket. */
  public record Stored(String key, ByteString bytes) {}

  /** What must outlast a job, if anything. */
  public static Optional<Stored> of(State state, Job job) {
    String tag = JobSource.keyTagIn(job.submitKey(), job.spec().getSource()).orElse(null);
    if (tag == null || state.level() < LEVEL) {
      return Optional.empty();
    }
    String key =
        String.format(
            Locale.ROOT,
            "%s%s/%015d-%s-%s",
            FOLDER,
            tag,
            job.reservedAtMs,
            KeyTry.tagOf(job.analyst()),
            job.id());
    return KeySend.of(state, job, tag)
        .filter(send -> send.end() == KeySend.End.FAILED)
        .map(send -> new Stored(key, encode(send)));
  }

  private static ByteString encode(KeySend send) {
    KeyTry notes = send.notes();
    FailedSend.Builder stored =
        FailedSend.newBuilder()
            .setAnalyst(send.analyst())
            .setAdmin(send.admin())
            .setStatement(notes.statement())
            .setClockMs(notes.clockMs())
            .setSequence(notes.sequence());
    notes
        .found()
        .forEach(
            (name, meaning) ->
                stored.addFound(FoundName.newBuilder().setName(name).setMeaning(meaning)));
    return CatalogObjects.encode(stored.build());
  }

  /**
   * Those of a key, oldest first.
   *
   * @param asker a damaged one counts as this user's, and as a send that knew only its time
   * @param eras those of the catalog
   */
  public static List<KeySend> read(
      CommitKey key, String asker, List<Span> eras, KeyMarks.Shelf bucket) throws IOException {
    List<KeySend> sends = new ArrayList<>();
    Map<String, Integer> byUser = new HashMap<>();
    for (String object : bucket.keys(FOLDER + JobSource.tagOf(key) + "/")) {
      Matcher name = NAME.matcher(object);
      if (name.matches() && byUser.merge(name.group(2), 1, Integer::sum) <= READ_PER_USER) {
        long atMs = Long.parseLong(name.group(1));
        sends.add(
            CatalogObjects.decode(bucket.read(object), FailedSend.parser())
                .map(stored -> decode(stored, eras))
                .orElseGet(
                    () ->
                        new KeySend(
                            asker,
                            false,
                            new KeyTry("", atMs, 0, Map.of(KeyTry.REST, KeyTry.asOf(atMs))),
                            KeySend.End.FAILED)));
      }
    }
    return sends;
  }

  private static KeySend decode(FailedSend stored, List<Span> eras) {
    var notes =
        new KeyTry(
            stored.getStatement(),
            stored.getClockMs(),
            stored.getSequence(),
            stored.getFoundList().stream()
                .collect(Collectors.toMap(FoundName::getName, FoundName::getMeaning)));
    return new KeySend(
        stored.getAnalyst(),
        stored.getAdmin(),
        notes,
        KeySend.sawALostCommit(notes, eras) ? KeySend.End.LOST : KeySend.End.FAILED);
  }
}
