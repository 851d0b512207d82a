package dev.mayfly.scheduler.core.state;

import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** What one try of a keyed change took for the present. No record's effect depends on it. */
public record KeyClock(String analyst, boolean admin, long timeMs) {
  /** Those in the history, oldest first. */
  public static List<KeyClock> of(State state, CommitKey key) {
    Predicate<String> isItsTry = JobSource.isTryOf(key);
    String closed = JobSource.clockKeyOf(key);
    List<KeyClock> clocks = new ArrayList<>();
    for (Job job : state.jobs()) {
      Optional<Long> time = Optional.empty();
      if (job.reservation.getKey().equals(closed)) {
        time =
            Closing.parse(job.requestHash())
                .map(Closing::detail)
                .filter(detail -> detail.matches("\\d{1,15}"))
                .map(Long::valueOf);
      } else if (isItsTry.test(job.spec().getSource())) {
        time = JobSource.clockIn(job.spec().getSource());
      }
      time.ifPresent(
          timeMs -> clocks.add(new KeyClock(job.analyst(), job.reservation.getAdmin(), timeMs)));
    }
    return clocks;
  }

  /** Whether a reservation keeps that of a try which had no job. */
  public static boolean isKeptBy(Job job) {
    return job.reservation.getKey().startsWith(JobSource.CLOCK_KEYS);
  }
}
