package dev.mayfly.scheduler.server.http;

import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.OutsideLedger;
import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.SettleRequest;
import dev.mayfly.protocol.Layout;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * What gateways and administrators ask about commits to other catalogs. Each method blocks its
 * caller.
 */
record OutsideRoutes(Driver driver, ReplicatedLog log) {
  private static final Pattern METADATA =
      Pattern.compile(Layout.uploadName("[0-9a-f]{64}") + "\\.metadata\\.json");

  List<Errand> errands(Call call) {
    requireGateway(call);
    return Call.await(driver.errands());
  }

  Map<String, String> report(Call call) {
    requireGateway(call);
    ErrandReport report = call.json(ErrandReport.class);
    var _ = Json.required(report.id(), "id");
    var _ = Json.text(report.detail(), "detail", ErrandReport.MOST_CHARACTERS);
    if (Json.required(report.finding(), "finding") == ErrandReport.Finding.LOADED) {
      Head metadata = Json.required(report.metadata(), "metadata");
      Json.check(
          METADATA.matcher(Json.required(metadata.key(), "metadata.key")).matches()
              && metadata.size() > 0,
          "the metadata must be an upload in the job's folder");
    }
    driver.report(report);
    return Map.of();
  }

  private static void requireGateway(Call call) {
    if (!call.access().equals(Access.GATEWAY)) {
      throw new RefusedException(
          Refusal.Reason.FORBIDDEN, "only a gateway deals with other catalogs");
    }
  }

  List<Unsettled> unsettled(Call call) {
    call.requireAdmin();
    Call.confirmLead(log);
    return Call.await(driver.query(SchedulerCore::unsettled));
  }

  /** Returns the requests that are left. A repeat is refused as not found, unless it adopts. */
  List<Unsettled> decide(Call call) {
    call.requireAdmin();
    Json.check(
        driver.level() >= Attachment.LEVEL,
        "a cluster commits to other catalogs only from level " + Attachment.LEVEL);
    Unsettled.Decision decision = call.json(Unsettled.Decision.class);
    String name = Json.text(decision.name(), "name", ErrandReport.MOST_CHARACTERS);
    long term = log.status().term();
    Call.confirmLead(log);
    SettleRequest.Builder step =
        SettleRequest.newBuilder().setName(name).setDecidedBy(call.caller().analyst());
    switch (Json.required(decision.verdict(), "verdict")) {
      case ADOPT -> {
        String uuid = Json.required(decision.uuid(), "uuid");
        SubmittedAttachments.checkUuid(uuid);
        step.setUuid(uuid).setAdopts(true);
      }
      case APPLIED -> step.setUuid(tableAwaiting(name)).setApplied(true);
      case NOT_APPLIED ->
          step.setUuid(tableAwaiting(name))
              .setFailure(
                  RejectJob.newBuilder()
                      .setMessage(
                          call.caller().analyst()
                              + " has decided that the other catalog did not take this change"));
    }
    if (!Call.append(
        driver,
        log,
        term,
        LogRecord.newBuilder().setCatalog(CatalogStep.newBuilder().setSettle(step)))) {
      throw RefusedException.unavailable("the leader changed; repeat the request");
    }
    Call.confirmLead(log);
    requireEffect(step.build());
    return unsettled(call);
  }

  private String tableAwaiting(String name) {
    return Call.await(
            driver.query(core -> core.state().catalog().sealed().ledgers().awaiting(name)))
        .map(OutsideLedger::getUuid)
        .orElseThrow(
            () ->
                new RefusedException(
                    Refusal.Reason.NOT_FOUND, "no unsettled request is named " + name));
  }

  /** A gateway may have found the outcome meanwhile. */
  private void requireEffect(SettleRequest step) {
    OutsideLedger ledger =
        Call.await(
            driver.query(core -> core.state().catalog().sealed().ledgers().of(step.getUuid())));
    if (ledger.getLastCommit().equals(step.getName()) == step.hasFailure()) {
      throw new RefusedException(
          Refusal.Reason.CONFLICT,
          step.getAdopts()
              ? "the table has an unsettled request, which must be settled first"
              : "the table's metadata has just shown otherwise");
    }
  }
}
