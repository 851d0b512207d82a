package dev.mayfly.storage.s3;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.DiskSeen;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RequestCounts;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.SentReads;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.http.Endpoint;
import dev.mayfly.storage.http.EndpointDialer;
import dev.mayfly.storage.http.HttpConnection;
import dev.mayfly.storage.http.Lateness;
import dev.mayfly.storage.http.Liveness;
import dev.mayfly.storage.http.Race;
import dev.mayfly.storage.http.ReadSpeeds;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.http.Retries;
import dev.mayfly.storage.http.SlowTransfers;
import dev.mayfly.storage.http.UsualWrites;
import dev.mayfly.storage.http.Watchdog;
import dev.mayfly.storage.signing.SigV4;
import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Signs requests and gets them answered by some endpoint, retrying what may pass. Thread-safe. */
public final class S3Transport {
  private static final int MOST_COPIES = 3;
  private static final Pattern MARKER = Pattern.compile("-1|\\d{1,12}");

  /** A store usually does a request's work this many times as fast as its deadline allows. */
  private static final int USUAL_SPEED_UP = 4;

  /** Far fewer than one in a hundred reads of a healthy store wait so long for their first byte. */
  private static final long LAGGING_MILLIS = 500;

  final RetryLimits patience;
  final StoreKind kind;

  final StorageSettings settings;
  final UsualWrites usualWrites;

  final ReadSpeeds readSpeeds = new ReadSpeeds();
  private final Function<String, TryCheck> lookUpChecks;

  private final SigV4 signer;
  private final EndpointDialer dialer;
  private final Liveness liveness;
  private final List<Endpoint> endpoints;

  /** Starts anywhere, so that a storm of new workers does not all begin at the first endpoint. */
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong throttledReads = new AtomicLong();
  private final AtomicLong writes = new AtomicLong();
  private final AtomicLong sentBytes;
  private final Set<S3Request> retrying;
  private final Lateness lateReads = new Lateness();
  private final Lateness lateWrites = new Lateness();
  private volatile DiskSeen disk = DiskSeen.NOTHING;

  /**
   * One copy of a request. The first is number 1.
   *
   * @param unwanted where the copy before it went
   */
  private record Try(
      S3Request request,
      Endpoint endpoint,
      Retries retries,
      Race race,
      int number,
      @Nullable InetSocketAddress unwanted) {}

  /** A finished exchange. For a streamed one, the body is still to be read from the reply. */
  public record Answer(Reply reply, String text) {}

  public S3Transport(StorageSettings settings, RetryLimits patience) {
    this(settings, patience, _ -> TryCheck.NONE);
  }

  /** {@code lookUpChecks} judges the listing that settles whether a key is really missing. */
  public S3Transport(
      StorageSettings settings, RetryLimits patience, Function<String, TryCheck> lookUpChecks) {
    this.lookUpChecks = lookUpChecks;
    this.settings = settings;
    this.patience = patience;
    this.kind = settings.kind();
    this.signer = new SigV4(settings.credentials(), settings.region(), "s3");
    this.dialer =
        new EndpointDialer(
            settings.tls(), settings.proxy(), settings.endpoints().size(), patience.repeatsLate());
    this.liveness = new Liveness(dialer, this::choose);
    this.usualWrites = new UsualWrites();
    this.sentBytes = new AtomicLong();
    this.retrying = ConcurrentHashMap.newKeySet();
    this.endpoints = new ArrayList<>();
    for (URI uri : settings.endpoints()) {
      endpoints.add(new Endpoint(uri));
    }
  }

  /** For a scratch bucket, on the first one's connections and as a part of its traffic. */
  S3Transport(S3Transport first, String bucket) {
    this.lookUpChecks = first.lookUpChecks;
    this.settings = first.settings.withBucket(bucket);
    Duration total = Collections.min(List.of(first.patience.total(), ScratchBuckets.TRIED_FOR));
    this.patience = new RetryLimits(first.patience.stall(), total, first.patience.repeats());
    this.kind = first.kind;
    this.signer = first.signer;
    this.dialer = first.dialer;
    this.liveness = first.liveness;
    this.usualWrites = first.usualWrites;
    this.sentBytes = first.sentBytes;
    this.retrying = first.retrying;
    this.endpoints = first.endpoints;
  }

