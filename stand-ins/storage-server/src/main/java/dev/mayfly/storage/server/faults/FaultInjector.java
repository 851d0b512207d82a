package dev.mayfly.storage.server.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides each request's fate from the seed and the request's number. Thread-safe. */
public final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  /** Lets the first half of a body leave before its connection is cut. */
  private static final Duration CUT_AFTER = Duration.ofMillis(10);

  /** What statistics call a request that was refused for its prefix's rate. */
  private static final String OVER_RATE = "overRate";

  private final FaultProfile profile;
  private final @Nullable S3Limits limits;
  private final long seed;
  private final AtomicLong requests = new AtomicLong();
  private final Map<String, Long> fired = new ConcurrentHashMap<>();

  /** An operation that has not begun. Exactly one of its two actions is taken. */
  public interface Pending {
    /** Whether it adds data. */
    boolean isWrite();

    void run(Consumer<Response> reply);

    /** Gives the operation up, and returns the 503 that says so. */
    Response refuse();
  }

  public FaultInjector(FaultProfile profile, @Nullable S3Limits limits, long seed) {
    this.limits = limits;
    this.profile = profile;
    this.seed = new SplittableRandom(seed).nextLong();
  }

  /** Those of the profile, and S3's own if the store has its limits. */
  public Set<Quirk> quirks() {
    Set<Quirk> all = new HashSet<>(profile.quirks());
    if (limits != null) {
      all.addAll(Set.of(Quirk.UPLOADS_ORDERED_BY_START, Quirk.REMEMBERED_UPLOADS));
    }
    return all;
  }

  /** How often each fault has fired. */
  public Map<String, Long> fired() {
    return new TreeMap<>(fired);
  }

  /** Runs the operation and answers the exchange, or fails to. */
  public void serve(Exchange exchange, Pending operation) {
    long number = requests.incrementAndGet();
    SplittableRandom random = new SplittableRandom(seed + number);
    RequestFault fault =
        draw(random.nextDouble(), operation.isWrite(), exchange.method().equals("POST"));
    if (fault != null) {
      fired.merge(fault.label(), 1L, Long::sum);
      LOG.info(
          "fault {} on request {}: {} {}",
          fault.label(),
          number,
          exchange.method(),
          exchange.rawPath());
    }
    Duration delay = profile.latency().plusNanos(random.nextLong(profile.jitter().toNanos() + 1));
    if (limits != null) {
      boolean write = !exchange.method().equals("GET") && !exchange.method().equals("HEAD");
      if (!limits.admit(keyOf(exchange), write, System.nanoTime())) {
        fired.merge(OVER_RATE, 1L, Long::sum);
        exchange.respond(operation.refuse());
        return;
      }
      delay = delay.plus(S3Limits.firstByte(write, random));
    }
    if (delay.isZero()) {
      apply(fault, exchange, operation);
    } else {
      exchange.after(delay, () -> apply(fault, exchange, operation));
    }
  }

  /** A request's key, or the prefix that it lists, after the bucket whose rates it uses. */
  private static String keyOf(Exchange exchange) {
    String[] path = exchange.path().split("/", 3);
    return path[Math.min(1, path.length - 1)]
        + ":"
        + (path.length == 3 && !path[2].isEmpty()
            ? path[2]
            : Objects.requireNonNullElse(exchange.query("prefix"), ""));
  }

  private @Nullable RequestFault draw(double lot, boolean write, boolean post) {
    double threshold = 0;
    for (RequestFault fault : RequestFault.values()) {
      threshold += profile.rates().getOrDefault(fault, 0.0);
      if (lot < threshold) {
        return switch (fault) {
          case LATE_WRITE -> write ? fault : null;
          case ERROR_IN_SUCCESS, CUT_XML -> post ? fault : null;
          case SLOW_DOWN, STALL, LOST_REPLY -> fault;
        };
      }
    }
    return null;
  }

  private void apply(@Nullable RequestFault fault, Exchange exchange, Pending operation) {
    switch (fault) {
      case null -> operation.run(response -> exchange.respond(paced(response)));
      case SLOW_DOWN -> exchange.respond(operation.refuse());
      case ERROR_IN_SUCCESS -> {
        Response refusal = operation.refuse();
        exchange.respond(new Response(200, refusal.headers(), refusal.body()));
      }
      case CUT_XML -> {
        var _ = operation.refuse();
        exchange.respond(
            Response.of(200, "application/xml", "<?xml version=\"1.0\"?>\n".getBytes(UTF_8)));
      }
      case STALL -> operation.run(response -> stall(exchange, response));
      case LOST_REPLY -> operation.run(response -> lose(exchange, response));
      case LATE_WRITE -> {
        exchange.drop();
        exchange.after(profile.lateBy(), () -> operation.run(exchange::respond));
      }
    }
  }

  private Response paced(Response response) {
    double rate = limits == null ? Double.POSITIVE_INFINITY : limits.connectionBytesPerSecond();
    return Double.isFinite(rate) && response.body() instanceof Response.FileRange range
        ? new Response(response.status(), response.headers(), new Response.Paced(range, rate))
        : response;
  }

  private void stall(Exchange exchange, Response response) {
    if (!sendHalf(exchange, response, profile.stallFor())) {
      exchange.after(profile.stallFor(), () -> exchange.respond(response));
    }
  }

  private static void lose(Exchange exchange, Response response) {
    if (!sendHalf(exchange, response, CUT_AFTER)) {
      exchange.drop();
    }
  }

  /** If the response carries an object's data, sends half of it and cuts after a silence. */
  private static boolean sendHalf(Exchange exchange, Response response, Duration silence) {
    if (!(response.body() instanceof Response.FileRange range)) {
      return false;
    }
    var half =
        new Response.FileRange(
            range.file(),
            range.offset(),
            range.size() / 2,
            range.frameBytes(),
            range.sent(),
            range.check());
    exchange.respond(
        new Response(
            response.status(), response.headers(), new Response.Partial(range.length(), half)));
    exchange.after(silence, exchange::disconnect);
    return true;
  }
}
