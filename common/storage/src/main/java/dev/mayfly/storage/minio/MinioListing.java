package dev.mayfly.storage.minio;

import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.http.Endpoint;
import dev.mayfly.storage.http.Retries;
import dev.mayfly.storage.s3.AtOnce;
import dev.mayfly.storage.s3.LifecycleRule;
import dev.mayfly.storage.s3.ListingPages;
import dev.mayfly.storage.s3.S3Exception;
import dev.mayfly.storage.s3.S3Request;
import dev.mayfly.storage.s3.S3Transport;
import dev.mayfly.storage.s3.Xml;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists a prefix on a store that may be MinIO. Used by one thread.
 *
 * <p>For a plain request, MinIO stops reading each disk after about a page of entries, and takes a
 * short result for the last page. Those entries include what is before the marker, and files that
 * were deleted while the disk was away. So the keys come from its other walk, which has no such cap
 * and is asked for in the marker. That walk in turn ends silently after an error, so plain requests
 * look beyond its last key. The result is all that any request showed, which makes it right on
 * other stores too.
 *
 * <p>Version 2 of the call also drops expired objects from a page. Version 1 keeps them, so that is
 * used, and each object that a rule may have expired is then looked up. For a key that may not read
 * the rules, that is each object which version 2 leaves out.
 */
final class MinioListing {
  private static final String TAG = "[minio_cache:v2,";
  private static final String QUORUM_KEY = "_mayfly/quorum";
  private static final Pattern DOTS = Pattern.compile("(?U)(^|/)\\s*\\.\\.?\\s*\\z");

  /** The engine's own objects, and manifests, of which readers take a path's newest. */
  private static final Pattern HARMLESS_IF_DELETED =
      Pattern.compile("^_mayfly/|/manifest-\\d{10}-[^/]*\\.json\\z");

  /** More nodes than this may form several erasure sets. */
  private static final int SMALLEST_SET = 4;

  /** So many keys miss a given set once in 65,000 stores of two sets, and once in 100 of four. */
  private static final int SAMPLED_KEYS = 16;

  /** A store refuses requests from a clock that is further off. */
  private static final Duration CLOCK_SKEW = Duration.ofMinutes(15);

  /**
   * What a request showed, apart from its objects.
   *
   * @param last its last key under the prefix, or "" if it had none
   * @param next its own marker for the rest, or "" if it gave none
   */
  private record Page(
      String last,
      boolean truncated,
      String next,
      boolean disksAreAway,
      boolean mayShowDeleted,
      Endpoint source) {}

  private final S3Transport transport;
  private final String prefix;
  private final String quorumBucket;
  private final MinioQuorum quorum;
  private final ObjectStore plain;
  private final NavigableMap<String, ObjectInfo> found = new ConcurrentSkipListMap<>(Keys::compare);

  /**
   * The listed objects that may have expired or been deleted, or that two pages describe
   * differently.
   */
  private final Set<String> doubtful = new HashSet<>();

  /** Read with the first object. */
  private @Nullable List<LifecycleRule> rules;

  private boolean rulesAreHidden;

  /** {@code plain} is the same bucket with no safeguards. */
  MinioListing(MinioQuorum quorum, ObjectStore plain, String prefix, String quorumBucket) {
    this.quorum = quorum;
    this.transport = quorum.transport;
    this.plain = plain;
    this.prefix = prefix;
    this.quorumBucket = quorumBucket;
  }

  List<ObjectInfo> firstPage() throws IOException {
    return fetch(request(prefix, "")).mayShowDeleted()
        ? withoutTheGone()
        : List.copyOf(found.values());
  }

