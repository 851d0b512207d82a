package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A leader that is heard, and can do nothing else. */
@Timeout(90)
class GivingWayTest {
  @TempDir Path root;

  private static void awaitSuccessor(Members members, Members.Node old, String reason) {
    // On a busy machine, an election may come before the old leader has found its fault.
    members.awaitGated(old.name(), reason);
    Members.await(
        "another leader",
        () -> members.currentLeader().filter(leader -> !leader.equals(old)).isPresent());
    assertThat(old.log().status().gatedBecause()).contains(reason);
    assertThat(old.log().status().leader()).isNotEqualTo(old.name());
  }

  @Test
  void oneThatCannotApplyItsLog() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      Members.Node old = members.leader();
      old.ledger().free = new CompletableFuture<>();
      try {
        var _ =
            old.log().append(old.ledger().leadingTerm, "stuck".getBytes(StandardCharsets.UTF_8));
        members.acknowledged.add("stuck");
        awaitSuccessor(members, old, "could not commit or apply");
        members.commit(3);
      } finally {
        old.ledger().free.complete(null);
      }
      members.awaitAgreement();
    }
  }

  /** The sockets' buffers take much of the entry at once, so only the followers see it move. */
  @Test
  void butNotOneWhoseEntryIsStillCrossingASlowLink() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.tuning = LogTuning.DEFAULT;
      members.useRelays();
      members.startAll();
      members.slowLinksTo(200_000);

      members.commit(1, 2_000_000);
    }
  }

  /** Opening a pipe that nobody reads blocks as a hung disk does. */
  @Test
  void oneWhoseDiskHangs() throws Exception {
    try (Members members = new Members(root, "a", "b", "c")) {
      members.startAll();
      Members.Node old = members.leader();
      Path pipe = root.resolve("pipe");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Path probe = members.dir(old.name()).resolve("probe");
      Files.move(pipe, probe, StandardCopyOption.REPLACE_EXISTING);

      awaitSuccessor(members, old, "its disk has not answered");
      members.commit(3);
      try (var _ = new RandomAccessFile(probe.toFile(), "rw")) {
        members.awaitAgreement();
      }
    }
  }
}
