package dev.mayfly.benchmarks.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.Profile;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** The schedulers' metrics at one moment, or their growth between two. */
public final class Scrape {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** For each member that answered, each series by its name and labels as they were written. */
  private final Map<URI, Map<String, Double>> members;

  private Scrape(Map<URI, Map<String, Double>> members) {
    this.members = members;
  }

  /** Reads every member that is up. */
  public static Scrape of(Profile profile) throws IOException, InterruptedException {
    Map<URI, Map<String, Double>> members = new HashMap<>();
    try (HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(Tls.fromEnvironment(profile.environment()).clientContext())
            .build()) {
      for (URI member : profile.schedulers()) {
        HttpRequest request =
            HttpRequest.newBuilder(member.resolve("/metrics"))
                .header("Authorization", "Bearer " + profile.token())
                .timeout(TIMEOUT)
                .build();
        try {
          members.put(
              member, parse(http.send(request, HttpResponse.BodyHandlers.ofString(UTF_8)).body()));
        } catch (IOException down) {
          // Its counts went with it.
        }
      }
    }
    return new Scrape(members);
  }

  private static Map<String, Double> parse(String text) {
    return text.lines()
        .filter(line -> line.matches("\\w.* [-\\d.E]+"))
        .collect(
            Collectors.toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
  }

  /** How far each counter has grown. One that has shrunk was restarted, and counts from zero. */
  public Scrape since(Scrape earlier) {
    Map<URI, Map<String, Double>> growth = new HashMap<>();
    members.forEach(
        (member, series) -> {
          Map<String, Double> before = earlier.members.getOrDefault(member, Map.of());
          Map<String, Double> grown = new HashMap<>(series);
          grown.replaceAll(
              (name, now) -> {
                double then = before.getOrDefault(name, 0.0);
                return now >= then ? now - then : now;
              });
          growth.put(member, grown);
        });
    return new Scrape(growth);
  }

  /** Adds up, over all members, the series whose names and labels start with this text. */
  public double sum(String start) {
    return members.values().stream().mapToDouble(series -> sum(series, start)).sum();
  }

  /** As {@link #sum}, for the member on which it is largest. */
  public double most(String start) {
    return members.values().stream().mapToDouble(series -> sum(series, start)).max().orElse(0);
  }

  private static double sum(Map<String, Double> series, String start) {
    return series.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(start))
        .mapToDouble(entry -> Math.max(0, entry.getValue()))
        .sum();
  }

  /** The upper edge, in milliseconds, of the bucket that holds a percentile of a histogram. */
  public double percentileMs(String histogram, double share) {
    String start = histogram + "_bucket{le=\"";
    double wanted = share * sum(histogram + "_count");
    return members.values().stream()
            .flatMap(series -> series.keySet().stream())
            .filter(name -> name.startsWith(start) && !name.contains("Inf") && sum(name) >= wanted)
            .mapToDouble(
                name -> Double.parseDouble(name.substring(start.length(), name.length() - 2)))
            .min()
            .orElse(Double.POSITIVE_INFINITY)
        * 1000;
  }
}
