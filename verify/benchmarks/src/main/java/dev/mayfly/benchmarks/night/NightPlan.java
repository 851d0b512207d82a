package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.data.PacedTotals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Who submits what and when. There are as many analysts as slots and twice as many jobs. Three
 * quarters of the jobs are small, four hold over half of the work, and half arrive in one burst.
 */
public final class NightPlan {
  /** The classes of job. */
  public enum Size {
    SMALL,
    MEDIUM,
    BIG
  }

  /** One job. Analysts are numbered from zero. */
  public record Arrival(int number, int analyst, Size size, Duration at, PacedTotals job) {
    public boolean inBurst() {
      return at.compareTo(BURST_AT) >= 0 && at.compareTo(BURST_AT.plus(BURST)) < 0;
    }
  }

  /** The big jobs hold every slot by now, and none of their tasks is near its end. */
  public static final Duration BURST_AT = Duration.ofSeconds(15);

  public static final Duration BURST = Duration.ofSeconds(5);

  /** The analyst who submits a tenth of all jobs, all of them medium and in the burst. */
  public static final int BUSY_ANALYST = 0;

  private static final Duration FULL_NIGHT = Duration.ofMinutes(10);
  private static final Duration BIG_TASK = Duration.ofSeconds(36);
  private static final double[] BIG_SHARES = {0.20, 0.15, 0.12, 0.08};
  private static final double MEDIUM_SHARE = 0.43;

  /** The work, as a share of slots times the night's length. The rest is for the last tasks. */
  private static final double LOAD = 0.9;

  /** Jobs outside the burst arrive during this share of the night. */
  private static final double ARRIVING = 0.8;

  private static final int EVENTS_PER_SECOND = 500;

  private final SplittableRandom random;
  private final int slots;
  private final Duration length;
  private final boolean longCalls;
  private final List<Arrival> arrivals = new ArrayList<>();

  public NightPlan(long seed, int slots, Duration length) {
    this(seed, slots, length, false);
  }

  /**
   * With {@code longCalls}, each task of a medium or big job is one call, in which it can't save.
   */
  public NightPlan(long seed, int slots, Duration length, boolean longCalls) {
    this.longCalls = longCalls;
    random = new SplittableRandom(seed);
    this.slots = slots;
    this.length = length;
    double work = LOAD * slots * length.toSeconds();
    for (int i = 0; i < BIG_SHARES.length; i++) {
      int tasks = (int) Math.ceil(BIG_SHARES[i] * work / BIG_TASK.toSeconds());
      add(BUSY_ANALYST + 1 + i, Size.BIG, Duration.ZERO, tasks, BIG_TASK);
    }
    int small = slots * 3 / 2;
    int medium = 2 * slots - small - BIG_SHARES.length;
    int mediumInBurst = Math.max(busyJobs(), (medium + busyJobs()) / 2);
    addMedium(medium, mediumInBurst, MEDIUM_SHARE * work);
    for (int i = 0; i < small; i++) {
      // In turn, so that every analyst submits something.
      add(
          BUSY_ANALYST + 1 + i % (slots - 1),
          Size.SMALL,
          arrival(i < slots - mediumInBurst),
          random.nextInt(1, 6),
          Duration.ofMillis(random.nextLong(500, 2001)));
    }
    arrivals.sort(Comparator.comparing(Arrival::at));
  }

  /** Their work varies thirtyfold. A shorter night shrinks both their tasks and their number. */
  private void addMedium(int count, int inBurst, double work) {
    double[] weights = random.doubles(count).map(each -> Math.pow(30, each)).toArray();
    double total = Arrays.stream(weights).sum();
    double scale = Math.sqrt((double) length.toSeconds() / (double) FULL_NIGHT.toSeconds());
    for (int i = 0; i < count; i++) {
      double taskSeconds = scale * random.nextDouble(5, 15);
      add(
          i < busyJobs() ? BUSY_ANALYST : random.nextInt(BUSY_ANALYST + 1, slots),
          Size.MEDIUM,
          arrival(i < inBurst),
          (int) Math.max(1, Math.round(work * weights[i] / total / taskSeconds)),
          Duration.ofMillis((long) (taskSeconds * 1000)));
    }
  }

  private Duration arrival(boolean inBurst) {
    long burstEnd = BURST_AT.plus(BURST).toMillis();
    return Duration.ofMillis(
        inBurst
            ? random.nextLong(BURST_AT.toMillis(), burstEnd)
            : random.nextLong(burstEnd, (long) (ARRIVING * (double) length.toMillis())));
  }

  private void add(int analyst, Size size, Duration at, int tasks, Duration taskTime) {
    long events =
        longCalls && size != Size.SMALL ? 1 : EVENTS_PER_SECOND * taskTime.toMillis() / 1000;
    PacedTotals job = new PacedTotals(random.nextInt(1 << 22), tasks, taskTime, 1, events);
    arrivals.add(new Arrival(arrivals.size(), analyst, size, at, job));
  }

  /** Every job, in order of arrival. */
  public List<Arrival> arrivals() {
    return List.copyOf(arrivals);
  }

  public int analysts() {
    return slots;
  }

  /** How many jobs {@link #BUSY_ANALYST} submits. */
  public int busyJobs() {
    return slots / 5;
  }
}
