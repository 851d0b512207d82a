package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class DiskTest {
  @TempDir Path root;

  @Test
  void aTornTailDoesNotStopTheStart() throws IOException {
    byte[][] tails = {
      {40, 1, 2, 3}, // cut short
      {3, 1, 2, 3, 9, 9, 9, 9}, // whole, with a wrong checksum
      {0, 0, 0, 0, 0, 0, 7, 7, 7}, // a later page arrived and an earlier one did not
    };
    try (Members members = new Members(root, "a")) {
      members.startAll();
      for (byte[] tail : tails) {
        members.commit(5);
        members.stop("a");
        Files.write(
            members.files("a", "log_inprogress").getFirst(), tail, StandardOpenOption.APPEND);
        members.startAll();
      }
      assertThat(members.files("a", "torn-segment")).hasSize(1);
    }
  }

  @Test
  void aDamagedSnapshotStopsTheStartAndIsNamed() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      members.commit(1, 1 << 20);
      members.commit(1, 1 << 20);
      Members.await("a snapshot", () -> members.node("a").ledger().snapshotted);
      members.stop("a");
      Path snapshot = members.files("a", "snapshot.").getFirst();
      Files.write(snapshot, new byte[1], StandardOpenOption.APPEND);
      assertThatThrownBy(() -> members.start("a")).hasMessageContaining(snapshot + " is damaged");
    }
  }

  @Test
  void aFolderServesOnlyItsOwnMember() throws IOException {
    try (Members one = new Members(root, "a");
        Members three = new Members(root, "a", "b", "c")) {
      one.start("a");
      one.stop("a");
      assertThatThrownBy(() -> three.start("a")).hasMessageContaining("it belongs to a of [a]");
    }
  }

  @Test
  void aShortageIsReportedWhileAppendsStillSucceed() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.tuning = new LogTuning(Duration.ofSeconds(1), 1000, 1 << 20, Long.MAX_VALUE);
      members.startAll();
      assertThat(members.leader().log().diskShortage().orElseThrow()).contains("under its reserve");
      members.commit(1);
    }
  }
}
