package dev.mayfly.scheduler.server.http;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.SpendingStatus;
import dev.mayfly.scheduler.core.report.DailyCosts;
import dev.mayfly.scheduler.core.state.jobs.Spending;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.Optional;

/** Shows what analysts have spent today, and sets their caps. */
record SpendingRoutes(Api.Services services, Users users) {
  private static final int NAME_CHARACTERS = 64;

  SpendingStatus status(Call call) {
    Call.confirmLead(services.log());
    SpendingStatus all =
        Call.await(
            services
                .driver()
                .query(
                    core ->
                        DailyCosts.status(core.state(), services.driver().now().toEpochMilli())));
    return new SpendingStatus(
        all.day(),
        all.defaultCap(),
        all.analysts().stream()
            .filter(
                account ->
                    call.access().trusted() || account.analyst().equals(call.caller().analyst()))
            .toList());
  }

  SpendingStatus setCap(Call call) {
    call.requireAdmin();
    SpendingStatus.Cap asked = call.json(SpendingStatus.Cap.class);
    String analyst = Json.text(asked.analyst(), "analyst", NAME_CHARACTERS);
    Double dollars = asked.dollars();
    SpendingCap.Builder cap =
        SpendingCap.newBuilder().setAnalyst(analyst).setSetBy(call.caller().analyst());
    if (dollars != null) {
      Json.check(Double.isFinite(dollars) && dollars >= 0, "a cap must be zero dollars or more");
      Json.check(
          analyst.equals(Spending.EVERYONE) || users.has(analyst),
          "there is no user '" + analyst + "'");
      cap.setDollars(dollars);
    }
    if (!services.append(services.log().status().term(), LogRecord.newBuilder().setSetCap(cap))) {
      throw RefusedException.unavailable("the leader changed; repeat the request");
    }
    SpendingStatus after = status(call);
    Optional<Double> held =
        Call.await(services.driver().query(core -> core.state().spending().capOf(analyst)));
    if (dollars != null && !held.equals(Optional.of(dollars))) {
      throw new RefusedException(
          Refusal.Reason.CONFLICT,
          "another request has just changed this cap, or the cluster has its limit of %s caps"
              .formatted(Spending.MOST_CAPS));
    }
    return after;
  }
}
