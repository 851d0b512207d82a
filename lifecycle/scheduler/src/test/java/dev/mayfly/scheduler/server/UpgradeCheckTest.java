package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.BillJob;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.replication.LogListener;
import dev.mayfly.replication.LogSettings;
import dev.mayfly.replication.LogTuning;
import dev.mayfly.replication.Member;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.server.upgrade.Upgrade;
import dev.mayfly.testports.TestPorts;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class UpgradeCheckTest {
  /** Stands for an earlier version, of which only the log matters. */
  private record Earlier(CompletableFuture<Long> term) implements LogListener {
    @Override
    public void becameLeader(long leading) {
      term.complete(leading);
    }

    @Override
    public void apply(long index, byte[] entry) {}

    @Override
    public void takeSnapshot(OutputStream out) {}

    @Override
    public void restore(InputStream snapshot) {}

    @Override
    public void reset() {}

    @Override
    public boolean isVouchedFor() {
      return false;
    }

    @Override
    public void lostLeadership() {}

    @Override
    public void failed(String cause) {}
  }

  @Test
  void aTrialThatLoggedNothingDoesNotExcuseTheNextTry(@TempDir Path folder) throws Exception {
    var self = new Member("a", "127.0.0.1", TestPorts.reserve());
    var settings =
        new LogSettings(
            "a",
            List.of(self),
            folder.resolve("raft"),
            "127.0.0.1",
            "secret",
            null,
            LogTuning.DEFAULT);
    Upgrade.check(folder, settings);

    var job =
        ReserveJob.newBuilder()
            .setJob("unfinished")
            .setOutput("out")
            .setFirstTriedAtMs(1)
            .setMaxJobs(1)
            .setMaxJobsPerAnalyst(1)
            .setPlanFormat(4);
    var entry =
        LogEntry.newBuilder()
            .setFormatVersion(3)
            .addRecords(LogRecord.newBuilder().setReserve(job))
            .addRecords(LogRecord.newBuilder().setBill(BillJob.newBuilder().setJob("unfinished")));
    Earlier earlier = new Earlier(new CompletableFuture<>());
    try (ReplicatedLog log = ReplicatedLog.open(settings, earlier)) {
      log.append(earlier.term().get(), entry.build().toByteArray()).get();
    }

    assertThatThrownBy(() -> Upgrade.check(folder, settings)).hasMessageContaining("(unfinished)");
  }
}
