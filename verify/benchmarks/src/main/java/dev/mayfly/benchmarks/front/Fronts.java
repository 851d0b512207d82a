package dev.mayfly.benchmarks.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.client.Parallel;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** The counters of a fleet's fronts at one moment. Those that did not answer are left out. */
public record Fronts(Map<URI, Traffic> answers, Tls trust) {
  private static final Duration CONNECT = Duration.ofSeconds(10);

  /** Long enough to make any table's pool. */
  private static final Duration ANSWER = Duration.ofMinutes(5);

  /** First has each front make the pools of these tables, which no job should wait for. */
  public static Fronts ask(List<URI> fronts, Tls trust, List<Table> tables) throws IOException {
    SSLSocketFactory sockets = trust.clientContext().getSocketFactory();
    Map<URI, Traffic> answers = new ConcurrentHashMap<>();
    Parallel.map(
        fronts,
        fronts.size(),
        front -> {
          try {
            for (Table table : tables) {
              get(front, sockets, "/any?max-keys=1&prefix=" + table.folder());
            }
            answers.put(front, Traffic.parse(get(front, sockets, Front.TRAFFIC_PATH)));
          } catch (IOException down) {
            // Its machine may be one that the test has cut off.
          }
          return front;
        });
    if (answers.size() < fronts.size()) {
      Report.progress(
          "%d fronts did not answer, so their traffic is not counted",
          fronts.size() - answers.size());
    }
    return new Fronts(answers, trust);
  }

  /** The traffic since this moment. */
  public Traffic growth() throws IOException {
    return ask(List.copyOf(answers.keySet()), trust, List.of()).answers.entrySet().stream()
        .map(now -> now.getValue().minus(answers.getOrDefault(now.getKey(), Traffic.NONE)))
        .reduce(Traffic.NONE, Traffic::plus);
  }

  private static String get(URI front, SSLSocketFactory sockets, String path) throws IOException {
    URLConnection connection = front.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(sockets);
    }
    connection.setConnectTimeout((int) CONNECT.toMillis());
    connection.setReadTimeout((int) ANSWER.toMillis());
    // A kept connection to a machine that has gone would wait out the long limit.
    connection.setRequestProperty("Connection", "close");
    try (InputStream in = connection.getInputStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
