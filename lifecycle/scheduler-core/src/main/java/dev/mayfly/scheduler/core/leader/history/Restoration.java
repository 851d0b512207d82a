package dev.mayfly.scheduler.core.leader.history;

import static java.util.stream.Collectors.toSet;

import dev.mayfly.proto.KeepOutput;
import dev.mayfly.proto.RecallJob;
import dev.mayfly.proto.Receipt;
import dev.mayfly.proto.Vouch;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.Publisher;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.ReceiptShelf.Contents;
import dev.mayfly.scheduler.core.leader.history.ReceiptShelf.Lost;
import dev.mayfly.scheduler.core.state.bucket.Receipts;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Accepts a loss into a state that is true. It surveys each output path that the log, a lost
 * receipt or the bucket names, and tells the log what is there. Where a version was lost, it
 * publishes the newest whole one again above it, or a tombstone, so that a late copy of the lost
 * manifest hides nothing. Every step can be repeated.
 *
 * <p>What the survey finds is true of one disk only. So all work in storage is done beside a
 * witness, and no bucket is trusted from the first change to the log until the last to storage.
 */
final class Restoration {
  /** In a tombstone's key, where the id of the job that removed the output would be. */
  private static final String NO_JOB = "loss";

  private static final int AT_ONCE = 256;

  private final LeaderContext context;
  private final Vouching vouching;
  private final LostManifests adoption;
  private final DiskWitness witness;
  private final Fence fence;
  private final CatalogRecovery catalog;
  private final Runnable ended;
  private LossReport report = new LossReport(List.of());
  private final Map<String, PathAtLoss> sites = new LinkedHashMap<>();

  /** {@code ended} runs once the log and the bucket agree again, unless the disk has changed. */
  Restoration(
      LeaderContext context,
      Vouching vouching,
      LostManifests adoption,
      DiskWitness witness,
      Fence fence,
      CatalogRecovery catalog,
      Runnable ended) {
    this.fence = fence;
    this.catalog = catalog;
    this.context = context;
    this.vouching = vouching;
    this.adoption = adoption;
    this.witness = witness;
    this.ended = ended;
  }

  /** The report is complete when the acceptance has ended. */
  LossReport start(List<String> givenUpEarlier) {
    report = new LossReport(givenUpEarlier);
    new ReceiptShelf(context, adoption.chores(), vouching).findLost(witness, this::listOutputs);
    return report;
  }

  private void listOutputs(Contents shelved) {
    witness.run(new Effect.ListOutputs(), paths -> survey(shelved, ((Event.Listed) paths).keys()));
  }

  private PathAtLoss at(String path) {
    return sites.computeIfAbsent(path, PathAtLoss::new);
  }

  private List<PathAtLoss> unexpiredSites() {
    return sites.values().stream().filter(site -> !site.hasExpired()).toList();
  }

  private void survey(Contents shelved, List<String> stored) {
    // A job that this log has not seen to its last sweep may have published in the lost history.
    context.state.jobs().stream()
        .filter(job -> !job.changesCatalog() && !job.wasAnswered())
        .filter(job -> !job.swept() || job.seal().getVersion() > 0)
        .forEach(job -> at(job.output()).jobs.add(job));
    shelved.lost().forEach(each -> at(each.path()).receipts.add(each));
    Receipts.remembered(context.state).forEach(result -> at(result.path()).results.add(result));
    stored.forEach(this::at);
    forEach(
        List.copyOf(sites.values()),
        (site, done) ->
            witness.run(
                new Effect.SurveyOutput(site.path, site.jobIds(), site.isKnown()),
                found -> {
                  site.surveyed((Event.Surveyed) found);
                  if (!site.isKnown() && site.found.broken().isEmpty()) {
                    sites.remove(site.path);
                  }
                  done.run();
                }),
        () -> GivenUpJobs.read(witness, givenUp -> begin(shelved, givenUp)));
  }

  private void begin(Contents shelved, GivenUpJobs givenUp) {
    fence.isHighest(
        stands -> {
          if (stands) {
            vouching.log(Vouch.newBuilder().setAccepting(true), () -> settle(shelved, givenUp));
          } else {
            end();
          }
        });
  }