  /** The time by which it signs. */
  public Instant now() {
    return settings.clock().instant();
  }

  public Retries newRetries() {
    return new Retries(patience.stall(), patience.total());
  }

  RequestCounts requests() {
    return new RequestCounts(reads.get(), writes.get());
  }

  SentReads sentReads() {
    return new SentReads(reads.get(), throttledReads.get());
  }

  DiskSeen diskSeen() {
    return disk;
  }

  private void noteDisk(Reply reply, DiskSeen whenAsked) {
    String marker = reply.header(S3Store.NEWEST_MARKER);
    if (MARKER.matcher(marker).matches()) {
      synchronized (this) {
        disk = disk.after(Long.parseLong(marker), whenAsked);
      }
    }
  }

  long sentBytes() {
    return sentBytes.get();
  }

  boolean isRetrying(String key) {
    return retrying.stream().anyMatch(request -> request.key.equals(key));
  }

  /** Sends a request and reads its whole answer. */
  public Answer call(S3Request request) throws IOException {
    try {
      return send(request, newRetries(), false);
    } catch (ShutGate e) {
      throw e.refusal;
    }
  }

  private static void pass(ObjectStore.Gate gate) {
    try {
      gate.pass();
    } catch (IOException e) {
      throw new ShutGate(e);
    }
  }

  /** Carries a gate's refusal past the code that would take it for a fault, and try again. */
  private static final class ShutGate extends RuntimeException {
    private static final long serialVersionUID = 1;

    final IOException refusal;

    ShutGate(IOException refusal) {
      super(refusal);
      this.refusal = refusal;
    }
  }

  /** Sends a request. The caller reads the reply's body and closes it. */
  public Reply stream(S3Request request, Retries retries) throws IOException {
    return send(request, retries, true).reply();
  }

  /** Returns the XML of a bucket's setting, which is empty if it or the store has no such thing. */
  String setting(String name) throws IOException {
    try {
      return call(S3Request.setting(name)).text();
    } catch (S3Exception e) {
      if (e.is("NotImplemented") || e.is("NoSuchLifecycleConfiguration")) {
        return "";
      }
      throw e;
    }
  }

  /** Whether TLS guards every reply. */
  public boolean isSecure() {
    return endpoints.stream().allMatch(Endpoint::isSecure);
  }

  public int nodes() {
    return endpoints.size();
  }

  /** Asks every endpoint at once whether it is there. */
  public List<String> silentEndpoints() throws IOException {
    return endpointsThatFail(liveness::answersOneOfTwo);
  }

  /** Those, and the ones whose machine refuses connections. */
  public List<String> downEndpoints() throws IOException {
    return endpointsThatFail(liveness::serves);
  }

  private List<String> endpointsThatFail(Predicate<Endpoint> check) throws IOException {
    Map<String, Endpoint> byName = new TreeMap<>();
    endpoints.forEach(endpoint -> byName.put(endpoint.uri.toString(), endpoint));
    return AtOnce.failing(
        List.copyOf(byName.keySet()), name -> check.test(Objects.requireNonNull(byName.get(name))));
  }

  public void close() {
    endpoints.forEach(Endpoint::close);
  }

  private Answer send(S3Request request, Retries retries, boolean streamed) throws IOException {
    try {
      return sendUntilAnswered(request, retries, streamed);
    } finally {
      retrying.remove(request);
    }
  }

