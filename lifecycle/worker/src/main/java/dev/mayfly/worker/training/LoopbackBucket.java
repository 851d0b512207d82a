package dev.mayfly.worker.training;

import com.sun.net.httpserver.HttpExchange;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Serves a store with just the S3 requests that a small task makes: PUT and ranged GET. */
public final class LoopbackBucket implements AutoCloseable {
  private static final String BUCKET = "training";

  private final LoopbackHttp http;

  public LoopbackBucket(ObjectStore store) throws IOException {
    this(store, null);
  }

  /** Serves with TLS if there is a context. */
  public LoopbackBucket(ObjectStore store, @Nullable SSLContext tls) throws IOException {
    http = new LoopbackHttp(exchange -> serve(store, exchange), tls);
  }

  /** How to reach it. It checks no signature. */
  public StorageSettings settings() {
    return new StorageSettings(
        List.of(http.uri()), BUCKET, new Credentials("unused", "unused", null));
  }

  private static void serve(ObjectStore store, HttpExchange exchange) throws IOException {
    String key = exchange.getRequestURI().getPath().substring(BUCKET.length() + 2);
    if (exchange.getRequestMethod().equals("PUT")) {
      store.put(key, exchange.getRequestBody().readAllBytes());
      LoopbackHttp.respond(exchange, 200, new byte[0]);
      return;
    }
    ObjectInfo object = store.head(key).orElseThrow();
    String range = exchange.getRequestHeaders().getFirst("Range").substring("bytes=".length());
    String[] ends = range.split("-", -1);
    exchange.getResponseHeaders().add("ETag", object.etag());
    exchange.getResponseHeaders().add("Content-Range", "bytes " + range + "/" + object.size());
    byte[] bytes =
        Arrays.copyOfRange(
            store.get(key), Integer.parseInt(ends[0]), Integer.parseInt(ends[1]) + 1);
    LoopbackHttp.respond(exchange, 206, bytes);
  }

  @Override
  public void close() {
    http.close();
  }
}
