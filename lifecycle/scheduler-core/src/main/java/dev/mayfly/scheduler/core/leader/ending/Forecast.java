package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * When one stage and each of its tasks will end. Times are in seconds from now, and are infinite
 * where no speed is known.
 */
final class Forecast {
  private static final double QUICK_START_SECONDS = 1.5;

  /** To pack a segment and write it, at a store with room. */
  private static final double LAST_WRITE_SECONDS = 1;

  final JobForecast job;
  final Watch watch;
  final Stage stage;
  final StagePace pace;

  /** The running holders that this review looks at. In a narrow stage, that is all of them. */
  final List<LiveAttempt> inView;

  final List<LiveAttempt> sample;
  final int running;

  /** The slots that more tasks would get, or less than zero if its analyst's tasks queue. */
  final int spare;

  /** Whether too few tasks wait to keep the slots busy for another round. */
  final boolean lastWave;

  /** The tasks that have no worker, if the stage is in its last wave. */
  final List<Task> waiting;

  final int slots;

  /** Until its input has been read, if all its slots finish together. */
  final double even;

  /** The same, or longer if it has a longer task that can't be split. */
  final double soonest;

  /** Until its last task has also written its result. */
  final double end;

  /** Null unless its segments may be merged while it runs. */
  @Nullable Backlog backlog;

  private final long nowMs;

  Forecast(JobForecast job, Watch watch, int spare, long nowMs, long heartbeatMs) {
    this.job = job;
    this.watch = watch;
    this.spare = spare;
    this.nowMs = nowMs;
    stage = watch.stage;
    pace = watch.pace;
    sample = watch.roster.sample();
    inView = watch.roster.withNews(sample, nowMs - heartbeatMs, watch.reviewedAtMs);
    inView.forEach(each -> each.noteSilence(each.holder.silenceMs()));
    pace.update(sample);
    running = watch.roster.countBy(sample);
    int unheld = watch.roster.unheldCount();
    lastWave = spare >= 0 || 2 * unheld <= stage.leases().size();
    waiting = unheld > 0 && lastWave ? watch.roster.waiting() : List.of();
    slots = Math.max(1, running + Math.max(0, spare + waiting.size()));
    even = (sum(this::secondsLeft) + (unheld == 0 ? 0 : unheldSeconds())) / slots;
    double longest =
        stage.spec().getMinSplit() > 0
            ? 0
            : sample.stream().mapToDouble(this::secondsLeft).max().orElse(0);
    soonest = Math.max(even, longest);
    // The store's queue has a forecast of its own where segments are merged.
    double lastWrite =
        Math.min(
            pace.moveSeconds(), stage.merges() == null ? Double.MAX_VALUE : LAST_WRITE_SECONDS);
    end = allFinished() ? 0 : soonest + lastWrite;
  }

  private double unheldSeconds() {
    return secondsFor(
        lastWave
            ? waiting.stream().mapToDouble(Task::weightLeft).sum()
            : stage.weight() - stage.covered() - sum(each -> each.lease.task().weightLeft()));
  }

  /** Whether only merges keep it from being finished. */
  boolean allFinished() {
    return stage.finishedCount() == stage.taskCount();
  }

  /** The stage delays its job only if it ends later than this, or than {@link #even}. */
  double due() {
    return Math.max(even + grace(), job.neededAt(stage));
  }

  /**
   * A task may end this long after the even finish, since the store will still be busy with the
   * others' segments. It is half of that time, which leaves the rest for the tasks that do.
   */
  double grace() {
    return backlog == null || !Double.isFinite(even)
        ? 0
        : Math.max(0, backlog.store.drained() - even - LAST_WRITE_SECONDS) / 2;
  }

  /**
   * What a piece of a task takes now besides its work. A store that was full a while ago may have
   * made its stage's moves seem far dearer.
   */
  double startSeconds() {
    return Math.min(pace.moveSeconds(), QUICK_START_SECONDS + job.writeWaitSeconds);
  }

  /** Over all running holders, by the sample. */
  double sum(ToDoubleFunction<LiveAttempt> value) {
    return sample.isEmpty()
        ? 0
        : sample.stream().mapToDouble(value).sum() * running / sample.size();
  }

  long count(Predicate<LiveAttempt> test) {
    return Math.round(sum(each -> test.test(each) ? 1 : 0));
  }

  double secondsLeft(LiveAttempt attempt) {
    double speed = pace.speedOf(attempt.headway);
    return speed == 0 ? Double.POSITIVE_INFINITY : attempt.headway.secondsLeft(speed, nowMs);
  }

  /** From its last checkpoint, at the usual speed. */
  double secondsLeft(Task task) {
    return secondsFor(task.weightLeft());
  }

  private double secondsFor(double weight) {
    return pace.speed() == 0 ? Double.POSITIVE_INFINITY : Math.max(0, weight) / pace.speed();
  }

  double secondsSince(long timeMs) {
    return (double) (nowMs - timeMs) / 1000;
  }
}
