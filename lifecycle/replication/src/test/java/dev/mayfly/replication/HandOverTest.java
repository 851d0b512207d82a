package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** It runs alone, since a leader's link is not held against it while its process is busy. */
@Isolated
@Timeout(90)
class HandOverTest {
  @TempDir Path root;

  @Test
  void aLeaderWhoseLinkIsSlowHandsOverAllThatItHasAppended() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.tuning = Members.PATIENT;
      members.useRelays();
      members.startAll();
      Members.Node old = members.leader();
      long term = old.ledger().leadingTerm;
      members.delayWhatIsSentBy(old.name(), Duration.ofMillis(300));
      members.commit(3);

      Members.await("the hand-over", () -> old.log().status().handedOver() != null);

      assertThat(old.log().status().handedOver()).contains("a round trip");
      Members.await("the next term", () -> members.leader().ledger().leadingTerm == term + 1);
      assertThat(members.leader()).isNotEqualTo(old);
      members.commit(3);
      members.awaitAgreement();
    }
  }
}
