package dev.mayfly.scheduler.server.incidents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.Incidents;
import dev.mayfly.scheduler.api.Incidents.RefusedRun;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncidentBookTest {
  private static final RefusedRun ANAS = new RefusedRun(1, "ana", "daily", "out", "no input");

  @TempDir Path dir;

  @Test
  void aFloodDropsOnlyItsOwnUsersRefusalsAndSaysSo() {
    var book = new IncidentBook(dir.resolve("book"));
    book.add(ANAS);
    for (int at = 0; at < IncidentBook.MOST; at++) {
      book.add(new RefusedRun(10 + at, "ben", "loop", "out", "no input"));
    }

    Incidents all = book.between(0, Long.MAX_VALUE);
    assertThat(all.refused()).hasSize(IncidentBook.MOST).contains(ANAS);
    assertThat(all.droppedUntil()).isEqualTo(10);
    assertThat(book.between(11, 12).droppedUntil()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{}", "null", "{\"refused\": [", "\0\0\0\0"})
  void aDamagedFileIsBegunAnew(String content) throws Exception {
    Path file = Files.writeString(dir.resolve("book"), content);
    var book = new IncidentBook(file);
    book.add(ANAS);
    book.save();

    assertThat(new IncidentBook(file).between(0, 2).refused()).containsExactly(ANAS);
  }
}
