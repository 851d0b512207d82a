package dev.mayfly.scheduler.server.http;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.Event.Caller;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one request may ask and see. A plan is code that runs with the bucket's keys, so a user who
 * is not trusted gets one submitted only by a gateway, which makes it from their SQL.
 *
 * @param throughGateway whether the gateways' secret came with the user's token
 */
record Access(Caller caller, boolean trusted, boolean throughGateway) {
  /** Of the gateways' secret alone. It deletes any user's expired results. No user has its name. */
  static final Access GATEWAY = new Access(new Caller("a gateway", true), false, false);

  /** Of the cluster's secret, which is enough to repair it when no administrator's token is. */
  static final Access OPERATOR = new Access(new Caller("the cluster's secret", true), false, false);

  /** Of a token that this member does not know, while the leader is asked about it. */
  static final Access STRANGER = new Access(new Caller("a stranger", false), false, false);

  private static final Pattern REPAIRS =
      Pattern.compile("GET /v1/(cluster|vouch|level|users)|POST /v1/(users|accept-loss)");

  private static final Pattern HOUSEKEEPING =
      Pattern.compile(
          "GET /v1/(cluster|vouch|due-tries|tended-tables|errands)|POST"
              + " /v1/(outputs/prune|answers/expire|errands)");

  /** A route that is not named here is closed to an untrusted token. */
  private static final Pattern OPEN_TO_ALL =
      Pattern.compile(
          "GET /v1/(me|cluster|spending|totals|incidents|jobs|jobs/[^/]+(/attempts|/times"
              + "|/decisions|/source|/statement)?)|POST /v1/jobs/[^/]+/(cancel|limits)");

  /** Refuses a request, such as {@code POST /v1/jobs}, unless this user may send it. */
  void require(String request) {
    Pattern open = equals(GATEWAY) ? HOUSEKEEPING : equals(OPERATOR) ? REPAIRS : OPEN_TO_ALL;
    if (!trusted && !throughGateway && !open.matcher(request).matches()) {
      throw new RefusedException(
          Reason.FORBIDDEN,
          caller.analyst() + " is not a trusted user, and so can only run SQL through a gateway");
    }
  }

  /**
   * An external table names a location. A schema's owner can read all that others put there, so
   * whoever may take any name for one could lie in wait for them.
   */
  void require(@Nullable Transaction transaction) {
    for (Write write : trusted || transaction == null ? List.<Write>of() : transaction.writes()) {
      boolean names =
          write.action() == Write.Action.CREATE || write.action() == Write.Action.RENAME;
      if (names
          && write.name().catalog() == null
          && (write.name().name().isEmpty() || write.kind() == EntryKind.EXTERNAL)) {
        throw new RefusedException(
            Reason.FORBIDDEN,
            "only a trusted user can create or rename a schema, or create an external table");
      }
    }
  }

  /** A job's name, SQL and errors quote data. */
  boolean sees(JobStatus job) {
    return trusted || job.analyst().equals(caller.analyst());
  }
}
