package dev.mayfly.scheduler.core.state.cluster;

import dev.mayfly.proto.DrainHost;
import dev.mayfly.proto.SavedDrain;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Until when each drained host is to get no task, for the next leader to know. */
public final class DrainedHosts {
  private static final int MOST = 10_000;

  private final SequencedMap<String, SavedDrain> byHost = new LinkedHashMap<>();

  @ForRules
  public Verdict drain(DrainHost drain, long at) {
    long untilMs = at + drain.getSeconds() * 1000L;
    add(
        SavedDrain.newBuilder()
            .setHost(drain.getHost())
            .setUntilMs(untilMs)
            .setSeconds(drain.getSeconds())
            .build());
    byHost.values().removeIf(each -> each.getUntilMs() <= at);
    if (byHost.size() > MOST) {
      byHost.pollFirstEntry();
    }
    return Verdict.DONE;
  }

  /** Forgets the oldest while they have ended, so that no clock that goes back revives them. */
  @ForRules
  public void advance(long at) {
    while (!byHost.isEmpty() && byHost.firstEntry().getValue().getUntilMs() <= at) {
      byHost.pollFirstEntry();
    }
  }

  @ForRules
  public void add(SavedDrain drain) {
    byHost.putLast(drain.getHost(), drain);
  }

  /** Oldest first. Some may have ended. */
  public List<SavedDrain> all() {
    return List.copyOf(byHost.values());
  }
}
