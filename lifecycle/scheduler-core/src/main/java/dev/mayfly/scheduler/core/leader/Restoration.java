package dev.mayfly.scheduler.core.leader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.mayfly.proto.KeepOutput;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RecallJob;
import dev.mayfly.proto.Vouch;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.ReceiptShelf.Lost;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Receipts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Accepts a loss into a state that is true. It surveys each output path that the history or a lost
 * receipt names, and tells the log what is there. Where a version was lost, it publishes the newest
 * whole one again above it, or a tombstone, so that a late copy of the lost manifest hides nothing.
 * Every step can be repeated.
 */
final class Restoration {
  /** In a tombstone's key, where the id of the job that removed the output would be. */
  private static final String NO_JOB = "loss";

  private static final int RECALLED_AT_ONCE = 256;

  /** What storage holds at a path, and the jobs that may have published there. */
  private record Site(String path, List<Job> jobs, List<Lost> receipts, Event.Surveyed found) {
    Optional<ManifestKey> wholeOf(String job) {
      return found.whole().stream().filter(key -> key.isBy(job)).findFirst();
    }

    Optional<ManifestKey> newestWhole() {
      return found.whole().stream().findFirst();
    }

    long kept() {
      return newestWhole().map(ManifestKey::version).orElse(0L);
    }

    /** The highest version that storage holds, or may yet be sent. */
    long highest() {
      return Stream.of(
              jobs.stream().mapToLong(job -> job.seal().getVersion()),
              receipts.stream().mapToLong(Lost::version),
              found.broken().stream().mapToLong(ManifestKey::version))
          .flatMapToLong(versions -> versions)
          .reduce(kept(), Math::max);
    }

    List<ReceiptKey> withoutResult() {
      return Stream.concat(
              jobs.stream()
                  .filter(job -> job.seal().getVersion() > kept())
                  .flatMap(job -> Receipts.keyOf(job).stream()),
              receipts.stream().filter(lost -> lost.version() > kept()).map(Lost::key))
          .distinct()
          .toList();
    }

    long newest() {
      return highest() > kept() ? Math.min(highest() + 1, ManifestKey.MAX_VERSION) : kept();
    }
  }

  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private final Adoption adoption;
  private final ReceiptShelf shelf;
  private final List<Runnable> waiting = new ArrayList<>();

  /** A manifest of one of these jobs came late, and lies below the version that counts. */
  private Set<String> voided = Set.of();

  Restoration(LeaderContext context, Vouching vouching, Adoption adoption) {
    this.context = context;
    this.vouching = vouching;
    this.adoption = adoption;
    chores = adoption.chores();
    shelf = new ReceiptShelf(context, chores, vouching);
  }

  /** Calls back once the log and the bucket agree again. Repeats share one run. */
  void accept(Runnable answer) {
    waiting.add(answer);
    if (waiting.size() == 1) {
      shelf.findLost(this::survey);
    }
  }

  private void survey(ReceiptShelf.Contents shelved) {
    List<Lost> lost = shelved.lost();
    voided = shelved.voided();
    // A job that this log has not seen to its last sweep may have published in the lost history.
    Map<String, List<Job>> jobs =
        context.state.jobs().stream()
            .filter(job -> !job.swept() || job.seal().getVersion() > 0)
            .collect(groupingBy(Job::output, LinkedHashMap::new, toList()));
    Map<String, List<Lost>> receipts = lost.stream().collect(groupingBy(Lost::path));
    lost.forEach(each -> jobs.putIfAbsent(each.path(), List.of()));
    List<Site> sites = new ArrayList<>();
    Steps.forAll(
        List.copyOf(jobs.entrySet()),
        (atPath, done) ->
            survey(
                atPath.getKey(),
                atPath.getValue(),
                receipts.getOrDefault(atPath.getKey(), List.of()),
                site -> {
                  sites.add(site);
                  done.run();
                }),
        () -> vouching.look(() -> surveyed(sites, lost)));
  }

  private void survey(String path, List<Job> jobs, List<Lost> receipts, Consumer<Site> then) {
    List<String> ids =
        Stream.concat(jobs.stream().map(Job::id), receipts.stream().map(lost -> lost.key().job()))
            .toList();
    chores.runForAll(
        new Effect.SurveyOutput(path, ids),
        found -> then.accept(new Site(path, jobs, receipts, (Event.Surveyed) found)));
  }

