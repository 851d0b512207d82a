package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.leader.sharing.Shares.Claim;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * How many more tasks of a job would get a slot, be it a free one or one that another analyst holds
 * beyond a fair share. Negative when its analyst's tasks already queue. It looks at the other
 * analysts only once, so that asking about every job does not take the square of their number.
 */
public final class SpareSlots implements ToIntFunction<Job> {
  private final FairQueue queue;
  private final int capacity;
  private final Map<FairQueue.Analyst, Claim> claims = new HashMap<>();
  private final Map<Long, Long> takenByLevel = new HashMap<>();

  public SpareSlots(FairQueue queue, int capacity) {
    this.queue = queue;
    this.capacity = capacity;
  }

  @Override
  public int applyAsInt(Job job) {
    JobQueue own = queue.of(job);
    if (own == null) {
      return capacity - queue.held() - queue.waiting();
    }
    if (claims.isEmpty()) {
      queue.analysts().forEach(each -> claims.put(each, Shares.total(queue, each)));
    }
    Claim counted = claims.getOrDefault(own.analyst, new Claim(0, 0, 0));
    Claim asked = Shares.total(queue, own.analyst);
    int share = (int) Shares.highestLevel(capacity, level -> leftAt(level, counted) >= level);
    // What does not divide evenly stays with those who hold it.
    boolean keepsOneMore = asked.held() > share && leftAt(share, counted) > share;
    return share + (keepsOneMore ? 1 : 0) - asked.demand();
  }

  /** The slots that the others leave if all are raised to a level. */
  private long leftAt(long level, Claim own) {
    return capacity
        + own.at(level)
        - takenByLevel.computeIfAbsent(level, _ -> Shares.takenAt(level, claims.values()));
  }
}
