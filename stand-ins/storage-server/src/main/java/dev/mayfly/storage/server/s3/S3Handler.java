package dev.mayfly.storage.server.s3;

import dev.mayfly.http.BodySink;
import dev.mayfly.http.Exchange;
import dev.mayfly.http.RequestHandler;
import dev.mayfly.http.Response;
import dev.mayfly.http.SigV4Verifier;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.server.disk.DamagedFileException;
import dev.mayfly.storage.server.disk.DataFolder;
import dev.mayfly.storage.server.disk.StagedFile;
import dev.mayfly.storage.server.faults.FaultInjector;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Takes a request through authentication, its body, the fault injector and its operation. Network
 * threads do only what the page cache can answer; whatever syncs goes to the disk threads.
 */
public final class S3Handler implements RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(S3Handler.class);

  /** No bucket can have this name. */
  private static final String STATISTICS_PATH = "/_mayfly/stats";

  private static final String EMPTY_HASH = SigV4.sha256Hex(new byte[0]);

  private final SigV4Verifier verifier;
  private final Router router;
  private final NewestMarkers markers;
  private final FaultInjector faults;
  private final Executor diskThreads;
  private final Map<String, LongAdder> requests = new ConcurrentHashMap<>();
  private final LongAdder bytesIn = new LongAdder();
  private final LongAdder bytesOut = new LongAdder();

  public S3Handler(
      DataFolder data, Credentials credentials, FaultInjector faults, Executor diskThreads) {
    this.verifier = new SigV4Verifier(credentials, "s3");
    this.markers = new NewestMarkers(data);
    this.router = new Router(data, new Imitation(faults.quirks()));
    this.faults = faults;
    this.diskThreads = diskThreads;
  }

  public Statistics statistics() {
    Map<String, Long> counts = new TreeMap<>();
    requests.forEach((name, count) -> counts.put(name, count.sum()));
    return new Statistics(counts, bytesIn.sum(), bytesOut.sum(), faults.fired());
  }

  @Override
  public @Nullable BodySink begin(Exchange exchange) {
    String payloadHash =
        Objects.requireNonNullElse(exchange.header(SigV4.PAYLOAD_HEADER), EMPTY_HASH);
    try {
      SigV4Verifier.Verified signature = verifier.verify(exchange, payloadHash);
      if (exchange.path().equals(STATISTICS_PATH)) {
        return null;
      }
      Operation operation = router.route(exchange);
      RequestHeaders.requireUnderstood(exchange, operation.name());
      requests.computeIfAbsent(operation.name(), _ -> new LongAdder()).increment();
      return new Request(
          exchange, operation, new Payload(exchange, payloadHash, signature, operation.staged()));
    } catch (SigV4Verifier.Denied e) {
      exchange.respond(new S3Error(403, e.code(), String.valueOf(e.getMessage())).response());
    } catch (S3Error e) {
      exchange.respond(e.response());
    }
    return null;
  }

  /** Only the statistics route gets here; every other request has a sink. */
  @Override
  public void handle(Exchange exchange) {
    exchange.respond(Response.json(200, JsonMapper.shared().writeValueAsBytes(statistics())));
  }

  /** Owns the operation's staged file, and discards it on every path but success. */
  private final class Request implements BodySink, FaultInjector.Pending {
    private final Exchange exchange;
    private final Operation operation;
    private final Payload payload;

    Request(Exchange exchange, Operation operation, Payload payload) {
      this.exchange = exchange;
      this.operation = operation;
      this.payload = payload;
    }

    @Override
    public void write(ByteBuffer bytes) {
      try {
        payload.write(bytes);
      } catch (IOException e) {
        exchange.respond(failure(e));
      }
    }

    @Override
    public void finish() {
      try {
        payload.finish();
      } catch (S3Error e) {
        abort();
        exchange.respond(e.response());
        return;
      }
      bytesIn.add(payload.size());
      faults.serve(exchange, this);
    }

    @Override
    public void abort() {
      StagedFile staged = operation.staged();
      try {
        if (staged != null) {
          staged.close();
        }
      } catch (IOException e) {
        LOG.warn("An unfinished file stays until the next start: {}", e.toString());
      }
    }

    @Override
    public boolean isWrite() {
      return operation.kind() == Operation.Kind.WRITE;
    }

    @Override
    public void run(Consumer<Response> reply) {
      if (operation.kind() == Operation.Kind.READ) {
        reply.accept(perform());
        return;
      }
      try {
        diskThreads.execute(() -> reply.accept(perform()));
      } catch (RejectedExecutionException overloaded) {
        reply.accept(refuse());
      }
    }

    @Override
    public Response refuse() {
      abort();
      return new S3Error(503, "SlowDown", "Try again later.").response();
    }

    private Response perform() {
      return markers.stating(carryOut(), exchange);
    }

    private Response carryOut() {
      try {
        Response response = operation.action().run(payload);
        if (response.body() instanceof Response.FileRange range) {
          var counted =
              new Response.FileRange(
                  range.file(),
                  range.offset(),
                  range.size(),
                  range.frameBytes(),
                  bytesOut::add,
                  range.check());
          return new Response(response.status(), response.headers(), counted);
        }
        return response;
      } catch (IOException | RuntimeException e) {
        return failure(e);
      } finally {
        abort();
      }
    }

    private Response failure(Exception cause) {
      if (cause instanceof S3Error refusal) {
        return refusal.response();
      }
      LOG.error("{} {} failed", exchange.method(), exchange.rawPath(), cause);
      if (cause instanceof DamagedFileException && !isWrite()) {
        String message = String.valueOf(cause.getMessage());
        return new S3Error(DamagedObjectException.STATUS, "DamagedObject", message).response();
      }
      return new S3Error(500, "InternalError", "The store's disk failed: " + cause.getMessage())
          .response();
    }
  }
}
