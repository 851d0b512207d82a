package dev.mayfly.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry may hold rows, so no member keeps one for long, however quiet the log is. */
class PurgesTest {
  private static final int ENTRY_BYTES = 64;
  private static final String ROWS = "rows that are to be erased";

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"a", "a b c"})
  void anAppliedEntryLeavesEveryMembersLog(String names) throws IOException {
    try (Members members = new Members(root, names.split(" "))) {
      members.tuning =
          new LogTuning(Duration.ofSeconds(3), 100_000, 256 << 10, 0, Duration.ofSeconds(1));
      members.startAll();
      for (int round = 0; round < 2; round++) {
        members.label = ROWS;
        members.commit(3, ENTRY_BYTES);
        members.awaitAgreement();

        Members.await("the rows to go", () -> !isInALog());
      }

      members.stop("a");
      members.start("a");
      members.awaitAgreement();
    }
  }

  /** The test's own state machine keeps every entry in its snapshots. */
  private boolean isInALog() {
    try (Stream<Path> files = Files.walk(root)) {
      List<Path> logs =
          files.filter(file -> file.getFileName().toString().startsWith("log_")).toList();
      for (Path log : logs) {
        if (Files.readString(log, ISO_8859_1).contains(ROWS)) {
          return true;
        }
      }
      return logs.isEmpty();
    } catch (IOException | UncheckedIOException justPurged) {
      return true;
    }
  }
}
