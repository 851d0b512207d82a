package dev.mayfly.scheduler.api.times;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a job's time went. Its size depends only on the number of stages. Moments are milliseconds
 * since the submit.
 *
 * @param ended otherwise {@code wholeMs} is the time so far
 * @param attempts how many it rests on
 * @param missingAttempts how many more the job had, which the leader no longer knew
 * @param firstTasks when workers got their first task. It is null if none has
 * @param stages those that had an attempt
 * @param reads until their first byte
 * @param writes until their answer
 */
public record JobTimes(
    boolean ended,
    long wholeMs,
    long attempts,
    long missingAttempts,
    Limit limit,
    @Nullable Marks firstTasks,
    List<Stage> stages,
    @Nullable Slots slots,
    Requests reads,
    Requests writes) {

  /** The same with nothing that tells of the rows which the job read. */
  public JobTimes concealed() {
    Limit none = new Limit(0, limit.slots(), limit.linkMbit());
    return new JobTimes(
        ended, wholeMs, 0, 0, none, null, List.of(), null, Requests.NONE, Requests.NONE);
  }

  /**
   * The least time in which the cluster's links could carry the input.
   *
   * @param bytes what the job read of its input files
   */
  public record Limit(long bytes, int slots, int linkMbit) {
    public double linkBytesPerSecond() {
      return linkMbit * 125_000.0;
    }

    public double seconds() {
      return (double) bytes / (slots * linkBytesPerSecond());
    }
  }

  /** When half of the workers had got so far, when 90% had, and when the last had. */
  public record Marks(long halfMs, long ninetyMs, long lastMs) {}

  /**
   * One stage.
   *
   * @param number its index in the job's status
   * @param done when its workers had no more to do for it, or null unless it has finished
   * @param account of all its attempts, lost ones and backups included
   * @param operators the rows that each gave, in the attempts whose work was saved to their end
   * @param decisions how often the leader did something, by the action and then by the reason
   * @param late those of its last few tasks that something held up, the last first
   */
  public record Stage(
      int number,
      String name,
      int tasks,
      int attempts,
      long startedMs,
      @Nullable Marks done,
      Account account,
      Map<String, Long> operators,
      Map<String, Map<String, Integer>> decisions,
      List<Late> late) {
    public Stage {
      operators = Objects.requireNonNullElse(operators, Map.of());
    }
  }

  /**
   * Where the slots' time went, from the submit until 90% of the busiest stage's workers were done.
   *
   * @param width the most attempts that the job ran at once
   * @param account of the attempts in that time. The rest of {@code width * untilMs} had no task
   */
  public record Slots(int stage, long untilMs, int width, Account account) {}

  /** The job's requests to storage. Their times are right to within an eighth. */
  public record Requests(long count, double medianMs, double p99Ms) {
    public static final Requests NONE = new Requests(0, 0, 0);
  }

  /**
   * A task that ended late.
   *
   * @param endedMs when its work ended, with any that was split off it
   * @param lostMs by how much its main cause made it late
   * @param why in plain words
   */
  public record Late(int task, long endedMs, Cause cause, long lostMs, String why) {}

  /** Why a task was late. */
  public enum Cause {
    MORE_WORK("more work"),
    HOT_KEY("a hot key"),
    LOST_WORKER("a lost worker"),
    FAILURE("a failure"),
    SLOW_HOST("a slow host"),
    STORE("the store"),
    OTHERS("waiting for others"),
    OWN_CODE("its own code"),
    UNKNOWN("not known");

    private final String words;

    Cause(String words) {
      this.words = words;
    }

    public String words() {
      return words;
    }
  }
}
