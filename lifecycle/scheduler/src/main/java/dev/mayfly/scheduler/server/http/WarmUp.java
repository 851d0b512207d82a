package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads what a submit needs, so that the first analyst after a start or a failover does not. */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private static final String PLAN =
      """
      {"name": "", "format": "", "columns": [{"name": "", "type": ""}],
       "stages": [{"name": "", "code": {"inline": ""}, "inputs": [],
                   "tasks": [{"start": 0, "end": 0}]}]}
      """;

  private static final String STATUS =
      """
      {"state": "RUNNING", "stages": [{}], "counts": {}, "cost": {}, "limits": {}, "progress": {}}
      """;

  private WarmUp() {}

  static void run(StoredOutputs outputs, LimitPolicy limits) {
    Json.read("{}".getBytes(UTF_8), ReserveRequest.class);
    var _ =
        SubmittedPlans.encode(Json.read(PLAN.getBytes(UTF_8), SubmitRequest.class), limits)
            .toByteArray();
    Json.ok(Json.read(STATUS.getBytes(UTF_8), JobStatus.class));
    Json.ok(Json.read("{\"functions\": [{}]}".getBytes(UTF_8), ClusterStatus.class));
    try {
      outputs.look(Layout.ROOT + "warm-up", "", false);
    } catch (IOException e) {
      LOG.warn("a first look at storage failed: {}", e.getMessage());
    }
  }
}