  /** The log must have its records before a newer version hides why they were made. */
  private void settle(Contents shelved, GivenUpJobs givenUp) {
    context.count(Metric.LOSSES, "accepted");
    for (PathAtLoss site : unexpiredSites()) {
      givenUp.add(site.sealed(true));
      givenUp.add(site.foreign(shelved));
      // An acceptance that was cut short may have left a late manifest as the newest.
      site.newestWhole().ifPresent(key -> givenUp.remove(key.job()));
    }
    Runnable restart = () -> vouching.acceptLoss(fence, () -> mend(givenUp));
    Runnable accept =
        () -> catalog.close(report, () -> CapCopies.restore(context, witness, report, restart));
    // A result that is gone may be the only link between two that stand.
    recall(
        shelved.lost().stream()
            .map(Lost::key)
            .filter(key -> !givenUp.has(key.job()) || shelved.sources().contains(key.job()))
            .toList(),
        () -> forEach(unexpiredSites(), (site, done) -> keep(site, givenUp, done), accept));
  }

  /** The newest of these become jobs of the history. */
  private void recall(List<ReceiptKey> keys, Runnable then) {
    Set<ReceiptKey> newest =
        keys.reversed().stream().limit(context.settings.maxHistory()).collect(toSet());
    ReceiptShelf.read(
        witness,
        keys,
        (key, receipt, done) ->
            vouching.log(
                Vouch.newBuilder().setRecall(recallOf(receipt).setForgotten(!newest.contains(key))),
                done),
        then);
  }

  /** A job holds its path until it has published, so one below a whole version has done so. */
  private RecallJob.Builder recallOf(Receipt receipt) {
    PathAtLoss site = at(receipt.getReservation().getOutput());
    RecallJob.Builder recall = RecallJob.newBuilder();
    Optional<ManifestKey> whole = site.wholeOf(receipt.getReservation().getJob());
    long version = whole.map(ManifestKey::version).orElse(receipt.getSeal().getVersion());
    recall.setReceipt(
        receipt.toBuilder().setSeal(receipt.getSeal().toBuilder().setVersion(version)));
    site.removalOf(version).ifPresent(recall::setRemovedBy);
    return recall.setPruned(whole.isEmpty() || recall.getRemovedBy() > 0);
  }

  private static <T> void forEach(List<T> subjects, BiConsumer<T, Runnable> step, Runnable then) {
    Steps.inBatches(subjects, AT_ONCE, (batch, done) -> Steps.forAll(batch, step, done), then);
  }

  private void keep(PathAtLoss site, GivenUpJobs givenUp, Runnable done) {
    KeepOutput.Builder keep =
        KeepOutput.newBuilder().setPath(site.path).setKept(site.kept()).setNewest(site.newest());
    site.newestWhole().ifPresent(key -> keep.setKeptJob(key.job()));
    site.jobIds().stream().filter(job -> site.wholeOf(job).isEmpty()).forEach(keep::addUnreadable);
    site.sealed(false).stream().filter(givenUp::has).forEach(keep::addGivenUp);
    for (Job job : site.jobs) {
      // The manifest of a job that was given up came late, and lies below the version that counts.
      if (job.state() != JobState.SUCCEEDED && !givenUp.has(job.id())) {
        site.wholeOf(job.id()).ifPresent(key -> adoption.adopt(job, key.version()));
      }
    }
    vouching.log(Vouch.newBuilder().setKeep(keep), done);
  }

  private void mend(GivenUpJobs givenUp) {
    givenUp.write(
        context.state.markers().floor(),
        context.uniqueNumber(),
        () -> forEach(unexpiredSites(), this::reissue, () -> vouching.intend(this::finish)));
  }

  private void reissue(PathAtLoss site, Runnable done) {
    List<String> broken = site.found.broken().stream().map(ManifestKey::toString).toList();
    Runnable tidy = broken.isEmpty() ? done : () -> change(new Effect.Delete(broken), done);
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
                        ManifestKey.tombstone(site.path, site.newest(), NO_JOB).toString(),
                        Publisher.TOMBSTONE));
    change(above, tidy);
  }

  private void change(Effect.StorageWork work, Runnable then) {
    witness.run(work, _ -> then.run());
  }

  /** A copy of the disk that has the new marker has all the changes too. */
  private void finish(MarkerKey marker) {
    witness.run(
        new Effect.Put(marker.toString(), vouching.contentOf(marker)),
        written ->
            witness.run(
                new Effect.ListMarkers(marker),
                listing ->
                    vouching.logConfirmation(
                        marker,
                        written instanceof Event.Done,
                        MarkerListing.markersIn(listing),
                        this::trust)));
  }

  private void trust() {
    vouching.log(Vouch.newBuilder().setAccepting(false), this::end);
  }

  private void end() {
    witness.dismiss();
    ended.run();
  }
}
