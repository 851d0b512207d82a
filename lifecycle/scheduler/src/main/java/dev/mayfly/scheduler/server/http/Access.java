package dev.mayfly.scheduler.server.http;

import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.Event.Caller;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.regex.Pattern;

/**
 * What one request may ask and see. A plan is code that runs with the bucket's keys, so a user who
 * is not trusted gets one submitted only by a gateway, which makes it from their SQL.
 *
 * @param throughGateway whether the gateways' secret came with the user's token
 */
record Access(Caller caller, boolean trusted, boolean throughGateway) {
  /** A route that is not named here is closed to an untrusted token. */
  private static final Pattern OPEN_TO_ALL =
      Pattern.compile(
          "GET /v1/(me|cluster|totals|jobs|jobs/[^/]+(/attempts|/source)?)"
              + "|POST /v1/jobs/[^/]+/cancel");

  /** Refuses a request, such as {@code POST /v1/jobs}, unless this user may send it. */
  void require(String request) {
    if (!trusted && !throughGateway && !OPEN_TO_ALL.matcher(request).matches()) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          caller.analyst() + " is not a trusted user, and so can only run SQL through a gateway");
    }
  }

  /** A job's name, SQL and errors quote data. */
  boolean sees(JobStatus job) {
    return trusted || job.analyst().equals(caller.analyst());
  }

  /** The problems are in the words of a store or a worker, which may quote anyone's keys. */
  ClusterStatus shown(ClusterStatus cluster) {
    return trusted ? cluster : cluster.withoutDetails();
  }
}
