package dev.mayfly.storage.s3;

import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists a prefix on a store whose pages can be believed. Each page names the next, so a long
 * listing is cut into stretches of keys that are listed at once. The cuts are guesses from the keys
 * seen so far: a bad one costs a request, never a key.
 */
final class Listing {
  private static final int WIDTH = 24;

  /** A caller's ranges are folders, and most end sooner than guesses within them would. */
  private static final int MOST_UNCUT_PAGES = 4;

  /**
   * The keys above {@code after} and up to {@code last}, from a page's token on.
   *
   * @param uncutPages how many more pages are fetched in turn, before any guess
   */
  private record Stretch(
      String after, @Nullable String last, @Nullable String token, int uncutPages) {
    Stretch(String after, @Nullable String last, @Nullable String token) {
      this(after, last, token, 0);
    }

    boolean endsBefore(String key) {
      return last != null && Keys.compare(key, last) > 0;
    }
  }

  private record Page(List<ObjectInfo> objects, @Nullable Stretch rest) {}

  private final S3Transport transport;
  private final String prefix;

  Listing(S3Transport transport, String prefix) {
    this.transport = transport;
    this.prefix = prefix;
  }

  List<ObjectInfo> firstPage() throws IOException {
    return fetch(new Stretch("", null, null)).objects();
  }

  List<ObjectInfo> all() throws IOException {
    Page first = fetch(new Stretch("", null, null));
    List<ObjectInfo> objects = new ArrayList<>(first.objects());
    if (first.rest() != null) {
      complete(divideRest(first, WIDTH - 1), Integer.MAX_VALUE, objects);
    }
    return sorted(objects);
  }

  Optional<List<ObjectInfo>> atMost(int most, List<RangeLister.Range> ranges) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    int uncut = Math.min(ranges.size(), MOST_UNCUT_PAGES);
    complete(
        ranges.stream()
            .map(range -> new Stretch(range.after(), range.last(), null, uncut))
            .toList(),
        most,
        objects);
    return objects.size() > most ? Optional.empty() : Optional.of(sorted(objects));
  }

  private static List<ObjectInfo> sorted(List<ObjectInfo> objects) {
    objects.sort((left, right) -> Keys.compare(left.key(), right.key()));
    return objects;
  }

  /** Holds one page at a time. */
  void browse(Consumer<String> keys) throws IOException {
    try {
      for (Stretch rest = new Stretch("", null, null); rest != null; ) {
        Page page = fetch(rest);
        page.objects().forEach(object -> keys.accept(object.key()));
        rest = page.rest();
      }
    } catch (S3Exception refused) {
      if (!refused.isDenial()) {
        throw refused;
      }
    }
  }

  private void complete(List<Stretch> stretches, int most, List<ObjectInfo> objects)
      throws IOException {
    ExecutorService threads =
        Executors.newFixedThreadPool(WIDTH, Thread.ofPlatform().name("listing").daemon().factory());
    try {
      addRest(stretches, most, objects, new ExecutorCompletionService<>(threads));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while listing " + prefix);
    } finally {
      threads.shutdownNow();
    }
  }

  private void addRest(
      List<Stretch> stretches, int most, List<ObjectInfo> objects, CompletionService<Page> pages)
      throws ExecutionException, InterruptedException {
    List<Stretch> next = stretches;
    for (int open = 0; objects.size() <= most; ) {
      for (Stretch stretch : next) {
        var _ = pages.submit(() -> fetch(stretch));
        open++;
      }
      if (open == 0) {
        return;
      }
      Page page = pages.take().get();
      open--;
      objects.addAll(page.objects());
      next = divideRest(page, WIDTH - open - 1);
    }
  }

  private S3Request request(Stretch stretch) {
    S3Request request = ListingPages.listing(prefix);
    if (stretch.token() != null) {
      return request.parameter("continuation-token", stretch.token());
    }
    return stretch.after().isEmpty() ? request : request.parameter("start-after", stretch.after());
  }

  private Page fetch(Stretch stretch) throws IOException {
    String page = transport.call(request(stretch)).text();
    boolean encoded = ListingPages.isUrlEncoded(page);
    List<ObjectInfo> objects = new ArrayList<>();
    for (String entry : Xml.all(page, "Contents")) {
      ObjectInfo object = ListingPages.objectOf(entry, encoded);
      if (stretch.endsBefore(object.key())) {
        return new Page(objects, null);
      } else if (Keys.compare(object.key(), stretch.after()) > 0) {
        objects.add(object);
      }
    }
    if (!ListingPages.isTruncated(page)) {
      return new Page(objects, null);
    }
    String token = Xml.required(page, "NextContinuationToken");
    int uncut = Math.max(0, stretch.uncutPages() - 1);
    return new Page(objects, new Stretch(stretch.after(), stretch.last(), token, uncut));
  }

  private List<Stretch> divideRest(Page page, int mostCuts) {
    Stretch rest = page.rest();
    List<Stretch> stretches = new ArrayList<>();
    if (rest == null) {
      return stretches;
    } else if (rest.uncutPages() > 0) {
      return List.of(rest);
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
