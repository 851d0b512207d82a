package dev.mayfly.replication;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** How Ratis is configured, and why wherever that differs from its defaults. */
final class RatisOptions {
  /** The largest entry with its framing. */
  static final SizeInBytes MAX_RECORD = SizeInBytes.valueOf(ReplicatedLog.MAX_ENTRY_BYTES + 4096L);

  private RatisOptions() {}

  static RaftProperties of(LogSettings settings) {
    RaftProperties p = new RaftProperties();
    RaftConfigKeys.Rpc.setType(p, new PeerTransport.Type());
    RaftServerConfigKeys.setStorageDir(p, List.of(LogFolder.ratisDir(settings).toFile()));
    setTimers(p, settings);

    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(p, MAX_RECORD);
    RaftServerConfigKeys.Log.setWriteBufferSize(
        p, SizeInBytes.valueOf(MAX_RECORD.getSize() + 4096));
    // A follower holds its lock while it writes a chunk, and heartbeats wait for that lock.
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(p, SizeInBytes.valueOf("1MB"));
    // Appends enforces the limits, and these must never be the ones that are hit.
    RaftServerConfigKeys.Write.setElementLimit(p, 2 * Appends.MAX_OPEN);
    RaftServerConfigKeys.Write.setByteLimit(p, SizeInBytes.valueOf(2 * Appends.MAX_OPEN_BYTES));
    // Logging the commit index would cost a second sync for each commit.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(p, false);
    // A follower gets one batch at a time, so it needn't hand each to another thread.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(p, false);
    // Nothing is ever submitted twice.
    RaftServerConfigKeys.RetryCache.setExpiryTime(p, time(Duration.ofSeconds(5)));

    // Only whole segments are purged, and a member that is down must not hold that up.
    long segmentBytes = settings.tuning().segmentBytes();
    RaftServerConfigKeys.Log.setSegmentSizeMax(p, SizeInBytes.valueOf(segmentBytes));
    RaftServerConfigKeys.Log.setPreallocatedSize(
        p, SizeInBytes.valueOf(Math.min(segmentBytes, 1L << 20)));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(p, 2);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(p, true);
    RaftServerConfigKeys.Log.setPurgeGap(p, 1);
    return p;
  }

  private static void setTimers(RaftProperties p, LogSettings settings) {
    Duration timeout = settings.tuning().electionTimeout();
    RaftServerConfigKeys.Rpc.setTimeoutMin(p, time(timeout));
    RaftServerConfigKeys.Rpc.setTimeoutMax(p, time(timeout.multipliedBy(3).dividedBy(2)));
    if (settings.members().size() == 1) {
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(p, time(Duration.ofMillis(10)));
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(p, time(Duration.ofMillis(20)));
    }
    // How long a leader that lost its followers stays out of elections, 10 s by default. It is
    // also the pause of its own process after which a leader steps down.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(p, time(timeout.multipliedBy(3)));
    // By default a server that was paused for a minute closes itself for good.
    RaftServerConfigKeys.setCloseThreshold(p, time(Duration.ofDays(365)));
  }

  private static TimeDuration time(Duration duration) {
    return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
  }
}
