package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void aLeaderReportsThatAMajorityIsShortOfRoom() throws IOException {
    try (Members members = new Members(root, "a", "b", "c")) {
      // No election times out, so the first name leads.
      members.tuning = new LogTuning(Duration.ofMinutes(5), 1000, 1 << 20, 0);
      members.start("a");
      members.tuning = new LogTuning(Duration.ofMinutes(5), 1000, 1 << 20, Long.MAX_VALUE);
      members.start("b");
      members.start("c");
      ReplicatedLog leader = members.leader().log();

      Members.await("a shortage", () -> leader.diskShortage().isPresent());
      assertThat(leader.diskShortage().orElseThrow()).contains("disk on b", "disk on c");
    }
  }

  private static void overwrite(Path file, String text, byte[] with) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text);
    System.arraycopy(with, 0, bytes, at, Math.min(with.length, bytes.length - at));
    Files.write(file, bytes);
  }

  @ParameterizedTest
  @CsvSource({"entry-3, 1", "entry-9, 1", "entry-3, 100000"})
  void aLoneMemberCutsOffNothingThatItAcknowledged(String entry, int zeros) throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      members.commit(10);
      members.stop("a");
      Path segment = members.files("a", "log_inprogress").getFirst();
      overwrite(segment, entry, new byte[zeros]);
      byte[] damaged = Files.readAllBytes(segment);

      assertThatThrownBy(() -> members.start("a"))
          .hasMessageContainingAll(segment + " is damaged", "acknowledged");
      assertThat(segment).hasBinaryContent(damaged);

      Files.delete(members.files("a", "acknowledged").getFirst());
      members.acknowledged.subList(members.acknowledged.indexOf(entry), 10).clear();
      members.startAll();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"zeroed", "flipped", "cut", "missing"})
  void aDamagedOlderSegmentStopsTheStartAndIsNamed(String how) throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      members.commit(8, 20_000);
      members.stop("a");
      Path segment = members.files("a", "log_0-").getFirst();
      byte[] bytes = Files.readAllBytes(segment);
      switch (how) {
        case "zeroed" -> Files.write(segment, new byte[bytes.length]);
        case "flipped" -> overwrite(segment, "entry-1", new byte[] {1});
        case "cut" -> Files.write(segment, Arrays.copyOf(bytes, bytes.length / 2));
        default -> Files.delete(segment);
      }

      assertThatThrownBy(() -> members.start("a"))
          .hasMessageContaining(how.equals("missing") ? "entries 0 to" : segment + " is damaged");
      if (how.equals("flipped")) {
        assertThatThrownBy(() -> StoredLog.read(members.settings("a"), _ -> {}, _ -> {}))
            .hasMessageContaining(segment + " is damaged");
      }
    }
  }

  @Test
  void aDamagedListOfMembersIsMadeAnew() throws IOException {
    try (Members members = new Members(root, "alone")) {
      members.startAll();
      members.commit(100, 20_000);
      Members.await("a snapshot", () -> members.node("alone").ledger().snapshotted);
      members.stop("alone");
      overwrite(members.files("alone", "raft-meta.conf").getFirst(), "alone", new byte[] {'c'});
      members.startAll();
      members.commit(1);
    }
  }

  @Test
  void aNewSegmentsFolderIsSyncedBeforeItsEntriesAreAcknowledged() throws IOException {
    try (Members members = new Members(root, "a");
        Recording syncs = new Recording()) {
      members.startAll();
      members.commit(1, 60_000);
      syncs.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      syncs.start();
      members.commit(1, 60_000);
      syncs.stop();
      syncs.dump(root.resolve("syncs.jfr"));

      Path segment = members.files("a", "log_inprogress").getFirst();
      assertThat(segment)
          .as("a second segment")
          .isNotEqualTo(segment.resolveSibling("log_inprogress_0"));
      assertThat(RecordingFile.readAllEvents(root.resolve("syncs.jfr")))
          // The JVM adds events of its own now and then.
          .filteredOn(event -> event.getEventType().getName().equals("jdk.FileForce"))
          .extracting(sync -> sync.getString("path"))
          .contains(segment.resolveSibling("").toString());
    }
  }

  @Test
  void aSegmentThatWasOnlyJustCreatedDoesNotStopTheStart() throws IOException {
    try (Members members = new Members(root, "a")) {
      members.startAll();
      members.commit(5);
      long last = members.node("a").log().status().appliedIndex();
      members.stop("a");
      Path segment = members.files("a", "log_inprogress").getFirst();
      Files.move(segment, segment.resolveSibling("log_0-" + last));
      Files.createFile(segment.resolveSibling("log_inprogress_" + (last + 1)));
      members.startAll();
      members.commit(1);
    }
  }

  @Test
  void aLoneMemberSyncsItsNoteOfTheLastAcknowledgedEntry() throws IOException {
    int dataSync = 0x1000;
    try (Members members = new Members(root, "a")) {
      members.startAll();
      File note = Acknowledged.file(members.settings("a")).toFile().getCanonicalFile();
      int flags = 0;
      for (File open : new File("/proc/self/fd").listFiles()) {
        if (open.getCanonicalFile().equals(note)) {
          String line = Files.readAllLines(Path.of("/proc/self/fdinfo", open.getName())).get(1);
          flags = Integer.parseInt(line.replace("flags:", "").strip(), 8);
        }
      }
      assertThat(flags & dataSync).isNotZero();
    }
  }
}
