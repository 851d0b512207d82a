package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class ReplicatedLogTest {
  @TempDir Path root;

  @Test
  void oneMemberKeepsItsEntriesOverARestart() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      members.commit(500);
      assertThat(members.leader().log().readBarrier().join()).isTrue();
      members.stop("a");
      members.start("a");
      assertThat(members.leader().ledger().entries()).isEqualTo(members.acknowledged);
    }
  }

  @Test
  void aNewLeaderHasEverythingBeforeItLeads() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      members.commit(2000);
      Members.Node old = members.leader();
      long oldTerm = old.ledger().leadingTerm;
      Members.Node follower = members.node(members.followers().getFirst());
      assertThat(old.log().readBarrier().join()).isTrue();
      assertThat(follower.log().readBarrier().join()).isFalse();
      assertThat(follower.log().append(oldTerm, new byte[1]).join())
          .isEqualTo(AppendOutcome.NOT_LEADER);

      members.stop(old.name());
      Members.Node next = members.leader();
      assertThat(next.ledger().entries()).isEqualTo(members.acknowledged);
      assertThat(next.log().append(oldTerm, new byte[1]).join())
          .isEqualTo(AppendOutcome.NOT_LEADER);
      members.commit(10);
      members.start(old.name());
      members.awaitAgreement();
    }
  }

  @Test
  void theLargestEntryIsReplicatedAndReadBack() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.tuning = LogTuning.DEFAULT;
      members.startAll();
      members.commit(1, ReplicatedLog.MAX_ENTRY_BYTES);
      members.awaitAgreement();
      ReplicatedLog log = members.leader().log();
      assertThatThrownBy(() -> log.append(1, new byte[ReplicatedLog.MAX_ENTRY_BYTES + 1]))
          .hasMessageContaining("over the limit");
      members.stopAll();
      members.startAll();
    }
  }

  @Test
  void diskUseDoesNotGrowWithHistory() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      for (int round = 0; round < 10; round++) {
        members.commit(20, 50_000);
      }
      Members.await("the log to be purged", () -> bytesIn(members.dir("a").toFile()) < 600_000);
      members.stop("a");
      assertThat(members.start("a").ledger().restored).isTrue();
      members.awaitAgreement();
    }
  }

  @Test
  void anEntryThatTheListenerCannotApplyStopsTheMemberAndIsNotSkipped() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      Members.Node node = members.leader();
      node.ledger().broken = true;
      assertThat(node.log().append(node.ledger().leadingTerm, new byte[] {'x'}).join())
          .isEqualTo(AppendOutcome.UNKNOWN);
      Members.await("the failure", () -> node.ledger().failure != null);
      assertThat(node.ledger().failure).contains("a bug in the listener");
      members.stop("a");
      members.start("a");
      assertThat(members.leader().ledger().entries()).containsExactly("x");
    }
  }

  @Test
  void aLeaderWithTooManyOpenAppendsStepsDownAndLeadsAgain() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      Members.Node node = members.leader();
      long term = node.ledger().leadingTerm;
      // Holding the ledger's lock keeps every append open.
      synchronized (node.ledger()) {
        for (int i = 0; i < Appends.MAX_OPEN; i++) {
          assertThat(node.log().append(term, new byte[] {'x'}).isDone()).isFalse();
        }
        assertThat(node.log().append(term, new byte[] {'y'}).join())
            .isEqualTo(AppendOutcome.NOT_LEADER);
      }
      Members.await("a later term", () -> node.ledger().leadingTerm > term);
      assertThat(node.ledger().entries()).doesNotContain("y");
    }
  }

  private static long bytesIn(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(ReplicatedLogTest::bytesIn).sum();
  }
}
