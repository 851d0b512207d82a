package dev.mayfly.storage.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A disk that fills up, for where {@code FullDiskTest} may not mount a real one. */
final class ReserveTest {
  private static final long DISK_BYTES = 4 << 20;
  private static final String OF_A_JOB = "_mayfly/jobs/new/a";

  @TempDir Path folder;
  private long usedByObjects;

  @Test
  void itsRoomGoesOnlyToWhatADeleteMustWriteFirst() throws IOException {
    var reserve = new Reserve(folder, DISK_BYTES, this::free);
    reserve.requireRoomFor(OF_A_JOB);
    usedByObjects = free();
    reserve.makeRoomFor(OF_A_JOB);
    assertThat(free()).isZero();

    reserve.makeRoomFor("_mayfly/markers/1");
    assertThat(free()).isPositive();
    reserve.requireRoomFor("_mayfly/markers/1");
    reserve.requireRoomFor("old/manifest-0000000002-removed-job.json");
    for (String name : List.of("0.metadata.json", "1.9.0a.avro", "2.released")) {
      reserve.requireRoomFor("_mayfly/jobs/t_expiry/1-w/" + name);
    }
    assertThatThrownBy(() -> reserve.requireRoomFor("_mayfly/jobs/t_insert/1-w/0.parquet"))
        .hasMessageContaining("No space left");
    assertThatThrownBy(() -> reserve.requireRoomFor(OF_A_JOB))
        .hasMessageContaining("No space left");

    usedByObjects = 0;
    reserve.requireRoomFor(OF_A_JOB);
    assertThat(free()).isLessThan(DISK_BYTES);
  }

  private long free() {
    return DISK_BYTES - usedByObjects - folder.resolve("reserve").toFile().length();
  }
}
