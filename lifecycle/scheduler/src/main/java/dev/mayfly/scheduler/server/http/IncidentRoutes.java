package dev.mayfly.scheduler.server.http;

import static java.util.Comparator.comparingLong;

import dev.mayfly.scheduler.api.Incidents;
import dev.mayfly.scheduler.api.Incidents.Outage;
import dev.mayfly.scheduler.api.Incidents.RefusedRun;
import dev.mayfly.scheduler.api.Incidents.Report;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Any member's routes about outages and refused runs. Each method blocks its caller. */
record IncidentRoutes(Api.Services services) {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Incidents SILENT = new Incidents(List.of(), List.of(), 0, 1);

  /** A gateway reports the planner's own words, which may quote what a view hides. */
  private static final String HIDDEN =
      "Its client got the error. Only a trusted user sees it here.";

  Map<String, String> report(Call call) {
    Report report = call.json(Report.class);
    services
        .incidents()
        .add(
            new RefusedRun(
                services.driver().now().toEpochMilli(),
                call.caller().analyst(),
                Json.text(report.name(), "name", Report.MOST_TEXT),
                Json.text(report.output(), "output", Report.MOST_TEXT),
                Json.text(report.cause(), "cause", Report.MOST_TEXT)));
    return Map.of();
  }

  /** Joins every member's, unless another member asks for this one's own. */
  Incidents list(Call call) {
    Incidents own = own(call);
    if (call.exchange().query("own") != null) {
      return own;
    }
    String self = services.directory().ownUrl();
    List<String> members = services.directory().urls();
    List<Incidents> all =
        members.stream()
            .gather(
                Gatherers.mapConcurrent(
                    members.size(), (String url) -> url.equals(self) ? own : ask(url, call)))
            .toList();
    return new Incidents(
        all.stream()
            .flatMap(each -> each.refused().stream())
            .sorted(comparingLong(RefusedRun::at).reversed())
            .toList(),
        all.stream()
            .flatMap(each -> each.outages().stream())
            .sorted(comparingLong(Outage::from))
            .toList(),
        all.stream().mapToLong(Incidents::droppedUntil).max().orElse(0),
        all.stream().mapToInt(Incidents::silentMembers).sum());
  }

  private Incidents own(Call call) {
    Incidents noted = services.incidents().between(from(call), to(call));
    if (call.access().trusted()) {
      return noted;
    }
    List<RefusedRun> theirs =
        noted.refused().stream()
            .filter(run -> run.analyst().equals(call.caller().analyst()))
            .map(run -> new RefusedRun(run.at(), run.analyst(), run.name(), run.output(), HIDDEN))
            .toList();
    return new Incidents(theirs, noted.outages(), noted.droppedUntil(), 0);
  }

  private Incidents ask(String member, Call call) {
    String url = member + "/v1/incidents?own=true&from=" + from(call) + "&to=" + to(call);
    try {
      HttpResponse<byte[]> answer =
          services
              .peers()
              .send(
                  HttpRequest.newBuilder(URI.create(url))
                      .header(
                          "Authorization", String.valueOf(call.exchange().header("Authorization")))
                      .timeout(PATIENCE)
                      .build());
      return answer.statusCode() == 200
          ? JsonMapper.shared().readValue(answer.body(), Incidents.class)
          : SILENT;
    } catch (IOException | IllegalArgumentException | JacksonException e) {
      return SILENT;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return SILENT;
    }
  }

  private static long from(Call call) {
    return call.number("from", 0);
  }

  /** The default is the largest number that another member takes. */
  private static long to(Call call) {
    return call.number("to", 999_999_999_999_999_999L);
  }
}
