package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ratis votes by its log's last entry, even if an installed snapshot is of a later term. */
@Timeout(120)
class OverruledTailTest {
  @TempDir Path root;

  @Test
  void aMemberDoesNotVoteByEntriesThatItsSnapshotOverruled() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      Holders holders = sendASnapshotOverALongTail(members);
      members.stop(holders.deposed());
      members.stop(holders.leader());
      members.wipe(holders.leader());
      members.heal();
      members.start(holders.deposed());
      members.start(holders.leader());

      assertThat(members.leader().ledger().entries()).isEqualTo(members.acknowledged);
      members.commit(1);
      members.awaitAgreement();
    }
  }

  @Test
  void aMemberDoesNotStandByThem() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      Holders holders = sendASnapshotOverALongTail(members);
      members.stopAll();
      members.wipe(holders.leader());
      members.heal();
      members.startAll();

      assertThat(members.leader().name()).isEqualTo(holders.deposed());
    }
  }

  @Test
  void entriesThatCameAfterTheSnapshotAreKept() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      Holders holders = sendASnapshotOverALongTail(members);
      members.commit(3);
      members.stopAll();
      members.wipe(holders.leader());
      members.heal();
      members.startAll();

      assertThat(members.leader().ledger().entries()).isEqualTo(members.acknowledged);
    }
  }

  @Test
  void aMemberThatCaughtUpByASnapshotAloneLeadsWithoutARestart() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      Holders holders = sendASnapshotOverALongTail(members);
      members.stop(holders.leader());
      members.wipe(holders.leader());
      members.heal();
      members.start(holders.leader());

      assertThat(members.leader().name()).isEqualTo(holders.deposed());
      members.commit(1);
      members.awaitAgreement();
    }
  }

  @Test
  void aReaderOfTheFolderIsNotGivenThem() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      Holders holders = sendASnapshotOverALongTail(members);
      members.stopAll();

      List<byte[]> afterTheSnapshot = new ArrayList<>();
      StoredLog.read(members.settings(holders.deposed()), _ -> {}, afterTheSnapshot::add);

      assertThat(afterTheSnapshot).noneMatch(entry -> entry[0] == 'x');
    }
  }

  /** The two that have every acknowledged entry. */
  private record Holders(String leader, String deposed) {}

  private static Holders sendASnapshotOverALongTail(Members members) throws IOException {
    members.tuning = Members.PATIENT;
    members.useRelays();
    members.startAll();
    String deposed = backUpALeaderWithALongTail(members);
    String leader = members.leader().name();
    String behind = members.followers().getFirst();
    members.commit(1);
    members.start(deposed);
    members.awaitAgreement();

    members.cut(leader, behind);
    members.commit(5, 40_000);
    // This one causes the snapshot, so no entry follows that.
    members.commit(1, 100_000);
    Members.await("a snapshot", () -> members.node(leader).ledger().snapshotted);
    members.stop(deposed);
    members.rollBack(deposed);
    Members.Node restored = members.start(deposed);
    Members.await(
        "the old disk to catch up",
        () ->
            restored.ledger().entries().equals(members.acknowledged)
                && restored.log().status().gatedBecause() == null);
    return new Holders(leader, deposed);
  }

  private static String backUpALeaderWithALongTail(Members members) throws IOException {
    members.commit(1);
    members.awaitAgreement();
    Members.Node leader = members.leader();
    long term = leader.ledger().leadingTerm;
    members.isolate(leader.name());
    Stream.generate(() -> leader.log().append(term, new byte[] {'x'}))
        .limit(200)
        .toList()
        .forEach(CompletableFuture::join);
    members.stop(leader.name());
    members.backUp(leader.name());
    members.heal();
    return leader.name();
  }
}
