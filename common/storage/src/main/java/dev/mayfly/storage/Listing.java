package dev.mayfly.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a prefix. Each page names the next, so a long listing is cut into stretches of keys that
 * are listed at once. The cuts are guesses from the keys seen so far: a bad one costs a request,
 * never a key.
 *
 * <p>In version 2 of the call, MinIO drops expired objects from a page after it has stopped reading
 * its disks, and takes the short page for the last. Version 1 keeps them, so that is used on any
 * store that is not trusted, and each object that a rule may have expired is then looked up.
 */
final class Listing {
  private static final int WIDTH = 24;

  /** More nodes than this may form several erasure sets. */
  private static final int SMALLEST_SET = 4;

  /** So many keys miss a given set once in 65,000 stores of two sets, and once in 100 of four. */
  private static final int SAMPLED_KEYS = 16;

  /** A store refuses requests from a clock that is further off. */
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(15);

  /** Describes an object, if it exists. */
  interface Finder {
    Optional<ObjectInfo> head(String key) throws IOException;
  }

  /** The keys above {@code after} and up to {@code last}, from a page's token on. */
  private record Stretch(String after, @Nullable String last, @Nullable String token) {
    boolean endsBefore(String key) {
      return last != null && Keys.compare(key, last) > 0;
    }
  }

  private record Page(List<ObjectInfo> objects, @Nullable Stretch rest) {}

  private final S3Transport transport;
  private final String prefix;
  private final @Nullable String quorumKey;
  private final Finder finder;

  /** Read with the first page that has an object. Guarded by this. */
  private @Nullable List<LifecycleRule> rules;

  /** The listed objects that may have expired. */
  private final Set<ObjectInfo> doubtful = ConcurrentHashMap.newKeySet();

  Listing(S3Transport transport, String prefix, @Nullable String quorumKey, Finder finder) {
    this.finder = finder;
    this.quorumKey = quorumKey;
    this.transport = transport;
    this.prefix = prefix;
  }

  List<ObjectInfo> firstPage() throws IOException {
    return fetch(new Stretch("", null, null)).objects();
  }

  List<ObjectInfo> all() throws IOException {
    Page first = fetch(new Stretch("", null, null));
    List<ObjectInfo> objects = new ArrayList<>(first.objects());
    if (first.rest() != null || !doubtful.isEmpty()) {
      complete(first, objects);
    }
    objects.sort((left, right) -> Keys.compare(left.key(), right.key()));
    return objects;
  }

  private void complete(Page first, List<ObjectInfo> objects) throws IOException {
    ExecutorService threads =
        Executors.newFixedThreadPool(WIDTH, Thread.ofPlatform().name("listing").daemon().factory());
    try {
      addRest(first, objects, new ExecutorCompletionService<>(threads));
      objects.removeAll(expired(threads));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while listing " + prefix);
    } finally {
      threads.shutdownNow();
    }
  }

  private void addRest(Page first, List<ObjectInfo> objects, CompletionService<Page> pages)
      throws ExecutionException, InterruptedException {
    int open = 0;
    for (Page page = first; ; open--) {
      for (Stretch stretch : divideRest(page, WIDTH - open - 1)) {
        var _ = pages.submit(() -> fetch(stretch));
        open++;
      }
      if (open == 0) {
        return;
      }
      page = pages.take().get();
      objects.addAll(page.objects());
    }
  }

  private Set<ObjectInfo> expired(ExecutorService threads)
      throws ExecutionException, InterruptedException {
    Map<ObjectInfo, Future<Optional<ObjectInfo>>> found = new HashMap<>();
    doubtful.forEach(object -> found.put(object, threads.submit(() -> finder.head(object.key()))));
    Set<ObjectInfo> gone = new HashSet<>();
    for (var each : found.entrySet()) {
      if (each.getValue().get().isEmpty()) {
        gone.add(each.getKey());
      }
    }
    return gone;
  }

  private S3Request request(Stretch stretch) {
    if (!transport.kind.isTrusted()) {
      String marker = stretch.token() == null ? stretch.after() : stretch.token();
      S3Request request = S3Store.underPrefix(prefix);
      return marker.isEmpty() ? request : request.parameter("marker", marker);
    }
    S3Request request = S3Store.listing(prefix);
    if (stretch.token() != null) {
      return request.parameter("continuation-token", stretch.token());
    }
    return stretch.after().isEmpty() ? request : request.parameter("start-after", stretch.after());
  }

