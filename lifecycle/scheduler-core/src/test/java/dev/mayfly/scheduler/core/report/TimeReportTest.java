package dev.mayfly.scheduler.core.report;

import static dev.mayfly.scheduler.api.times.Part.BLOCKED;
import static dev.mayfly.scheduler.api.times.Part.COMPUTING;
import static dev.mayfly.scheduler.api.times.Part.READING;
import static dev.mayfly.scheduler.api.times.Part.STARVED;
import static dev.mayfly.scheduler.api.times.Part.TURN;
import static dev.mayfly.scheduler.api.times.Part.UNREPORTED;
import static dev.mayfly.scheduler.api.times.Part.WRITING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.api.times.JobTimes.Cause;
import dev.mayfly.scheduler.api.times.JobTimes.Late;
import dev.mayfly.scheduler.api.times.JobTimes.Marks;
import dev.mayfly.scheduler.api.times.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nineteen tasks run from 1 to 11 s, and a twentieth is late for one reason or another. */
class TimeReportTest {
  private static final long SUBMIT = 1_800_000_000_000L;
  private static final int LATE = 19;
  private static final Account USUAL =
      new Account(
          Map.of(COMPUTING, 3_000_000L, READING, 7_000_000L),
          0,
          700_000_000,
          700_000_000,
          0,
          5_000_000,
          0);

  private final List<Attempt> attempts = new ArrayList<>();
  private final List<Decision> decisions = new ArrayList<>();

  private boolean merging;

  TimeReportTest() {
    for (int task = 0; task < LATE; task++) {
      add(task, 1, 11, "FINISHED", USUAL, null);
    }
  }

  private void add(
      int task, int from, int to, String ending, Account account, String stalledOn, Long... saves) {
    int token = attempts.size() + 1;
    attempts.add(
        new Attempt(
            0,
            task,
            token,
            "w" + token,
            "h%s" + token,
            task < 20 ? 0 : 100 * task,
            at(from),
            to == 0 ? 0 : at(to),
            ending,
            null,
            List.of(saves),
            0,
            merging ? null : Integer.valueOf(Math.min(task, LATE)),
            stalledOn,
            account));
  }

  private static long at(int second) {
    return SUBMIT + 1000L * second;
  }

  private JobTimes times(JobState state, int nowSecond) {
    JobStatus.Cost free = JobStatus.Cost.of(0, 0, 0, 0, 0);
    int finished = (int) attempts.stream().filter(each -> "FINISHED".equals(each.ending())).count();
    JobStatus job =
        new JobStatus(
            "j",
            "",
            "ana",
            "out",
            state,
            false,
            SUBMIT,
            SUBMIT,
            state.ended() ? at(nowSecond) : 0,
            new JobLimits(null, null, 0),
            new JobStatus.Progress(1, null),
            List.of(
                new JobStatus.Stage(
                    "scan", 20, 0, finished, 1, null, 0, 0, 0, 0, free, null, null)),
            null,
            new JobStatus.Waited(0, 0, 0),
            null,
            null,
            null,
            false,
            false,
            false,
            new JobStatus.Counts(attempts.size(), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 14_000_000_000L),
            free,
            null,
            null,
            null);
    JobTimes.Requests none = JobTimes.Requests.NONE;
    return TimeReport.of(
        new JobRecord(job, attempts, decisions, none, none, Map.of(), 20, ClusterSpeeds.DEFAULTS),
        at(nowSecond));
  }

  private Late late() {
    List<Late> late = times(JobState.SUCCEEDED, 40).stages().getFirst().late();
    assertThat(late).extracting(Late::task).containsExactly(LATE);
    return late.getFirst();
  }

  @Test
  void theTableHasTheLimitTheMarksAndTheSlotsTimeUpToTheNinetyPercent() {
    add(LATE, 1, 21, "FINISHED", USUAL.times(2), null);
    JobTimes times = times(JobState.SUCCEEDED, 22);

    assertThat(times.wholeMs()).isEqualTo(22_000);
    assertThat(times.limit().seconds()).isEqualTo(8.96);
    assertThat(times.firstTasks()).isEqualTo(new Marks(1000, 1000, 1000));
    assertThat(times.stages().getFirst().done()).isEqualTo(new Marks(11_000, 11_000, 21_000));
    assertThat(times.stages().getFirst().account()).isEqualTo(USUAL.times(21));
    assertThat(times.slots()).isEqualTo(new JobTimes.Slots(0, 11_000, 20, USUAL.times(20)));
  }

  @Test
  void evenTasksHaveNoLateOne() {
    add(LATE, 1, 11, "FINISHED", USUAL, null);
    assertThat(times(JobState.SUCCEEDED, 12).stages().getFirst().late()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "READING, STORE",
    "WRITING, STORE",
    "TURN, STORE",
    "STARVED, SLOW_HOST",
    "COMPUTING, SLOW_HOST",
    "LOG, OTHERS",
    "BLOCKED, OWN_CODE",
    "UNREPORTED, UNKNOWN"
  })
  void timeBeyondTheUsualForTheSameWorkNamesItsCause(Part part, Cause cause) {
    add(LATE, 1, 19, "FINISHED", USUAL.fittedTo(18_000_000, part), null);

    assertThat(late().cause()).isEqualTo(cause);
    assertThat(late().lostMs()).isEqualTo(8000);
  }

