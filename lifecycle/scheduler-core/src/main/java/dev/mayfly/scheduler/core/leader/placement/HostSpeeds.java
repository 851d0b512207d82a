package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * How slow each host has lately been, against the others that ran the same stage. A host whose
 * other tenants take its cores fails nothing, but a short stage ends with its slowest task.
 */
public final class HostSpeeds {
  /** Tasks on a host of at least this slowness end noticeably late. */
  public static final double SLOW = 1.25;

  /** What is known of a host counts for a third after this long. */
  private static final double FADING_MS = 10_000;

  private static final long FORGOTTEN_MS = 60_000;

  /** Each host begins as a usual one, with this part of the weight of one measure. */
  private static final double PRIOR = 0.25;

  /** A task that stood still says no more of its host than one that was this slow. */
  private static final double MOST = 4;

  /** What is usual is taken from about so many measures for each host. */
  private static final int USUAL_OF_EACH_HOST = 20;

  /** The sum of the logarithms of a host's measures, and their number, both faded until a time. */
  private record Measures(double sum, double count, long atMs) {
    Measures at(long nowMs) {
      double kept = Math.exp((double) (atMs - nowMs) / FADING_MS);
      return new Measures(kept * sum, kept * count, nowMs);
    }

    Measures with(double logarithm, long nowMs) {
      Measures faded = at(nowMs);
      return new Measures(faded.sum + logarithm, faded.count + 1, nowMs);
    }
  }

  private final LeaderContext context;

  /** The one that was measured longest ago is first. */
  private final SequencedMap<String, Measures> hosts = new LinkedHashMap<>();

  /**
   * The mean logarithm of the latest measures. Uneven tasks raise every host's, and that makes none
   * of them slow. It fades by count, since only slow hosts are left to measure at a stage's end.
   */
  private double usual;

  private long inUsual;

  HostSpeeds(LeaderContext context) {
    this.context = context;
  }

  /** One of its attempts has taken so many times as long as is usual for the same work. */
  public void measured(String host, double slowness) {
    long nowMs = context.nowMs();
    double added = Math.log(Math.clamp(slowness, 1 / MOST, MOST));
    hosts.putLast(host, hosts.getOrDefault(host, new Measures(0, 0, nowMs)).with(added, nowMs));
    inUsual = Math.min(inUsual + 1, (long) USUAL_OF_EACH_HOST * hosts.size());
    usual += (added - usual) / (double) inUsual;
    while (context.since(hosts.firstEntry().getValue().atMs()) > FORGOTTEN_MS) {
      hosts.pollFirstEntry();
    }
  }

  /** Whether any host may be quicker than another. */
  boolean differ() {
    return hosts.size() > 1 && context.since(hosts.lastEntry().getValue().atMs()) <= FORGOTTEN_MS;
  }

  /** How many times as long as usual a task would take there. It is 1 where nothing is known. */
  public double slowness(String host) {
    Measures known = hosts.get(host);
    if (known == null || hosts.size() == 1 || context.since(known.atMs()) > FORGOTTEN_MS) {
      return 1;
    }
    Measures now = known.at(context.nowMs());
    return Math.exp((now.sum() - usual * now.count()) / (now.count() + PRIOR));
  }
}