  private boolean mayHaveExpired(String key, String entry) throws IOException {
    for (LifecycleRule rule : rules()) {
      if (rule.mayExpire(key, Xml.text(entry, "LastModified"), Instant.now().plus(CLOCK_SKEW))) {
        return true;
      }
    }
    return false;
  }

  private synchronized List<LifecycleRule> rules() throws IOException {
    if (rules == null) {
      try {
        rules = transport.kind.isTrusted() ? List.of() : LifecycleRule.allOf(transport);
      } catch (S3Exception refused) {
        // An expired object then stays in the listing, and fails whoever reads it.
        rules = List.of();
      }
    }
    return rules;
  }

  /** A deleted object that is listed among the engine's own does no harm. */
  private List<String> quorumKeys() {
    boolean everySet = transport.nodes() > SMALLEST_SET && !prefix.startsWith("_mayfly/");
    return quorumKey == null
        ? List.of()
        : IntStream.range(0, everySet ? SAMPLED_KEYS : 1).mapToObj(i -> quorumKey + i).toList();
  }

  private Page fetch(Stretch stretch) throws IOException {
    S3Request request = request(stretch);
    request.quorumKeys = quorumKeys();
    request.listsObjects = true;
    String page = transport.call(request).text();
    boolean encoded = S3Store.isUrlEncoded(page);
    List<ObjectInfo> objects = new ArrayList<>();
    for (String entry : Xml.all(page, "Contents")) {
      String key = S3Store.key(entry, "Key", encoded);
      if (stretch.endsBefore(key)) {
        return new Page(objects, null);
      } else if (Keys.compare(key, stretch.after()) > 0) {
        long size = Reply.number(Xml.required(entry, "Size"), 10);
        objects.add(new ObjectInfo(key, size, Xml.text(entry, "ETag")));
        if (mayHaveExpired(key, entry)) {
          doubtful.add(objects.getLast());
        }
      }
    }
    if (!S3Store.isTruncated(page)) {
      return new Page(objects, null);
    }
    String token;
    if (transport.kind.isTrusted()) {
      token = Xml.required(page, "NextContinuationToken");
    } else {
      token =
          objects.isEmpty() ? S3Store.key(page, "NextMarker", encoded) : objects.getLast().key();
    }
    return new Page(objects, new Stretch(stretch.after(), stretch.last(), token));
  }

  private List<Stretch> divideRest(Page page, int mostCuts) {
    Stretch rest = page.rest();
    List<Stretch> stretches = new ArrayList<>();
    if (rest == null) {
      return stretches;
    }
    for (String cut : guessCuts(page.objects())) {
      if (stretches.size() >= mostCuts || rest.endsBefore(cut) || cut.equals(rest.last())) {
        break;
      }
      stretches.add(new Stretch(rest.after(), cut, rest.token()));
      rest = new Stretch(cut, rest.last(), null);
    }
    stretches.add(rest);
    return stretches;
  }

  /**
   * Counts on from a page's last key as an odometer does, with the characters that vary in the
   * page. After {@code a-0000} to {@code a-0999} come {@code a-1}, {@code a-2} and so on.
   */
  private List<String> guessCuts(List<ObjectInfo> page) {
    List<String> cuts = new ArrayList<>();
    if (page.size() < 2) {
      return cuts;
    }
    NavigableSet<Character> digits = new TreeSet<>();
    for (int i = 1; i < page.size(); i++) {
      String key = page.get(i).key();
      int at = firstDifference(page.get(i - 1).key(), key);
      if (at < key.length() && key.charAt(at) < 128 && Character.isLetterOrDigit(key.charAt(at))) {
        digits.add(key.charAt(at));
      }
    }
    String first = page.getFirst().key();
    String last = page.getLast().key();
    int varying = Math.min(last.length() - 1, firstDifference(first, last));
    for (int at = varying; at >= prefix.length() && cuts.size() < WIDTH; at--) {
      char own = last.charAt(at);
      if (own == '0' || digits.contains(own)) {
        // Where the page itself varies, it took several values to fill it.
        char from = at == varying && at < first.length() ? first.charAt(at) : own;
        int stride =
            Math.max(1, digits.subSet((char) Math.min(from, own), false, own, true).size());
        List<Character> later = List.copyOf(digits.tailSet(own, false));
        for (int i = stride - 1; i < later.size(); i += stride) {
          cuts.add(last.substring(0, at) + later.get(i));
        }
      }
    }
    return cuts;
  }

  private static int firstDifference(String left, String right) {
    int at = 0;
    while (at < left.length() && at < right.length() && left.charAt(at) == right.charAt(at)) {
      at++;
    }
    return at;
  }
}