  List<ObjectInfo> all() throws IOException {
    Page first = fetch(request(prefix, ""));
    if (first.truncated() && !first.next().contains(TAG)) {
      // Only another store gives such a marker, and its pages can be believed.
      return plain.list(prefix);
    }
    if (quorum.mayNotCount()) {
      throw new IOException(
          "MinIO ends some listings early while a node is away, and this key may not ask whether"
              + " one is; give it admin:StorageInfo and admin:InspectData");
    }
    if (walk(prefix) || first.disksAreAway()) {
      walkElsewhere(first.source());
    }
    if (!found.isEmpty()) {
      lookBeyond(prefix, found.lastKey());
    }
    if (rulesAreHidden) {
      Set<String> leftOut = new HashSet<>(found.keySet());
      plain.list(prefix).forEach(unexpired -> leftOut.remove(unexpired.key()));
      doubtful.addAll(leftOut);
    }
    return withoutTheGone();
  }

  private List<ObjectInfo> withoutTheGone() throws IOException {
    AtOnce.failing(List.copyOf(doubtful), this::lookUp).forEach(found::remove);
    return List.copyOf(found.values());
  }

  /** Returns whether the object exists. */
  private boolean lookUp(String key) throws IOException {
    Optional<ObjectInfo> object = plain.head(key);
    object.ifPresent(current -> found.put(key, current));
    return object.isPresent();
  }

  /** Asks for the walk without a cap, and returns whether any disk was away meanwhile. */
  private boolean walk(String within) throws IOException {
    boolean disksWereAway = false;
    String start = prefix + TAG + "return:]";
    for (String marker = start; !marker.isEmpty(); ) {
      Page page = fetch(request(within, marker));
      if (!transport.isSecure() && !marker.equals(start)) {
        // A second copy shows damage on the way. The plain first page is that for the first.
        var _ = fetch(request(within, marker));
      }
      disksWereAway |= page.disksAreAway();
      marker = page.next().startsWith(prefix) && page.next().contains(TAG) ? page.next() : "";
    }
    return disksWereAway;
  }

  /**
   * One node, which the request's prefix picks, keeps track of such a walk. If that is down, MinIO
   * uses the capped one. A shorter prefix picks anew, and so does each longer one. If neither can
   * be used, this waits for the node.
   */
  private void walkElsewhere(Endpoint source) throws IOException {
    String bucket = quorum.settings.bucket();
    for (Retries retries = transport.newRetries(); ; ) {
      MinioDisks disks = quorum.disks().orElse(null);
      if (disks == null || disks.nodes().isEmpty()) {
        return;
      }
      List<String> kept =
          shorterPrefixes().stream()
              .filter(within -> disks.missingKeeper(bucket, within).isEmpty())
              .toList();
      for (String within : kept) {
        if (walkIfAllowed(within)) {
          return;
        }
      }
      Set<String> names;
      try {
        names = MinioDiskNames.startingWith(quorum, prefix, disks, retries);
      } catch (IOException e) {
        retries.afterFailure(
            source,
            new IOException(
                "MinIO can't be sure to list all of '%s' while its node %s is away; bring that back, name a longer prefix, let this key list shorter ones, or use a key with admin:InspectData (%s)"
                    .formatted(
                        prefix, disks.missingKeeper(bucket, prefix).orElse(""), e.getMessage())));
        var _ = fetch(request(prefix, ""));
        continue;
      }
      listBranches(names);
      return;
    }
  }

  /** Lists each prefix that is a little longer and begins one of the names. */
  private void listBranches(Set<String> names) throws IOException {
    Set<String> branches = new TreeSet<>();
    for (String name : names) {
      // That is how a disk spells an object whose key ends in a slash.
      branchTo(name.replaceFirst("__XLDIR__/$", "/")).ifPresent(branches::add);
    }
    for (String branch : branches) {
      new MinioListing(quorum, plain, branch, quorumBucket)
          .all()
          .forEach(object -> found.put(object.key(), object));
    }
  }

  /** MinIO refuses a prefix that ends in a name such as ".". */
  private Optional<String> branchTo(String name) {
    return IntStream.iterate(
            prefix.length(), at -> at < name.length(), at -> name.offsetByCodePoints(at, 1))
        .mapToObj(at -> name.substring(0, name.offsetByCodePoints(at, 1)))
        .filter(branch -> branch.startsWith(prefix) && !DOTS.matcher(branch).find())
        .findFirst();
  }

