package dev.mayfly.client.put;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ObjectStore.Unfinished;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Says which keys puts are changing, since storage changes one at a time. A put writes an entry
 * before it changes the first, and ends the entry after the last. A reader compares the entries
 * before and after it lists, as with a seqlock, and a later put aborts the uploads that an unended
 * entry names. The journal lies in the bucket, so a copy that has half of a put says so too.
 */
public final class PutJournal {
  /** Holds {@code ID} for each entry, and an empty {@code ID.UNTIL} once that has ended. */
  private static final String FOLDER = KeyList.FOLDER + "changing/";

  /** An entry that ends after a view is still there for this long, with time to spare. */
  private static final Duration REMEMBERED = Deletions.IN_DOUBT.minusMinutes(5);

  private final ObjectStore store;
  private final Map<String, Entry> known = new HashMap<>();

  /** The ids of the entries, and for those that have ended, the keys that say so. */
  public record View(Set<String> entries, Map<String, String> ends, Instant takenAt) {}

  /**
   * Stored as a URL-encoded line for each key. If the key is to be stored, a space and the id of
   * its upload follow, except up to 0.3.0.
   */
  public record Entry(String id, Set<String> keys, List<Unfinished> uploads) {
    /** One key is never half changed. */
    public boolean isAtomic() {
      return keys.size() == 1;
    }
  }

  public PutJournal(ObjectStore store) {
    this.store = store;
  }

  public void begin(String id, Collection<Unfinished> uploads, Collection<String> deleted)
      throws IOException {
    Stream<String> stored =
        uploads.stream()
            .map(each -> UrlText.encodePath(each.key()) + " " + UrlText.encodePath(each.id()));
    Stream<String> lines = Stream.concat(stored, deleted.stream().map(UrlText::encodePath));
    store.put(FOLDER + id, lines.collect(joining("\n")).getBytes(UTF_8));
  }

  /** The end outlasts any late try of the entry's write, and any listing that it overlapped. */
  void end(String id) throws IOException {
    long until = Instant.now().plus(Deletions.IN_DOUBT).getEpochSecond();
    store.put(FOLDER + id + "." + until, new byte[0]);
  }

  /** The entries that had not ended in one view, and had begun in the same or a later one. */
  public List<Entry> atWork(View before, View after) throws IOException {
    if (after.takenAt().isAfter(before.takenAt().plus(REMEMBERED))) {
      throw new IOException(
          "the inputs took over %d minutes to list and plan, so a put may have changed them unseen; run this again"
              .formatted(REMEMBERED.toMinutes()));
    }
    List<Entry> found = new ArrayList<>();
    for (String id : after.entries()) {
      if (!before.ends().containsKey(id)) {
        Entry entry = known.containsKey(id) ? known.get(id) : read(id);
        known.put(id, entry);
        found.add(entry);
      }
    }
    return found;
  }

  private Entry read(String id) throws IOException {
    Entry entry = new Entry(id, new HashSet<>(), new ArrayList<>());
    try {
      for (String line : new String(store.get(FOLDER + id), UTF_8).lines().toList()) {
        String[] fields = line.split(" ", 2);
        String key = UrlText.decode(fields[0]);
        entry.keys().add(key);
        if (fields.length > 1) {
          entry.uploads().add(new Unfinished(key, UrlText.decode(fields[1])));
        }
      }
    } catch (NoSuchObjectException forgotten) {
      // It ended long ago.
    }
    return entry;
  }

  /** An entry goes before its end does, so that it never looks unended again. */
  void forgetOld(View view) throws IOException {
    Map<String, String> old = new HashMap<>(view.ends());
    long now = Instant.now().getEpochSecond();
    old.values().removeIf(end -> Long.parseLong(end.substring(end.indexOf('.') + 1)) > now);
    Map<Boolean, List<String>> listed =
        old.keySet().stream()
            .collect(
                partitioningBy(view.entries()::contains, mapping(id -> FOLDER + id, toList())));
    store.delete(listed.getOrDefault(true, List.of()));
    var _ = store.deleteAgain(listed.getOrDefault(false, List.of()), ObjectStore.Gate.OPEN);
    store.delete(List.copyOf(old.values()));
  }

  public View view() throws IOException {
    View view = new View(new HashSet<>(), new HashMap<>(), Instant.now());
    for (ObjectInfo object : listing()) {
      String name = object.key().substring(FOLDER.length());
      int dot = name.indexOf('.');
      if (dot < 0) {
        view.entries().add(name);
      } else {
        view.ends().put(name.substring(0, dot), object.key());
      }
    }
    return view;
  }

  private List<ObjectInfo> listing() throws IOException {
    try {
      return store.list(FOLDER);
    } catch (IOException e) {
      // Another team's bucket may be open to this key only under its table's prefix.
      if (S3Store.isDenial(e)) {
        return List.of();
      }
      throw e;
    }
  }
}