  private Answer sendUntilAnswered(S3Request request, Retries retries, boolean streamed)
      throws IOException {
    Endpoint refuser = null;
    while (true) {
      Endpoint endpoint = choose(refuser);
      dialer.prepare(endpoint);
      try {
        request.check.before(endpoint, retries);
        DiskSeen whenAsked = disk;
        Reply reply = race(endpoint, request, retries);
        noteDisk(reply, whenAsked);
        Answer answer = interpret(request, reply, streamed);
        request.check.after(reply, retries);
        reply.endpoint.succeeded();
        return answer;
      } catch (S3Exception e) {
        request.turnedAway += e.isTurnedAway() ? 1 : 0;
        if (request.isRead() && (e.status() == 503 || e.status() == 429)) {
          throttledReads.incrementAndGet();
          lateReads.throttled();
        }
        if (e.isPassing() || mayPassOnceSignedAgain(e, retries)) {
          request.wasPutOff = true;
          retrying.add(request);
          retries.afterFailure(endpoint, e, () -> culprit(request, endpoint, retries));
        } else if (e.status() == 404 && refuser == null && endpoints.size() > 1) {
          // "Missing" makes the scheduler redo committed work, so one node's word is not enough.
          refuser = endpoint;
        } else if (e.is("NoSuchKey") && endpoints.size() > 1 && isListed(request.key)) {
          // A store may deny an object that half of its nodes lack, yet list it.
          retries.afterFailure(endpoint, e, () -> Optional.of(request.key));
        } else {
          throw e;
        }
      } catch (IOException e) {
        retrying.add(request);
        retries.afterFailure(endpoint, e);
      }
    }
  }

  /** The object of a failed read, if the store can still say that one beside it is missing. */
  private Optional<String> culprit(S3Request failed, Endpoint endpoint, Retries retries) {
    try {
      if (failed.isRead()) {
        var _ = callOnce(endpoint, new S3Request("HEAD", failed.key + ".absent"), retries);
      }
    } catch (IOException e) {
      if (e instanceof S3Exception answer && answer.status() == 404) {
        return Optional.of(failed.key);
      }
    }
    return Optional.empty();
  }

  /**
   * A file of keys may be renewed a little late, and a process may stand still between signing and
   * sending. The store's word alone corrects no clock, since the wait after an unanswered delete
   * rests on it.
   */
  private boolean mayPassOnceSignedAgain(S3Exception refusal, Retries retries) {
    return (refusal.is("ExpiredToken") && settings.credentials().file() != null)
        || (refusal.is("RequestTimeTooSkewed") && retries.failures() == 0);
  }

  /** Sends a request to one endpoint, with no check and no retry. */
  public Answer callOnce(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    return interpret(request, race(endpoint, request, retries), false);
  }

  /** Whether a listing shows exactly this key. */
  public boolean isListed(String key) throws IOException {
    S3Request request = ListingPages.listing(key).parameter("max-keys", "1");
    String page = call(request.checkedBy(lookUpChecks.apply(key))).text();
    for (String entry : Xml.all(page, "Contents")) {
      if (ListingPages.key(entry, "Key", ListingPages.isUrlEncoded(page)).equals(key)) {
        return true;
      }
    }
    return false;
  }

  private Answer interpret(S3Request request, Reply reply, boolean streamed) throws IOException {
    settings.clock().storeShowed(reply.header("date"));
    // That is a health check's way to say no, and its headers say why.
    boolean success = reply.status / 100 == 2 || (reply.status == 412 && request.ownPath != null);
    if (success && streamed) {
      return new Answer(reply, "");
    }
    try (reply) {
      String text = reply.text();
      // S3 may answer 200 at once, and report a later failure in the body. Inside the result of a
      // batch of deletes, an error is only one key's.
      boolean posted = request.method.equals("POST");
      if (!success || (posted && text.contains("<Error>") && !text.contains("<DeleteResult"))) {
        String what = request.method + " s3://" + settings.bucket() + "/" + request.key;
        String region = reply.header("x-amz-bucket-region");
        boolean elsewhere = !region.isEmpty() && reply.status / 100 == 3;
        throw new S3Exception(
            elsewhere ? what + ", whose bucket is in " + region + "," : what, reply.status, text);
      }
      // S3 may cut the XML of a 200 short, and half a listing would pass for a whole one.
      boolean listing = request.method.equals("GET") && request.key.isEmpty() && !request.isSetting;
      if ((posted || listing) && !Xml.isWholeResult(text)) {
        throw new IOException("the reply is not a whole result from an S3 server");
      }
      return new Answer(reply, text);
    }
  }