  private void surveyed(List<Site> sites, List<Lost> lost) {
    if (vouching.loss() == null) {
      // The right disk is back, and the survey may be of the wrong one.
      answer();
      return;
    }
    context.count(Metric.LOSSES, "accepted");
    Map<String, Site> byPath = sites.stream().collect(toMap(Site::path, site -> site));
    List<RecallJob.Builder> recalls =
        lost.stream()
            .flatMap(
                each -> recallOf(each, Objects.requireNonNull(byPath.get(each.path()))).stream())
            .toList();
    recalls.reversed().stream()
        .skip(context.settings.maxHistory())
        .forEach(recall -> recall.setForgotten(true));
    recall(recalls, () -> settle(sites));
  }

  /** A job holds its path until it has published, so one below a whole version has done so. */
  private Optional<RecallJob.Builder> recallOf(Lost lost, Site site) {
    if (lost.version() > site.kept() || voided.contains(lost.key().job())) {
      return Optional.empty();
    }
    RecallJob.Builder recall = RecallJob.newBuilder();
    Optional<ManifestKey> whole = site.wholeOf(lost.key().job());
    long version = whole.map(ManifestKey::version).orElse(lost.version());
    recall.setReceipt(
        lost.receipt().toBuilder()
            .setSeal(lost.receipt().getSeal().toBuilder().setVersion(version)));
    site.found().whole().reversed().stream()
        .filter(key -> key.isTombstone() && key.version() > version)
        .findFirst()
        .ifPresent(tombstone -> recall.setRemovedBy(tombstone.version()));
    return Optional.of(recall.setPruned(whole.isEmpty() || recall.getRemovedBy() > 0));
  }

  /** A look between two batches lets the log take one before it is given the next. */
  private void recall(List<RecallJob.Builder> recalls, Runnable then) {
    if (recalls.isEmpty()) {
      then.run();
      return;
    }
    int now = Math.min(recalls.size(), RECALLED_AT_ONCE);
    for (RecallJob.Builder recall : recalls.subList(0, now)) {
      context.propose(LogRecord.newBuilder().setVouch(Vouch.newBuilder().setRecall(recall)));
    }
    vouching.look(() -> recall(recalls.subList(now, recalls.size()), then));
  }

  private void settle(List<Site> sites) {
    sites.forEach(this::tellTheLog);
    // The log must have those records before a newer version hides why they were made.
    vouching.look(() -> Steps.forAll(sites, this::mend, () -> vouching.acceptLoss(this::answer)));
  }

  private void tellTheLog(Site site) {
    KeepOutput.Builder keep =
        KeepOutput.newBuilder().setPath(site.path()).setKept(site.kept()).setNewest(site.newest());
    site.newestWhole().ifPresent(key -> keep.setKeptJob(key.job()));
    boolean differs = site.newest() != site.kept();
    for (Job job : site.jobs()) {
      Optional<ManifestKey> whole = site.wholeOf(job.id());
      if (job.state() != JobState.SUCCEEDED) {
        whole
            .filter(_ -> !voided.contains(job.id()))
            .ifPresent(key -> adoption.adopt(job, key.version()));
      } else if (whole.isEmpty() && !job.removes()) {
        keep.addUnreadable(job.id());
        differs |= !job.pruned();
      }
    }
    site.receipts().stream()
        .map(lost -> lost.key().job())
        .filter(job -> site.wholeOf(job).isEmpty())
        .forEach(keep::addUnreadable);
    if (differs) {
      context.propose(LogRecord.newBuilder().setVouch(Vouch.newBuilder().setKeep(keep)));
    }
  }

  /** Under a newer version, a job that has no result would look like one that was pruned. */
  private void mend(Site site, Runnable done) {
    Steps.forAll(site.withoutResult(), shelf::makeVoid, () -> reissue(site, done));
  }

  private void reissue(Site site, Runnable done) {
    List<String> broken = site.found().broken().stream().map(ManifestKey::toString).toList();
    Runnable tidy =
        broken.isEmpty()
            ? done
            : () -> chores.runForAll(new Effect.Delete(broken), _ -> done.run());
    if (site.newest() <= site.highest()) {
      tidy.run();
      return;
    }
    Effect.StorageWork above =
        site.newestWhole()
            .filter(key -> !key.isTombstone())
            .<Effect.StorageWork>map(key -> new Effect.Reissue(key, site.newest()))
            .orElseGet(
                () ->
                    new Effect.Put(
                        ManifestKey.tombstone(site.path(), site.newest(), NO_JOB).toString(),
                        Publisher.TOMBSTONE));
    chores.runForAll(above, _ -> tidy.run());
  }

  private void answer() {
    List<Runnable> answers = List.copyOf(waiting);
    waiting.clear();
    answers.forEach(Runnable::run);
  }
}
