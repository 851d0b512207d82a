package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.report.JobRecord;
import dev.mayfly.scheduler.core.report.TimeReport;
import dev.mayfly.scheduler.server.chores.TimelineArchive;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * What the leader answers about how a job ran: from its memory if it saw the job through, and
 * otherwise from storage. Each method blocks its caller.
 */
record TimeRoutes(Driver driver, ReplicatedLog log, TimelineArchive archive) {
  private static final Duration ARCHIVE_READ = Duration.ofSeconds(3);

  List<Attempt> attempts(Call call) {
    JobRecord record = remembered(call);
    if (call.number("accounts", 0) == 0) {
      boolean whole = record.attempts().size() >= record.job().counts().grants();
      return attempts(record, whole).stream().map(attempt -> attempt.with(null)).toList();
    }
    return attempts(record, TimelineArchive.isFirstHand(record));
  }

  private List<Attempt> attempts(JobRecord record, boolean suffices) {
    if (suffices || !record.job().state().ended()) {
      return record.attempts();
    }
    List<Attempt> stored = stored(() -> archive.attempts(record.job().id()));
    return stored.size() >= record.attempts().size() ? stored : record.attempts();
  }

  JobTimes times(Call call) {
    JobRecord record = remembered(call);
    long nowMs = driver.now().toEpochMilli();
    if (suffices(record)) {
      return TimeReport.of(record, nowMs);
    }
    // Below level 7 only the attempts were stored.
    return stored(() -> archive.times(call.job()))
        .orElseGet(() -> TimeReport.of(record.with(attempts(record, false)), nowMs));
  }

  List<Decision> decisions(Call call) {
    JobRecord record = remembered(call);
    List<Decision> stored =
        suffices(record) ? List.of() : stored(() -> archive.decisions(call.job()));
    return stored.isEmpty() ? record.decisions() : stored;
  }

  private static boolean suffices(JobRecord record) {
    return !record.job().state().ended() || TimelineArchive.isFirstHand(record);
  }

  private JobRecord remembered(Call call) {
    Call.confirmLead(log);
    return await(driver.query(core -> core.copyOf(call.job())))
        .orElseThrow(() -> JobRoutes.unknown(call.job()))
        .get();
  }

  /** Storage is tried for minutes, and a caller would take that silence for the scheduler's. */
  private <T> T stored(Callable<T> reading) {
    String problem = await(driver.query(SchedulerCore::cluster)).storageProblem();
    if (problem == null) {
      var read = new FutureTask<>(reading);
      Thread.startVirtualThread(read);
      try {
        return read.get(ARCHIVE_READ.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException e) {
        problem = Objects.requireNonNull(e.getCause()).getMessage();
      } catch (TimeoutException e) {
        problem = "it has not answered for " + ARCHIVE_READ.toSeconds() + " s";
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw RefusedException.unavailable("the scheduler is stopping");
      } finally {
        read.cancel(true);
      }
    }
    throw RefusedException.unavailable("the timeline is in storage, which fails: " + problem);
  }
}
