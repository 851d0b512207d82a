package dev.mayfly.storage;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Signs requests and gets them answered by some endpoint, retrying what may pass. Thread-safe. */
final class S3Transport {
  private final StorageSettings settings;
  private final Patience patience;
  private final SigV4 signer;
  private final Proxy proxy;
  private final List<Endpoint> endpoints = new ArrayList<>();

  /** Starts anywhere, so that a storm of new workers does not all begin at the first endpoint. */
  private final AtomicInteger turn = new AtomicInteger(ThreadLocalRandom.current().nextInt());

  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong writes = new AtomicLong();
  private final AtomicLong sentBytes = new AtomicLong();
  private @Nullable SSLContext tls;

  /** A finished exchange. For a streamed one, the body is still to be read from the reply. */
  record Answer(Reply reply, String text) {}

  S3Transport(StorageSettings settings, Patience patience) {
    this.settings = settings;
    this.patience = patience;
    this.signer = new SigV4(settings.credentials(), settings.region(), "s3");
    this.proxy = proxy(settings.proxy());
    for (URI uri : settings.endpoints()) {
      endpoints.add(new Endpoint(uri));
    }
  }

  Retries newRetries() {
    return new Retries(patience);
  }

  RequestCounts requests() {
    return new RequestCounts(reads.get(), writes.get());
  }

  long sentBytes() {
    return sentBytes.get();
  }

  /** Sends a request and reads its whole answer. */
  Answer call(S3Request request) throws IOException {
    return send(request, newRetries(), false);
  }

  /** Sends a request. The caller reads the reply's body and closes it. */
  Reply stream(S3Request request, Retries retries) throws IOException {
    return send(request, retries, true).reply();
  }

  void close() {
    endpoints.forEach(Endpoint::close);
  }

  private Answer send(S3Request request, Retries retries, boolean streamed) throws IOException {
    Endpoint refuser = null;
    while (true) {
      Endpoint endpoint = choose(refuser);
      SSLContext context = endpoint.isSecure() ? tls() : null;
      try {
        Reply reply = exchange(endpoint, context, request, retries);
        Answer answer = interpret(request, reply, streamed);
        endpoint.succeeded();
        return answer;
      } catch (S3Exception e) {
        if (e.isPassing()) {
          retries.afterFailure(endpoint, e);
        } else if (e.status() == 404 && refuser == null && endpoints.size() > 1) {
          // "Missing" makes the scheduler redo committed work, so one node's word is not enough.
          refuser = endpoint;
        } else if (e.is("NoSuchKey") && endpoints.size() > 1 && isListed(request.key)) {
          // MinIO may deny an object that half of its nodes lack until it has healed, yet lists it.
          retries.afterFailure(endpoint, e);
        } else {
          throw e;
        }
      } catch (IOException e) {
        retries.afterFailure(endpoint, e);
      }
    }
  }

  private boolean isListed(String key) throws IOException {
    String page = call(S3Store.listing(key).parameter("max-keys", "1")).text();
    for (String entry : Xml.all(page, "Contents")) {
      if (S3Store.key(entry, "Key", S3Store.isUrlEncoded(page)).equals(key)) {
        return true;
      }
    }
    return false;
  }

