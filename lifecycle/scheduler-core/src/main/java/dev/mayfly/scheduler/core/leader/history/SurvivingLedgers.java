package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.OutsideLedger;
import dev.mayfly.proto.OutsideRequest;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Names;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides what a rebuilt catalog knows of other catalogs' tables. A request that may have been sent
 * can still apply, so it stays unsettled even if its seal is given up. A commit that is given up
 * shows in its table's property, unless such a request hides it.
 */
final class SurvivingLedgers {
  /** By UUID, the last ledger with a request among the copies that are given up. */
  private final Map<String, OutsideLedger> givenUp = new HashMap<>();

  /** Takes the copies above the rebuilt catalog, oldest first. */
  void giveUp(CatalogCommit commit) {
    if (commit.getLedger().hasUnsettled()) {
      givenUp.put(commit.getLedger().getUuid(), commit.getLedger());
    }
  }

  /**
   * @param shared the number of the last commit that the log and the rebuilt catalog both have
   */
  List<OutsideLedger> of(Catalog rebuilt, Catalog logged, long shared, LossReport report) {
    Map<String, OutsideLedger> kept = new LinkedHashMap<>();
    rebuilt.served().ledgers().all().forEach(ledger -> kept.put(ledger.getUuid(), ledger));
    Map<String, OutsideLedger> later = new LinkedHashMap<>();
    Stream.of(givenUp.values(), logged.served().ledgers().open(), logged.sealed().ledgers().open())
        .flatMap(Collection::stream)
        .filter(ledger -> sealOf(ledger) > shared || ledger.equals(givenUp.get(ledger.getUuid())))
        .forEach(
            ledger ->
                later.merge(
                    ledger.getUuid(),
                    ledger,
                    (one, other) -> sealOf(other) > sealOf(one) ? other : one));
    later.forEach(
        (uuid, ledger) -> {
          OutsideLedger stored = rebuilt.served().ledgers().of(uuid);
          OutsideRequest request = ledger.getUnsettled();
          boolean hidesOthers =
              !stored.getLastCommit().equals(ledger.getLastCommit())
                  || (stored.hasUnsettled() && !stored.getUnsettled().equals(request));
          kept.put(
              uuid,
              ledger.toBuilder()
                  .setInDoubt(ledger.getInDoubt() || stored.getInDoubt() || hidesOthers)
                  .build());
          if (hidesOthers) {
            report.other("what it knew of its earlier commits to " + Names.of(request.getTable()));
          }
        });
    return List.copyOf(kept.values());
  }

  private static long sealOf(OutsideLedger ledger) {
    return ledger.getUnsettled().getSummary().getId().getSequence();
  }
}
