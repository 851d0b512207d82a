package dev.mayfly.benchmarks.front;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.client.Parallel;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The counters of a fleet's fronts at one moment. */
public record Fronts(Map<URI, Traffic> answers) {
  private static final int TIMEOUT_MILLIS = 5_000;

  /** Asks each front, and leaves out those that do not answer. */
  public static Fronts ask(List<URI> fronts) throws IOException {
    Map<URI, Traffic> answers =
        Parallel.map(fronts, fronts.size(), Fronts::ask).stream()
            .flatMap(Optional::stream)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    if (answers.size() < fronts.size()) {
      Report.progress(
          "%d fronts did not answer, so their traffic is not counted",
          fronts.size() - answers.size());
    }
    return new Fronts(answers);
  }

  /** The traffic of all that answered both times. */
  public Traffic since(Fronts earlier) {
    return answers.entrySet().stream()
        .map(
            now -> now.getValue().minus(earlier.answers.getOrDefault(now.getKey(), now.getValue())))
        .reduce(Traffic.NONE, Traffic::plus);
  }

  private static Optional<Map.Entry<URI, Traffic>> ask(URI front) throws IOException {
    URLConnection connection =
        front.resolve(Front.TRAFFIC_PATH).toURL().openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    try (InputStream in = connection.getInputStream()) {
      return Optional.of(
          Map.entry(front, Traffic.parse(new String(in.readAllBytes(), StandardCharsets.UTF_8))));
    } catch (IOException down) {
      return Optional.empty();
    }
  }
}
