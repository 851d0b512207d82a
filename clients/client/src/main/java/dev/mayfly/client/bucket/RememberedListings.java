package dev.mayfly.client.bucket;

import dev.mayfly.client.Parallel;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A store that gives the same answer each time that it is asked which objects there are, until it
 * is told to look again. Reads may run side by side, but not beside a refresh.
 */
public class RememberedListings extends ForwardingStore {
  /** To ask about more keys than this costs more than to list them. */
  private static final int MOST_HEADS = 256;

  private final Map<String, List<ObjectInfo>> lists = new ConcurrentHashMap<>();
  private final Map<String, Optional<ObjectInfo>> heads = new ConcurrentHashMap<>();
  private final AtomicInteger questions = new AtomicInteger();

  public RememberedListings(ObjectStore store) {
    super(store);
  }

  /** Comes before each question that has no answer yet. */
  protected void beforeAsking() throws IOException {}

  /** How many questions have gone to storage, refreshes aside. */
  public final int questions() {
    return questions.get();
  }

  private <T> T remembered(Map<String, T> answers, String name, Parallel.Call<T> ask)
      throws IOException {
    T known = answers.get(name);
    if (known != null) {
      return known;
    }
    beforeAsking();
    questions.incrementAndGet();
    T answer = ask.run();
    return answers.computeIfAbsent(name, _ -> answer);
  }

  @Override
  public final List<ObjectInfo> list(String prefix) throws IOException {
    if (prefix.endsWith(ManifestKey.prefix(""))) {
      // An output's versions must be those that the listing of its table showed.
      for (Map.Entry<String, List<ObjectInfo>> wider : lists.entrySet()) {
        if (prefix.startsWith(wider.getKey())) {
          return wider.getValue().stream().filter(each -> each.key().startsWith(prefix)).toList();
        }
      }
    }
    return remembered(lists, prefix, () -> List.copyOf(behind.list(prefix)));
  }

  /** Whether it has an answer for this very prefix. */
  public final boolean hasListed(String prefix) {
    return lists.containsKey(prefix);
  }

  /** Takes a whole listing that was begun after {@link #beforeAsking}, unless it has one. */
  public final void remember(String prefix, List<ObjectInfo> listed) throws IOException {
    var _ = remembered(lists, prefix, () -> List.copyOf(listed));
  }

  /** The engine's own objects never change, and a result may have thousands. */
  @Override
  public final Optional<ObjectInfo> head(String key) throws IOException {
    return key.startsWith(Layout.ROOT)
        ? behind.head(key)
        : remembered(heads, key, () -> behind.head(key));
  }

  /** Looks again at these keys, and returns whether any answer has changed. */
  public final boolean refresh(Set<String> keys) throws IOException {
    List<String> asked = List.copyOf(keys);
    if (asked.size() > MOST_HEADS) {
      boolean changed = relist(prefixesOf(asked), each -> keys.contains(each.key()));
      return patch(asked.stream().filter(heads::containsKey).toList()) || changed;
    }
    return patch(asked);
  }

  /**
   * Looks again at some manifests, and returns whether any has come or gone.
   *
   * @param everywhere whether one may have come to a listing that had none
   */
  public final boolean refreshManifests(Predicate<String> chosen, boolean everywhere)
      throws IOException {
    Predicate<ObjectInfo> wanted = each -> isManifest(each.key()) && chosen.test(each.key());
    List<String> prefixes =
        lists.keySet().stream()
            .filter(prefix -> everywhere || listed(prefix).stream().anyMatch(wanted))
            .toList();
    return relist(prefixes, wanted);
  }

  private List<ObjectInfo> listed(String prefix) {
    return lists.getOrDefault(prefix, List.of());
  }

  /** Replaces a part of a listing, and returns whether that has changed it. */
  private boolean correct(String prefix, Predicate<ObjectInfo> old, Stream<ObjectInfo> fresh) {
    List<ObjectInfo> now =
        Stream.concat(listed(prefix).stream().filter(old.negate()), fresh)
            .sorted(Comparator.comparing(ObjectInfo::key, Keys::compare))
            .toList();
    return !now.equals(lists.put(prefix, now));
  }

  private static boolean isManifest(String key) {
    return ManifestKey.parse(key).isPresent();
  }

  private List<String> prefixesOf(List<String> keys) {
    return lists.keySet().stream()
        .filter(prefix -> keys.stream().anyMatch(key -> key.startsWith(prefix)))
        .toList();
  }

  private boolean relist(List<String> prefixes, Predicate<ObjectInfo> part) throws IOException {
    return Parallel.map(
            prefixes,
            Parallel.TRANSFERS,
            prefix -> correct(prefix, part, behind.list(prefix).stream().filter(part)))
        .contains(true);
  }

  private boolean patch(List<String> keys) throws IOException {
    List<Optional<ObjectInfo>> found = Parallel.map(keys, Parallel.TRANSFERS, behind::head);
    boolean changed = false;
    for (int i = 0; i < keys.size(); i++) {
      Optional<ObjectInfo> before = heads.replace(keys.get(i), found.get(i));
      changed |= before != null && !before.equals(found.get(i));
    }
    Set<String> patched = Set.copyOf(keys);
    for (String prefix : prefixesOf(keys)) {
      changed |=
          correct(
              prefix,
              each -> patched.contains(each.key()),
              found.stream()
                  .flatMap(Optional::stream)
                  .filter(each -> each.key().startsWith(prefix)));
    }
    return changed;
  }
}
