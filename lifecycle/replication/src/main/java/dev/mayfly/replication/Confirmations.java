package dev.mayfly.replication;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Asks the others, in one of the {@link Rounds}, whether a term still lasts. Thread-safe. */
final class Confirmations {
  final List<Prober<Report>> probers;
  private final Quorum quorum;
  private final Rounds rounds;

  Confirmations(AddressBook addresses, PeerTransport transport) {
    quorum = addresses.quorum();
    rounds = new Rounds(quorum);
    probers = addresses.otherNames().stream().map(name -> prober(name, transport)).toList();
  }

  private Prober<Report> prober(String name, PeerTransport transport) {
    return new Prober<>(
        name, transport.link(name), PeerCall.REPORT, new byte[0], reply -> read(name, reply));
  }

  /** The mark follows the report, except from a member of 0.5.0. */
  private synchronized Report read(String member, byte[] reply) {
    long mark = reply.length > Report.BYTES ? ByteBuffer.wrap(reply).getLong(Report.BYTES) : 0;
    if (rounds.isNew(member, mark)) {
      probers.forEach(Prober::dialAfresh);
      rounds.begin(member, mark);
    }
    return Report.decode(reply);
  }

  private synchronized long round() {
    return rounds.current();
  }

  CompletableFuture<Boolean> of(long term) {
    long round = round();
    return confirmed(term)
        .thenCompose(
            yes -> yes && round != round() ? of(term) : CompletableFuture.completedFuture(yes));
  }

  private CompletableFuture<Boolean> confirmed(long term) {
    if (probers.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    AtomicInteger toConfirm = new AtomicInteger(quorum.supporters());
    AtomicInteger toDeny = new AtomicInteger(quorum.majority());
    for (Prober<Report> prober : probers) {
      var _ =
          confirmedBy(prober, term)
              .thenAccept(
                  yes -> {
                    if ((yes ? toConfirm : toDeny).decrementAndGet() == 0) {
                      outcome.complete(yes);
                    }
                  });
    }
    return outcome;
  }

  private static CompletableFuture<Boolean> confirmedBy(Prober<Report> prober, long term) {
    return prober
        .ask()
        .thenApply(
            answer ->
                answer.report() != null
                    && !answer.report().gated()
                    && answer.report().term() <= term);
  }
}