  /**
   * Prefers an endpoint that is already connected, other than the one whose turn it just was. So
   * requests that come one at a time alternate between two connections, however large the store is,
   * and concurrent ones spread over it.
   */
  private Endpoint choose(@Nullable Endpoint unwanted) {
    int first = Math.floorMod(turn.getAndIncrement(), endpoints.size());
    for (int i = 0; i < endpoints.size() - 1; i++) {
      Endpoint candidate = endpoints.get((first + i) % endpoints.size());
      if (candidate.hasIdle()
          && candidate.avoidForNanos() == 0
          && !candidate.lags()
          && !candidate.equals(unwanted)) {
        turn.addAndGet(i);
        return candidate;
      }
    }
    return nextInTurn(first, unwanted);
  }

  /** The next endpoint that is in good standing, or else the likeliest to answer. */
  private Endpoint nextInTurn(int first, @Nullable Endpoint unwanted) {
    Endpoint best = endpoints.getFirst();
    long bestWait = Long.MAX_VALUE;
    for (int i = 0; i < endpoints.size() && bestWait > 0; i++) {
      Endpoint candidate = endpoints.get((first + i) % endpoints.size());
      // Asking the same node twice is better than waiting for one that is down.
      long wait =
          2 * (candidate.rank() + (candidate.equals(unwanted) ? 1 : 0))
              + (candidate.lags() ? 1 : 0);
      if (wait < bestWait) {
        best = candidate;
        bestWait = wait;
        turn.addAndGet(wait == 0 ? i : 0);
      }
    }
    return best;
  }

  /** Returns the reply to this try, or to a copy of it that was answered sooner. */
  private Reply race(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    Race race = new Race();
    try {
      race.finish(exchange(new Try(request, endpoint, retries, race, 1, null)));
    } catch (IOException e) {
      if (race.end() == null) {
        throw e;
      }
    }
    Reply reply = Objects.requireNonNull(race.end());
    if (!reply.endpoint.equals(endpoint)) {
      endpoint.failed(false);
    }
    return reply;
  }

  /** Only a success can win from here. The first copy reports failures, and retries. */
  private void repeat(Try late, HttpConnection lateOn) {
    Endpoint endpoint = choose(late.endpoint());
    // One name may stand for many machines, of which only the first copy's is in trouble.
    Try copy =
        new Try(
            late.request(),
            endpoint,
            newRetries(),
            late.race(),
            late.number() + 1,
            lateOn.address());
    try {
      Reply reply = exchange(copy);
      if (reply.status / 100 == 2 || copy.request().wasTaken(reply.status)) {
        late.endpoint().lagged(lateOn);
        copy.race().finish(reply);
      } else {
        reply.connection.close();
      }
    } catch (IOException failedOrLost) {
      // The first copy is still waiting, or has its answer.
    }
  }

  private Reply exchange(Try attempt) throws IOException {
    HttpConnection idle = idleFor(attempt);
    if (idle != null) {
      try {
        return exchangeOn(idle, attempt);
      } catch (IOException stale) {
        // Most likely the server closed it while it was idle, which is no fault of the endpoint.
        if (stale instanceof SocketTimeoutException || attempt.race().isOver()) {
          throw stale;
        }
      }
    }
    return exchangeOn(
        dialer.connect(attempt.endpoint(), attempt.retries(), attempt.unwanted()), attempt);
  }

  private static @Nullable HttpConnection idleFor(Try attempt) {
    Endpoint endpoint = attempt.endpoint();
    if (attempt.unwanted() != null) {
      return endpoint.takeIdleAvoiding(attempt.unwanted());
    }
    // A delete that meets a closed connection is in doubt, which bars its names.
    return attempt.request().isDelete() ? endpoint.takeRecent() : endpoint.takeIdle();
  }

