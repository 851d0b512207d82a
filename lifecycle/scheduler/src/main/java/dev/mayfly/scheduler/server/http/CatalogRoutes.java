package dev.mayfly.scheduler.server.http;

import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;

/** What the leader answers about the catalog of tables. Each method blocks its caller. */
record CatalogRoutes(Driver driver, ReplicatedLog log) {

  CatalogListing read(Call call) {
    CatalogRequest request = call.json(CatalogRequest.class);
    SubmittedTransactions.list(request.names(), "names", Transaction.MOST_READS)
        .forEach(SubmittedTransactions::checkName);
    SubmittedTransactions.list(request.selected(), "selected", Transaction.MOST_READS)
        .forEach(SubmittedTransactions::checkName);
    for (CatalogRequest.Change change :
        SubmittedTransactions.list(request.changed(), "changed", Transaction.MOST_READS)) {
      SubmittedTransactions.checkName(change.name());
      var _ =
          SubmittedTransactions.list(
              change.privileges(), "a change's privileges", Privilege.values().length);
    }
    var _ = SubmittedTransactions.list(request.contentsOf(), "contentsOf", Transaction.MOST_READS);
    Call.confirmLead(log);
    CatalogView.Answer answer =
        Call.await(
            driver.query(core -> CatalogView.read(core.state().catalog(), call.caller(), request)));
    if (answer.denial().isPresent()) {
      throw new RefusedException(Refusal.Reason.FORBIDDEN, answer.denial().get());
    }
    return answer.listing();
  }

  CommitKeyStatus key(Call call) {
    CommitKey key = call.json(CommitKey.class);
    SubmittedTransactions.checkKey(key);
    Call.confirmLead(log);
    return Call.await(driver.askKey(call.caller(), key));
  }
}