  @Test
  void longerWaitsForMoreBytesAreMoreWorkAndNotTheStore() {
    add(LATE, 1, 31, "FINISHED", USUAL.times(3), null);

    assertThat(late().cause()).isEqualTo(Cause.MORE_WORK);
    assertThat(late().lostMs()).isEqualTo(20_000);
    assertThat(late().why()).startsWith("It had 3.00 times the typical task's work");
  }

  @Test
  void moreRowsFromAnExchangeAreAHotKey() {
    add(
        LATE,
        1,
        31,
        "FINISHED",
        new Account(Map.of(COMPUTING, 30_000_000L), 0, 700_000_000, 0, 0, 15_000_000, 0),
        null);
    assertThat(late().cause()).isEqualTo(Cause.HOT_KEY);
  }

  @Test
  void aLostWorkerCostsTheTimeSinceItsLastCheckpoint() {
    add(LATE, 1, 15, "EXPIRED", USUAL.times(0.8), null, at(6));
    add(LATE, 16, 21, "FINISHED", USUAL.times(0.5), null);

    assertThat(late().cause()).isEqualTo(Cause.LOST_WORKER);
    assertThat(late().lostMs()).isEqualTo(10_000);
    assertThat(late().why())
        .isEqualTo("Its worker on h%s20 was lost at 15.0 s, which cost 10.0 s.");
  }

  @Test
  void aLostWorkersTaskSaysHowLongItThenHadNoSlot() {
    add(LATE, 1, 5, "EXPIRED", USUAL.times(0.4), null);
    add(LATE, 11, 21, "FINISHED", USUAL, null);

    assertThat(late().why()).endsWith("which cost 10.0 s. Of that, it waited 6.0 s for a slot.");
  }

  @Test
  void aHolderThatABackupOvertookWhileItsWriteHungIsTheStoresFault() {
    add(LATE, 1, 24, "OVERTAKEN", USUAL.fittedTo(23_000_000, WRITING), "write");
    add(LATE, 14, 24, "FINISHED", USUAL, null);
    decisions.add(new Decision(at(14), 0, LATE, "backup", "holder stood still"));

    assertThat(late().cause()).isEqualTo(Cause.STORE);
    assertThat(late().lostMs()).isEqualTo(13_000);
    assertThat(late().why()).endsWith("The leader ordered: backup at 14.0 s (holder stood still).");
    assertThat(times(JobState.SUCCEEDED, 40).stages().getFirst().decisions())
        .isEqualTo(Map.of("backup", Map.of("holder stood still", 1)));
  }

  @Test
  void aWithdrawnBackupIsNeitherWorkNorAFault() {
    add(LATE, 1, 19, "FINISHED", USUAL.fittedTo(18_000_000, TURN), null);
    add(LATE, 9, 19, "WITHDRAWN", USUAL, null);

    assertThat(late().why()).startsWith("It waited 8.0 s for a turn to write");
  }

  @Test
  void aTaskThatBeganLateWaitedForOthers() {
    add(LATE, 11, 21, "FINISHED", USUAL, null);

    assertThat(late().cause()).isEqualTo(Cause.OTHERS);
    assertThat(late().lostMs()).isEqualTo(10_000);
  }

  @Test
  void aLargeMergeIsMoreWorkAndNoHotKey() {
    merging = true;
    add(
        LATE,
        1,
        31,
        "FINISHED",
        new Account(Map.of(READING, 30_000_000L), 0, 2_100_000_000, 0, 0, 15_000_000, 0),
        null);
    assertThat(late().cause()).isEqualTo(Cause.MORE_WORK);
  }

  @Test
  void theChildrenOfALateSplitAreBlamedOnTheirParentOnce() {
    add(LATE, 1, 31, "FINISHED", USUAL.times(3), null);
    for (int child = 20; child < 24; child++) {
      add(child, child + 10, child + 12, "FINISHED", USUAL.times(0.2), null);
    }

    assertThat(late().cause()).isEqualTo(Cause.MORE_WORK);
    assertThat(late().endedMs()).isEqualTo(35_000);
    assertThat(late().why()).endsWith("The last of its work was split off only at 33.0 s.");
  }

  @Test
  void aRunningJobShowsWhatHoldsItUpNow() {
    add(LATE, 1, 0, null, USUAL.fittedTo(28_500_000, STARVED), null);
    JobTimes times = times(JobState.RUNNING, 30);

    assertThat(times.stages().getFirst().done()).isNull();
    assertThat(times.slots().untilMs()).isEqualTo(30_000);
    assertThat(times.slots().account().microsIn(UNREPORTED, BLOCKED)).isEqualTo(500_000);
    assertThat(times.stages().getFirst().late().getFirst().why())
        .isEqualTo("On h%s20 it waited 18.5 s for a core, where 0.00 s was usual.");
  }
}
