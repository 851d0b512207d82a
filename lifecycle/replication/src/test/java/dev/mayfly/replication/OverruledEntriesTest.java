package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ratis keeps a segment that reaches past an installed snapshot, whatever it holds before that. */
@Timeout(120)
class OverruledEntriesTest {
  @TempDir Path root;

  @Test
  void entriesThatASnapshotOverruledAreNeverSent() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.tuning = new LogTuning(LogTuning.DEFAULT.electionTimeout(), 100_000, 256 << 10, 0);
      members.useRelays();
      members.startAll();
      members.commit(1);
      members.awaitAgreement();
      Members.Node deposed = members.leader();
      List<String> others = members.followers();
      long term = deposed.ledger().leadingTerm;
      members.isolate(deposed.name());
      Stream.generate(() -> deposed.log().append(term, new byte[] {'x'}))
          .limit(200)
          .toList()
          .forEach(CompletableFuture::join);
      Members.await("another leader", () -> others.contains(members.leader().name()));
      members.commit(30, 40_000);
      // A start deletes the segments before the snapshot, so that is what the deposed one is sent.
      others.forEach(
          name -> Members.await("a snapshot", () -> members.node(name).ledger().snapshotted));
      members.stopAll();
      members.heal();
      members.startAll();
      assertThat(members.node(deposed.name()).ledger().restored).isTrue();

      members.stopAll();
      for (String name : others) {
        members.wipe(name);
        members.start(name);
      }
      members.start(deposed.name());
      members.commit(1);

      for (String name : others) {
        Ledger ledger = members.node(name).ledger();
        Members.await(
            "the last entry", () -> ledger.entries().contains(members.acknowledged.getLast()));
        assertThat(ledger.entries()).isEqualTo(members.acknowledged);
      }
    }
  }
}