  private Reply exchangeOn(HttpConnection connection, Try attempt) throws IOException {
    S3Request request = attempt.request();
    Endpoint endpoint = attempt.endpoint();
    int stallMillis = attempt.retries().stallMillis();
    try {
      attempt.race().enter(connection);
      if (endpoints.size() > 1) {
        connection.guardBy(liveness);
      }
      // Signed first, so that no pause after the gate can make the request last longer.
      String head = head(endpoint, request);
      pass(request.gate);
      count(request);
      connection.setReadTimeout(
          stallMillis + SlowTransfers.arrivalMillis(request.bodyLength) + request.workMillis);
      long beganNanos = System.nanoTime();
      LateWrite asked = lateWrite(attempt, connection);
      HttpConnection.Alarm hung =
          asked == null
              ? null
              : new HttpConnection.Alarm(
                  hungAfterMillis(request), () -> asked.begin(System.nanoTime()));
      long lastMillis;
      try {
        lastMillis =
            connection.send(head, request.body, request.bodyLength, stallMillis, sentBytes, hung);
      } catch (IOException cut) {
        return earlyRefusal(endpoint, connection, cut);
      }
      Reply reply = awaitReply(connection, attempt, lastMillis, asked);
      long tookMillis = (System.nanoTime() - beganNanos) / 1_000_000;
      if (asked != null && reply.status / 100 == 2) {
        usualWrites.wrote(request.bodyLength, tookMillis);
      } else if (request.isRead() && !request.key.isEmpty() && tookMillis > LAGGING_MILLIS) {
        endpoint.lagged(connection);
      }
      return reply;
    } catch (IOException | RuntimeException e) {
      if (e instanceof SocketTimeoutException) {
        endpoint.lagged(connection);
      }
      connection.close();
      throw e;
    }
  }

  private long hungAfterMillis(S3Request write) {
    return patience.repeatsLate()
        ? usualWrites.hungAfterMillis(write.bodyLength)
        : UsualWrites.NEVER;
  }

  private boolean mayCopy(Try attempt) {
    return races(attempt.request()) && attempt.number() < MOST_COPIES;
  }

  private boolean races(S3Request request) {
    return request.mayRace(kind)
        && switch (patience.repeats()) {
          case NONE -> false;
          case READS -> request.changesNothing() && kind.isTrusted();
          case ALL -> true;
        };
  }

  private Reply awaitReply(
      HttpConnection connection, Try attempt, long lastMillis, @Nullable LateWrite asked)
      throws IOException {
    S3Request request = attempt.request();
    Lateness lateness = request.isRead() ? lateReads : lateWrites;
    long arrivalMillis =
        SlowTransfers.likelyArrivalMillis(request.bodyLength, lastMillis, kind == StoreKind.S3);
    long drainMillis =
        Math.min(arrivalMillis, hungAfterMillis(request)) + request.workMillis / USUAL_SPEED_UP;
    long dueNanos = System.nanoTime() + drainMillis * 1_000_000;
    long lateMillis = (long) lateness.limitMillis(System.nanoTime()) * attempt.number();
    if (asked != null) {
      long earlyMillis = Math.min(drainMillis, LateWrite.FIRST_QUESTION_MILLIS);
      if (!connection.awaitByte(earlyMillis + lateMillis)) {
        asked.begin(dueNanos + lateMillis * 1_000_000);
      }
    } else if (mayCopy(attempt) && !connection.awaitByte(drainMillis + lateMillis)) {
      var _ = startCopy(attempt, connection, lateness);
    }
    Reply reply = new Reply(attempt.endpoint(), connection, request.method.equals("HEAD"));
    if (races(request)) {
      long now = System.nanoTime();
      lateness.answeredAfter((now - dueNanos) / 1_000_000, now);
    }
    return reply;
  }