  /** From the prefix itself to the empty one. */
  private List<String> shorterPrefixes() {
    return IntStream.iterate(
            prefix.codePointCount(0, prefix.length()), left -> left >= 0, left -> left - 1)
        .mapToObj(left -> prefix.substring(0, prefix.offsetByCodePoints(0, left)))
        .toList();
  }

  /** False if this key may not list it, or it ends in a name such as ".". */
  private boolean walkIfAllowed(String within) throws IOException {
    try {
      var _ = walk(within);
      return true;
    } catch (S3Exception refused) {
      if (!refused.isDenial() && !KeyRefusals.isOne(refused)) {
        throw refused;
      }
      return false;
    }
  }

  /**
   * Lists a folder after a key until a page is empty. From a marker in {@code web/}, MinIO would
   * first count all of {@code web-eu/} again. So such a folder is finished by itself, and the rest
   * starts at {@code web0}, since the character after a slash is a zero.
   */
  private void lookBeyond(String within, String last) throws IOException {
    String after = last;
    while (true) {
      Optional<String> crowded = crowdedFolder(within, after);
      if (crowded.isPresent()) {
        lookBeyond(crowded.get() + "/", after);
        after = crowded.get() + "0";
        plain.head(after).ifPresent(object -> found.put(object.key(), object));
      }
      String reached = fetch(request(within, after)).last();
      if (Keys.compare(reached, after) <= 0) {
        return;
      }
      after = reached;
    }
  }

  /** The outermost folder of a key whose name begins those of keys that sort before it. */
  private Optional<String> crowdedFolder(String within, String key) {
    return IntStream.range(within.length(), key.length())
        .filter(at -> key.charAt(at) == '/')
        .mapToObj(slash -> key.substring(0, slash))
        .filter(name -> !found.subMap(name, name + "/").isEmpty())
        .findFirst();
  }

  private S3Request request(String within, String marker) {
    S3Request request = ListingPages.underPrefix(within);
    return marker.isEmpty() ? request : request.parameter("marker", marker);
  }

  /** A deleted object that is listed among the engine's own does no harm. */
  private List<String> quorumKeys() {
    boolean everySet = transport.nodes() > SMALLEST_SET && !prefix.startsWith("_mayfly/");
    return IntStream.range(0, everySet ? SAMPLED_KEYS : 1).mapToObj(i -> QUORUM_KEY + i).toList();
  }

  private Page fetch(S3Request request) throws IOException {
    var check = quorum.new ListingCheck(quorumBucket, quorumKeys());
    S3Transport.Answer answer = transport.call(request.checkedBy(check));
    String page = answer.text();
    boolean encoded = ListingPages.isUrlEncoded(page);
    String last = "";
    for (String entry : Xml.all(page, "Contents")) {
      ObjectInfo object = ListingPages.objectOf(entry, encoded);
      if (object.key().startsWith(prefix)) {
        last = object.key();
        ObjectInfo earlier = found.put(last, object);
        if ((check.mayShowDeleted && !HARMLESS_IF_DELETED.matcher(last).find())
            || (earlier == null ? mayHaveExpired(last, entry) : !earlier.equals(object))) {
          doubtful.add(last);
        }
      }
    }
    boolean truncated = ListingPages.isTruncated(page);
    boolean hasNext = truncated && !Xml.text(page, "NextMarker").isEmpty();
    String next = hasNext ? ListingPages.key(page, "NextMarker", encoded) : "";
    return new Page(
        last, truncated, next, check.disksWereAway, check.mayShowDeleted, answer.reply().endpoint);
  }

  private boolean mayHaveExpired(String key, String entry) throws IOException {
    if (rules == null) {
      try {
        rules = LifecycleRule.allOf(transport);
      } catch (S3Exception refused) {
        rules = List.of();
        rulesAreHidden = true;
      }
    }
    Instant latest = transport.now().plus(CLOCK_SKEW);
    return rules.stream()
        .anyMatch(rule -> rule.mayExpire(key, Xml.text(entry, "LastModified"), latest));
  }
}
