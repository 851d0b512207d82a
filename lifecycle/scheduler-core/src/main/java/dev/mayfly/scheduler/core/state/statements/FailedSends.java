package dev.mayfly.scheduler.core.state.statements;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.FailedSend;
import dev.mayfly.proto.SendSpec;
import dev.mayfly.proto.Span;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps what the failed sends of a key found, for as long as the key may be sent again. Each is
 * stored in the bucket as its job ends, before its client reports the failure, and before the log
 * forgets the job. One that had no job is only there.
 */
public final class FailedSends {
  private static final String FOLDER = Layout.ROOT + "failed-sends/";
  private static final Pattern NAME = Pattern.compile(".*/(\\d{15})-(\\w+)-[^/]+");

  /** Only the first counts, unless it has since been undone or lost. */
  private static final int READ_PER_USER = 32;

  private FailedSends() {}

  /** An object for the bucket. */
  public record Stored(String key, ByteString bytes) {}

  /** What must outlast a job, if anything. */
  public static Optional<Stored> of(State state, Job job) {
    return state.level() < StatementTry.LEVEL || job.state == JobState.SUCCEEDED
        ? Optional.empty()
        : KeySend.of(state, job)
            .filter(send -> send.end() == KeySend.End.FAILED)
            .map(send -> of(send, job.id()));
  }

  /** The id tells it from the user's other sends in that millisecond. */
  public static Stored of(KeySend send, String id) {
    return new Stored(
        String.format(
            Locale.ROOT,
            "%s%s/%015d-%s-%s",
            FOLDER,
            send.notes().key(),
            send.atMs(),
            SendNotes.tagOf(send.analyst()),
            id),
        CatalogObjects.encode(
            FailedSend.newBuilder()
                .setAnalyst(send.analyst())
                .setAdmin(send.admin())
                .setSend(KeySend.specOf(send.notes()))
                .build()));
  }

  /**
   * Those of a key, oldest first.
   *
   * @param asker a damaged one counts as this user's, and as a send that knew only its time
   * @param eras those of the catalog
   */
  public static List<KeySend> read(
      CommitKey key, String asker, List<Span> eras, KeyMarks.Shelf bucket) throws IOException {
    String tag = SendNotes.tagOf(key.key());
    List<KeySend> sends = new ArrayList<>();
    Map<String, Integer> byUser = new HashMap<>();
    for (String object : bucket.keys(FOLDER + tag + "/")) {
      Matcher name = NAME.matcher(object);
      if (name.matches() && byUser.merge(name.group(2), 1, Integer::sum) <= READ_PER_USER) {
        long atMs = Long.parseLong(name.group(1));
        FailedSend stored =
            CatalogObjects.decode(bucket.read(object), FailedSend.parser())
                .orElseGet(
                    () ->
                        FailedSend.newBuilder()
                            .setAnalyst(asker)
                            .setSend(SendSpec.newBuilder().setKey(tag).setClockMs(atMs))
                            .build());
        SendNotes notes = KeySend.notesIn(stored.getSend()).loggedAt(atMs);
        sends.add(
            new KeySend(
                stored.getAnalyst(),
                stored.getAdmin(),
                atMs,
                notes,
                KeySend.sawALostCommit(notes, eras) ? KeySend.End.LOST : KeySend.End.FAILED));
      }
    }
    return sends;
  }
}