  /** Null unless the store is to be asked about this try if it is late. */
  private @Nullable LateWrite lateWrite(Try attempt, HttpConnection connection) {
    S3Request request = attempt.request();
    // A part that is found after a failure may be the earlier try's, while this one still arrives.
    boolean ambiguous = !request.createsOnly() && attempt.retries().failures() > 0;
    if (request.inquiry == null || request.bodyLength <= LateWrite.SMALL_BYTES || ambiguous) {
      return null;
    }
    return new LateWrite(
        request,
        request.inquiry,
        attempt.race(),
        question -> callOnce(choose(attempt.endpoint()), question, newRetries()),
        () -> mayCopy(attempt) ? startCopy(attempt, connection, lateWrites) : cutOff(attempt),
        attempt.retries().stallMillis());
  }

  /** A write that may not race with a copy is ended instead, once, and so tried again. */
  private boolean cutOff(Try hung) {
    boolean allowed =
        !hung.request().mayRace(kind)
            && hungAfterMillis(hung.request()) < UsualWrites.NEVER
            && lateWrites.mayRepeat();
    if (allowed) {
      hung.race().stall();
    }
    return allowed;
  }

  /** Returns false if the ration of copies is spent. */
  private boolean startCopy(Try late, HttpConnection lateOn, Lateness lateness) {
    boolean allowed = !late.race().isOver() && lateness.mayRepeat();
    if (allowed) {
      Watchdog.start("storage-repeat", () -> repeat(late, lateOn));
    }
    return allowed;
  }

  /** Waits for more of an object's bytes, and says whether to ask for them again instead. */
  boolean isLate(Reply reply) throws IOException {
    return patience.repeatsLate()
        && !reply.connection.awaitByte(
            lateReads.limitMillis(System.nanoTime()) + SlowTransfers.PAUSE_MILLIS)
        && lateReads.mayRepeat();
  }

  /** Spends one second request on the rest of a reply that lags, if one is left. */
  boolean mayAskElsewhere() {
    return lateReads.mayRepeat();
  }

  /** A server may refuse a request by its headers, and hang up on the body. */
  private static Reply earlyRefusal(Endpoint endpoint, HttpConnection connection, IOException cut)
      throws IOException {
    try {
      Reply reply = new Reply(endpoint, connection, false);
      if (reply.status >= 300) {
        return reply;
      }
    } catch (IOException silent) {
      cut.addSuppressed(silent);
    }
    throw cut;
  }

  private void count(S3Request request) {
    request.sends.incrementAndGet();
    if (request.isRead()) {
      reads.incrementAndGet();
    } else if (!request.isDelete()) {
      writes.incrementAndGet();
    }
  }

  private String head(Endpoint endpoint, S3Request request) throws IOException {
    String inBucket = "/" + settings.bucket() + (request.key.isEmpty() ? "" : "/" + request.key);
    String path = UrlText.encodePath(Objects.requireNonNullElse(request.ownPath, inBucket));
    Map<String, String> headers = new HashMap<>(request.headers);
    headers.put("host", endpoint.uri.getRawAuthority());
    var unsigned =
        new SigV4.Request(request.method, path, request.query, headers, request.payloadHash);
    StringBuilder head = new StringBuilder(768).append(request.method).append(' ').append(path);
    head.append(request.query.isEmpty() ? "" : "?").append(request.query).append(" HTTP/1.1\r\n");
    for (Map.Entry<String, String> header : signer().sign(unsigned, now()).entrySet()) {
      if (header.getValue().indexOf('\n') >= 0 || header.getValue().indexOf('\r') >= 0) {
        throw new IllegalArgumentException("the " + header.getKey() + " header has a line break");
      }
      head.append(header.getKey()).append(": ").append(header.getValue()).append("\r\n");
    }
    if (request.method.equals("PUT") || request.method.equals("POST")) {
      head.append("content-length: ").append(request.bodyLength).append("\r\n");
    }
    return head.append("\r\n").toString();
  }

  private SigV4 signer() throws IOException {
    Credentials keys = settings.credentials();
    return keys.file() == null ? signer : new SigV4(keys.current(), settings.region(), "s3");
  }
}