  private Answer interpret(S3Request request, Reply reply, boolean streamed) throws IOException {
    boolean success = reply.status / 100 == 2;
    if (success && streamed) {
      return new Answer(reply, "");
    }
    try (reply) {
      String text = reply.text();
      // Completing an upload answers 200 at once, and reports a later failure in the body.
      boolean completion = request.method.equals("POST") && !request.key.isEmpty();
      if (!success || (completion && text.contains("<Error>"))) {
        String what = request.method + " s3://" + settings.bucket() + "/" + request.key;
        String region = reply.header("x-amz-bucket-region");
        boolean elsewhere = !region.isEmpty() && reply.status / 100 == 3;
        throw new S3Exception(
            elsewhere ? what + ", whose bucket is in " + region + "," : what, reply.status, text);
      }
      // S3 may cut the XML of a 200 short, and half a listing would pass for a whole one.
      boolean listing = request.method.equals("GET") && request.key.isEmpty();
      if ((completion || listing) && !text.strip().endsWith("Result>")) {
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
      if (candidate.hasIdle() && candidate.avoidForNanos() == 0 && !candidate.equals(unwanted)) {
        turn.addAndGet(i);
        return candidate;
      }
    }
    return nextInTurn(first, unwanted);
  }

  /** The next endpoint that is in good standing, or else the one that will be first. */
  private Endpoint nextInTurn(int first, @Nullable Endpoint unwanted) {
    Endpoint best = endpoints.getFirst();
    long bestWait = Long.MAX_VALUE;
    for (int i = 0; i < endpoints.size() && bestWait > 0; i++) {
      Endpoint candidate = endpoints.get((first + i) % endpoints.size());
      // Asking the same node twice is better than waiting for one that is down.
      long wait = candidate.avoidForNanos() + (candidate.equals(unwanted) ? 1 : 0);
      if (wait < bestWait) {
        best = candidate;
        bestWait = wait;
        turn.addAndGet(wait == 0 ? i : 0);
      }
    }
    return best;
  }

  private Reply exchange(
      Endpoint endpoint, @Nullable SSLContext context, S3Request request, Retries retries)
      throws IOException {
    int stallMillis = retries.stallMillis();
    HttpConnection idle = endpoint.takeIdle();
    if (idle != null) {
      try {
        return exchangeOn(idle, endpoint, request, stallMillis);
      } catch (SocketTimeoutException stalled) {
        throw stalled;
      } catch (IOException stale) {
        // Most likely the server closed it while it was idle, which is no fault of the endpoint.
      }
    }
    return exchangeOn(connect(endpoint, context, retries), endpoint, request, stallMillis);
  }

  private Reply exchangeOn(
      HttpConnection connection, Endpoint endpoint, S3Request request, int stallMillis)
      throws IOException {
    count(request);
    try {
      connection.setReadTimeout(stallMillis + request.workMillis);
      String head = head(endpoint, request);
      try {
        connection.send(head, request.body, request.bodyLength, stallMillis, sentBytes);
      } catch (IOException cut) {
        return earlyRefusal(endpoint, connection, cut);
      }
      return new Reply(endpoint, connection, request.method.equals("HEAD"));
    } catch (IOException | RuntimeException e) {
      connection.close();
      throw e;
    }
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
    boolean read =
        request.method.equals("HEAD") || (request.method.equals("GET") && !request.key.isEmpty());
    if (read) {
      reads.incrementAndGet();
    } else if (!request.method.equals("DELETE") && !request.query.equals("delete=")) {
      writes.incrementAndGet();
    }
  }

  private String head(Endpoint endpoint, S3Request request) throws IOException {
    String path =
        UrlText.encodePath(
            "/" + settings.bucket() + (request.key.isEmpty() ? "" : "/" + request.key));
    request.header("host", endpoint.uri.getRawAuthority());
    var unsigned =
        new SigV4.Request(
            request.method, path, request.query, request.headers, request.payloadHash);
    StringBuilder head = new StringBuilder(768).append(request.method).append(' ').append(path);
    head.append(request.query.isEmpty() ? "" : "?").append(request.query).append(" HTTP/1.1\r\n");
    for (Map.Entry<String, String> header : signer().sign(unsigned, Instant.now()).entrySet()) {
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

  private HttpConnection connect(Endpoint endpoint, @Nullable SSLContext context, Retries retries)
      throws IOException {
    String host = endpoint.uri.getHost();
    Socket socket = new Socket(proxy);
    try {
      socket.setSoTimeout(retries.stallMillis());
      socket.connect(
          new InetSocketAddress(host, endpoint.port()),
          retries.connectMillis(endpoints.size() > 1));
      socket.setTcpNoDelay(true);
      return new HttpConnection(
          socket, context == null ? socket : Tls.secure(context, socket, host, endpoint.port()));
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  private synchronized SSLContext tls() throws IOException {
    if (tls == null) {
      tls = settings.tls().clientContext();
    }
    return tls;
  }

  private static Proxy proxy(@Nullable String hostAndPort) {
    if (hostAndPort == null) {
      return Proxy.NO_PROXY;
    }
    URI uri = URI.create("socks://" + hostAndPort);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("a storage proxy must be host:port, not " + hostAndPort);
    }
    return new Proxy(Proxy.Type.SOCKS, new InetSocketAddress(uri.getHost(), uri.getPort()));
  }
}
