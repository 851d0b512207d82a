package dev.mayfly.gateway.protocol;

import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.JobStatus;
import java.net.URI;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Builds one response about a statement. */
public final class QueryResults {
  /**
   * Clients take its number for a release of Trino. It is the one that answers are compared with.
   */
  public static final String SERVER_VERSION = "434.0.mayfly";

  private final ObjectNode body = Json.MAPPER.createObjectNode();
  private final ObjectNode stats = body.putObject("stats");
  private final ArrayNode warnings = body.putArray("warnings");
  private final URI page;
  private Map<String, String> headers = Map.of();
  private boolean started;

  /**
   * Starts with a statement of which nothing is known.
   *
   * @param page the cluster's web page
   */
  public QueryResults(String id, URI page) {
    this.page = page;
    body.put("id", id).put("infoUri", page.toString());
    Stream.of(
            "nodes",
            "totalSplits",
            "queuedSplits",
            "runningSplits",
            "completedSplits",
            "cpuTimeMillis",
            "wallTimeMillis",
            "queuedTimeMillis",
            "elapsedTimeMillis",
            "processedRows",
            "processedBytes",
            "physicalInputBytes",
            "peakMemoryBytes",
            "spilledBytes")
        .forEach(name -> stats.put(name, 0));
  }

  /** Says where the client is to ask next. Without it, the statement has ended. */
  public void next(String uri) {
    body.put("nextUri", uri);
  }

  /** A task counts as a split. */
  public void progress(JobStatus job) {
    int tasks = job.stages().stream().mapToInt(JobStatus.Stage::tasks).sum();
    int running = job.stages().stream().mapToInt(JobStatus.Stage::running).sum();
    int finished = job.stages().stream().mapToInt(JobStatus.Stage::finished).sum();
    long until = job.endedAt() == 0 ? System.currentTimeMillis() : job.endedAt();
    started |= job.counts().grants() > 0 || (!job.state().ended() && !job.queued());
    body.put("infoUri", page + "#job=" + job.id());
    stats
        .put("nodes", running)
        .put("totalSplits", tasks)
        .put("queuedSplits", Math.max(0, tasks - running - finished))
        .put("runningSplits", running)
        .put("completedSplits", finished)
        .put("progressPercentage", 100 * job.progress().done())
        .put("wallTimeMillis", Math.round(1000 * job.cost().workerSeconds()))
        .put("queuedTimeMillis", job.waited().slotMs())
        .put("elapsedTimeMillis", Math.max(0, until - job.reservedAt()))
        .put("processedBytes", job.counts().inputBytes())
        .put("physicalInputBytes", job.counts().inputBytes());
  }

  public void content(Content content) {
    started = true;
    headers = content.headers();
    body.putRawValue("columns", new RawValue(content.columns()));
    if (content.rows() != null) {
      body.putRawValue("data", new RawValue(content.rows()));
    }
    if (content.updateType() != null) {
      body.put("updateType", content.updateType());
    }
    if (content.updateCount() != null) {
      body.put("updateCount", content.updateCount());
    }
    for (String warning : content.warnings()) {
      // Trino's Python client keeps only the first response's warnings, but the last one's stats.
      stats.withArrayProperty("warnings").add(warning);
      warn(warning);
    }
  }

  public void warn(String warning) {
    warnings
        .addObject()
        .put("message", warning)
        .putObject("warningCode")
        .put("code", 0)
        .put("name", "MAYFLY");
  }

  /** The example's macros for dbt look for these brackets. */
  public void putWarningsInUpdateType() {
    for (JsonNode warning : stats.path("warnings")) {
      body.put(
          "updateType",
          body.path("updateType").asString("SELECT") + " [warning: " + warning.asString() + "]");
    }
  }

  public void error(StatementError error) {
    error.writeTo(body.putObject("error"));
  }

  public Response toResponse() {
    boolean queued = body.has("nextUri") && !started;
    String ended = body.has("error") ? "FAILED" : "FINISHED";
    stats
        .put("state", queued ? "QUEUED" : body.has("nextUri") ? "RUNNING" : ended)
        .put("queued", queued)
        .put("scheduled", started);
    Response response = Response.json(200, Json.MAPPER.writeValueAsBytes(body));
    for (Map.Entry<String, String> header : headers.entrySet()) {
      response = response.withHeader(header.getKey(), header.getValue());
    }
    return response;
  }
}
