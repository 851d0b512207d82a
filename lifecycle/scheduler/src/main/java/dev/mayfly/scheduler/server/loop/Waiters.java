package dev.mayfly.scheduler.server.loop;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The clients that wait in one term: for a request's answer, or for a job's seal or end. Loop only.
 */
final class Waiters {
  private final Map<Long, CompletableFuture<Object>> requests = new HashMap<>();
  private final Map<String, List<CompletableFuture<JobStatus>>> watchers = new HashMap<>();
  private final Map<String, List<CompletableFuture<JobStatus>>> sealWatchers = new HashMap<>();

  void awaitAnswer(long request, CompletableFuture<Object> answer) {
    requests.put(request, answer);
  }

  void answer(long request, Object value) {
    Optional.ofNullable(requests.remove(request)).ifPresent(answer -> answer.complete(value));
  }

  void refuse(long request, Refusal refusal) {
    Optional.ofNullable(requests.remove(request))
        .ifPresent(answer -> answer.completeExceptionally(new RefusedException(refusal)));
  }

  void awaitEnd(String job, CompletableFuture<JobStatus> end) {
    watch(watchers, job, end);
  }

  /** For a caller that also awaits the end. */
  void awaitSeal(String job, CompletableFuture<JobStatus> seal) {
    watch(sealWatchers, job, seal);
  }

  private static void watch(
      Map<String, List<CompletableFuture<JobStatus>>> all,
      String job,
      CompletableFuture<JobStatus> end) {
    List<CompletableFuture<JobStatus>> others = all.computeIfAbsent(job, _ -> new ArrayList<>());
    // Polls that timed out would otherwise pile up for as long as the job runs.
    others.removeIf(CompletableFuture::isDone);
    others.add(end);
  }

  void sealed(JobStatus status) {
    List<CompletableFuture<JobStatus>> seals = sealWatchers.remove(status.id());
    if (seals != null) {
      seals.forEach(seal -> seal.complete(status));
    }
  }

  void ended(JobStatus status) {
    sealWatchers.remove(status.id());
    List<CompletableFuture<JobStatus>> ends = watchers.remove(status.id());
    if (ends != null) {
      ends.forEach(end -> end.complete(status));
    }
  }

  void failAll(RefusedException cause) {
    requests.values().forEach(answer -> answer.completeExceptionally(cause));
    watchers.values().forEach(ends -> ends.forEach(end -> end.completeExceptionally(cause)));
  }
}
