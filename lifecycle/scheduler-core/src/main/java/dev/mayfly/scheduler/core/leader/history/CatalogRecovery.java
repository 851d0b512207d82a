package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.ExpireReservation;
import dev.mayfly.proto.ForgetJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MarkSwept;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.RestoreCatalog;
import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the catalog from the copies on one disk, as a step of accepting a loss. Of the chain
 * that reaches highest, it keeps the longest prefix after which no entry lacks an object. If
 * deletions leave no such prefix, it keeps the whole chain, and the damaged entries vouch for no
 * key. A commit far above every other then follows, so that a copy which arrives late is on no
 * chain that counts.
 */
final class CatalogRecovery {
  /**
   * Commits of a lost history may still be on their way, and must be numbered below the new era.
   */
  private static final long GAP = 1_000_000;

  /** How the name of a commit that accepts a loss begins, in the place of a job's id. */
  private static final String LOSS = "loss";

  /** One record must hold the result. The files of any further dropped entries stay for good. */
  private static final int MOST_DROPPED = 20_000;

  /** Of the commits before the start, only so many are named as damaged in that record. */
  private static final int MOST_DAMAGED = 20_000;

  private final LeaderContext context;
  private final Vouching vouching;
  private final DiskWitness witness;
  private final Fence fence;
  private final Catalog logged;
  private final FailedMoves moves;
  private final Set<CommitId> strays;
  private final Set<CommitId> lateFilings;
  private final CopyChain chain;
  private final RoundSurvey rounds;

  /** It serves the commits that are kept. */
  private Catalog rebuilt = new Catalog(SavedCatalog.getDefaultInstance());

  private SharedHistory shared;
  private SurvivingRights rights;
  private MarkSurvey marks;

  /** The founders of the folders about whose jobs the log wants to know. */
  private final Set<String> jobs;

  private final Set<CommitSummary> keptOfJobs = new LinkedHashSet<>();
  private final Set<CommitSummary> givenUpOfJobs = new LinkedHashSet<>();

  private final GivenUpCommits givenUp = new GivenUpCommits();
  private final SurvivingLedgers ledgers = new SurvivingLedgers();
  private final EntryCommits ofEntries = new EntryCommits();

  private final Map<String, LostObjects.Lost> damagedEntries = new LinkedHashMap<>();
  private final Set<CommitId> damagedCommits = new LinkedHashSet<>();
  private @Nullable String firstLost;

  /** A copy from before the start that can't be read, and whose loss was never accepted. */
  private @Nullable String unread;

  /** The number of the newest commit that is kept without a sound copy. */
  private long newestGap;

  /** A commit after the rebuilt catalog that a key's mark or a marker names. */
  private @Nullable CommitId marked;

  CatalogRecovery(LeaderContext context, Vouching vouching, DiskWitness witness, Fence fence) {
    this.context = context;
    this.vouching = vouching;
    this.witness = witness;
    this.fence = fence;
    logged = context.state.catalog();
    moves = new FailedMoves(logged);
    strays = fence.foundStrays();
    lateFilings = fence.foundLateFilings();
    chain = new CopyChain(witness, logged.lastServed(), moves);
    rounds = new RoundSurvey(context.state, witness, fence, chain::noteFormat);
    jobs =
        context.state.jobs().stream()
            .filter(Job::changesCatalog)
            .flatMap(job -> Stream.of(job.id(), CatalogObjects.jobOf(job.commit())))
            .map(Layout::founderOf)
            .collect(Collectors.toSet());
    beginComparing();
  }

  private void beginComparing() {
    shared = new SharedHistory(context.state, rebuilt);
    rights = new SurvivingRights(logged, rebuilt, shared, fence);
    marks = new MarkSurvey(witness, rebuilt);
  }

  /**
   * Reads the copies and checks their objects. Its only changes are to file rounds and put back
   * lost copies.
   */
  void survey(Runnable then) {
    List<Consumer<Runnable>> steps =
        List.of(
            next -> rounds.file(strays, next),
            new SpareCopies(witness::run)::putBackUnlisted,
            next -> chain.find(strays, next),
            this::replay,
            this::traceAncestry,
            this::readGivenUp,
            this::findLaterMarker,
            this::findLaterMark,
            this::checkEarlier,
            this::checkHeads);
    Steps.inTurn(steps, Consumer::accept, then);
  }

  private void replay(Runnable then) {
    LostObjects lost = new LostObjects(witness, chain, chain.commits());
    lost.find(() -> findSoundPrefix(lost, sound -> replay(lost, sound, then)));
  }

  /**
   * From level 6 a summary precedes each deletion, so a release that no summary includes has had no
   * effect on this disk. Its copy may have been meant for another, and the rebuild can stop short
   * of it. What it released is then needed, so the commits before it are checked again.
   */
  private void findSoundPrefix(LostObjects lost, Consumer<OptionalInt> then) {
    List<CommitId> commits = chain.commits();
    OptionalInt release = lost.strayRelease();
    if (release.isEmpty()
        || fence.foundLevel() == 0
        || commits.get(release.getAsInt()).getSequence() <= chain.summarized()) {
      then.accept(lost.soundPrefix());
    } else {
      var earlier = new LostObjects(witness, chain, commits.subList(0, release.getAsInt()));
      earlier.find(() -> then.accept(earlier.soundPrefix()));
    }
  }

  private void replay(LostObjects lost, OptionalInt sound, Runnable then) {
    List<CommitId> commits = chain.commits();
    if (sound.isEmpty()) {
      lost.oldest().forEach(object -> damagedEntries.put(object.entry(), object));
      damagedCommits.addAll(lost.damagedCommits());
    } else if (!lost.oldest().isEmpty()) {
      firstLost = lost.oldest().getFirst().key();
    }
    rebuilt = new Catalog(chain.start());
    Steps.<CommitId, CatalogCommit>inOrder(
        commits.subList(0, sound.orElse(commits.size())),
        CopyChain.READ_AT_ONCE,
        chain::read,
        (commit, next) -> {
          keep(commit);
          next.run();
        },
        then);
  }

  private void keep(CatalogCommit commit) {
    CommitId id = commit.getSummary().getId();
    rebuilt.dropped().follow(commit, rebuilt.sealed(), List.of());
    rebuilt.seal(commit);
    var _ = rebuilt.serve(id.getJob());
    rebuilt.releases().forgetDroppedBeyond(MOST_DROPPED);
  }

  private void traceAncestry(Runnable then) {
    beginComparing();
    new Ancestry(
            witness::run,
            rebuilt.eras(),
            rebuilt.lastServed(),
            (commits, next) -> {
              commits.forEach(this::trace);
              Steps.forAll(commits, marks::check, next);
            })
        .walk(then);
  }

  private void trace(Ancestry.Commit commit) {
    boolean kept = commit.standing() == Ancestry.Standing.ANCESTOR;
    if (kept) {
      shared.see(commit);
      commit.copy().ifPresent(ofEntries::note);
    }
    if (kept && commit.copy().isEmpty()) {
      newestGap = Math.max(newestGap, commit.id().getSequence());
      if (commit.id().getSequence() > rebuilt.era()) {
        unread = CatalogObjects.copyKey(commit.id());
      }
    } else {
      GivenUpCommits.summariesOf(commit.id(), commit.copy()).stream()
          .filter(summary -> jobs.contains(Layout.founderOf(CatalogObjects.jobOf(summary))))
          .forEach((kept ? keptOfJobs : givenUpOfJobs)::add);
    }
  }

  private void readGivenUp(Runnable then) {
    Steps.inTurn(
        Stream.concat(moves.givenUp().stream(), chain.copiesAbove(rebuilt.lastServed()).stream())
            .toList(),
        (id, next) ->
            chain.readIfThere(
                id,
                copy -> {
                  givenUp.add(id);
                  copy.ifPresent(this::giveUp);
                  next.run();
                }),
        then);
  }

  private void giveUp(CatalogCommit copy) {
    CatalogObjects.summariesOf(copy).forEach(givenUp::add);
    if (isLater(copy.getPrevious())) {
      givenUp.add(copy.getPrevious());
    }
    rights.giveUp(copy);
    ledgers.giveUp(copy);
  }

  private boolean isLater(CommitId commit) {
    return commit.getSequence() > rebuilt.lastServed().getSequence();
  }

  private void findLaterMarker(Runnable then) {
    for (CommitId commit : rounds.lastStored()) {
      if (isLater(commit)) {
        marked = commit;
        givenUp.add(commit);
      }
    }
    then.run();
  }

  private void findLaterMark(Runnable then) {
    marks.findLater(
        commit -> {
          if (!strays.contains(commit.getId()) && !lateFilings.contains(commit.getId())) {
            marked = commit.getId();
            givenUp.add(commit);
          }
        },
        then);
  }

  /** No commit from before the start is given up, so what they lack leaves a table damaged. */
  private void checkEarlier(Runnable then) {
    Map<Boolean, List<CatalogRecord>> byFewCommits =
        chain.start().getEntriesList().stream()
            .flatMap(entry -> Stream.ofNullable(rebuilt.served().byId(entry.getId())))
            .filter(CatalogRecord::hasHead)
            .collect(Collectors.partitioningBy(entry -> ofEntries.manyOf(entry).isEmpty()));
    Steps.inBatches(
        Objects.requireNonNull(byFewCommits.get(true)),
        CopyChain.READ_AT_ONCE,
        (batch, next) -> Steps.forAll(batch, this::checkEarlierOf, next),
        () ->
            Steps.inTurn(
                Objects.requireNonNull(byFewCommits.get(false)), this::checkEarlierOf, then));
  }

  private void checkEarlierOf(CatalogRecord entry, Runnable then) {
    Consumer<EarlierObjects.Missing> note =
        missing -> {
          damagedEntries.put(
              entry.getId(),
              new LostObjects.Lost(missing.key(), entry.getId(), 0, missing.version()));
          if (damagedCommits.size() < MOST_DAMAGED) {
            damagedCommits.add(missing.addedBy());
          }
        };
    new EarlierObjects(
            witness, entry, ofEntries.manyOf(entry), chain.start().getLast().getSequence(), note)
        .check(
            gap -> {
              gap.filter(commit -> commit.getSequence() > chain.start().getEra())
                  .ifPresent(commit -> unread = CatalogObjects.copyKey(commit));
              then.run();
            });
  }

  /** Heads are deleted first, so this shows the work of a release whose copy is lost. */
  private void checkHeads(Runnable then) {
    List<CatalogRecord> entries =
        rebuilt.served().all().stream().filter(CatalogRecord::hasHead).toList();
    witness.findAbsent(
        entries.stream().map(CatalogRecord::getHead).toList(),
        absent -> {
          for (CatalogRecord entry : entries) {
            String head = entry.getHead().getKey();
            if (absent.contains(head)) {
              damagedEntries.put(entry.getId(), new LostObjects.Lost(head, entry.getId(), 0, 1));
              damagedCommits.add(entry.getHeadFrom());
            }
          }
          then.run();
        });
  }

  /** Why the loss is not to be accepted, if it is not. */
  Optional<String> objection(boolean givesUpCommits) {
    return chain
        .tooNew()
        .map(
            key ->
                key
                    + " was written by a later release of Mayfly. Upgrade, and then accept the"
                    + " loss")
        .or(() -> givesUpCommits ? Optional.empty() : cost())
        .map(reason -> "nothing was changed: " + reason);
  }

  private Optional<String> cost() {
    List<String> costs = new ArrayList<>();
    long later =
        chain.copiesAbove(rebuilt.lastServed()).stream()
            .filter(copy -> !lateFilings.contains(copy))
            .count();
    if (later > 0) {
      costs.add(
          "%s is missing or damaged, so the catalog would lose its last %s commits, though the bucket has them"
              .formatted(
                  Optional.ofNullable(firstLost)
                      .or(chain::missingCopy)
                      .orElse("a copy of a commit"),
                  later));
    } else {
      laterCommit()
          .ifPresent(
              commit ->
                  costs.add(
                      CatalogObjects.copyKey(commit)
                          + " is missing, so the catalog would lose every commit after number "
                          + rebuilt.lastServed().getSequence()));
      chain.rival().map(this::costOf).ifPresent(costs::add);
    }
    moves.cost().ifPresent(costs::add);
    rounds
        .unread()
        .ifPresent(round -> costs.add(round + " is damaged, so the commits in it would be lost"));
    if (unread != null) {
      costs.add(
          unread
              + " is missing or damaged, so its key and its table's earlier files can't be"
              + " checked");
    }
    damagedEntries.values().stream()
        .findFirst()
        .ifPresent(
            lost -> {
              costs.add(
                  "%s is missing or damaged, so %s would stay damaged%s"
                      .formatted(
                          lost.key(),
                          LossReport.spell(
                              Objects.requireNonNull(rebuilt.served().byId(lost.entry()))),
                          damagedEntries.size() == 1
                              ? ""
                              : ", like " + (damagedEntries.size() - 1) + " more"));
            });
    return costs.isEmpty()
        ? Optional.empty()
        : Optional.of(
            String.join("; ", costs)
                + ". Put that object back, or accept this for good with 'mayfly accept-loss"
                + " --give-up-commits'");
  }

  private String costOf(CommitId rival) {
    Stream<String> holders =
        Stream.of(rebuilt.lastServed(), rival)
            .flatMap(
                commit ->
                    rounds.holding(commit).stream()
                        .map(
                            round ->
                                " (%s is also in %s and its spare, which must then go too)"
                                    .formatted(CatalogObjects.copyKey(commit), round)));
    return "%s and %s are of two histories, and the second would be lost, unless you delete the one that is not to count, and its spare%s"
        .formatted(
            CatalogObjects.copyKey(rebuilt.lastServed()),
            CatalogObjects.copyKey(rival),
            holders.collect(Collectors.joining()));
  }

  /**
   * A commit that has no copy, though this disk should have one. A disk that is just older than the
   * log lacks its last marker, and to accept that is to give up the commits since.
   */
  private Optional<CommitId> laterCommit() {
    long last = rebuilt.lastServed().getSequence();
    if (shared.last() == last
        && servedSinceShared() > 0
        && fence.foundDiskCurrent(logged.era() == rebuilt.era())) {
      return Optional.of(logged.lastServed());
    }
    if (marked == null && chain.summarized() > last) {
      return Optional.of(
          CommitId.newBuilder().setSequence(chain.summarized()).setJob(Ancestry.ANY_JOB).build());
    }
    return Optional.ofNullable(marked);
  }

  /** The bucket is told first, so that no later try can keep a commit that the log has given up. */
  void close(LossReport report, Runnable then) {
    SavedCatalog after = afterLoss(report);
    shared.ofJobs().forEach(keptOfJobs::add);
    givenUp.tell(report, context.state, rebuilt.served(), keptOfJobs, servedSinceShared());
    if (shared.last() < rebuilt.lastServed().getSequence()) {
      restartHistory();
    }
    CatalogCommit closing =
        CatalogCommit.newBuilder()
            .setSummary(
                CommitSummary.newBuilder()
                    .setId(after.getLast())
                    .setAtMs(context.wallMs())
                    .setAnalyst(FailedMoves.FENCED))
            .setPrevious(rebuilt.lastServed())
            .setAfterLoss(after)
            .build();
    Runnable store =
        () ->
            Steps.inTurn(
                SpareCopies.keysOf(after.getLast()),
                (key, next) ->
                    witness.run(
                        new Effect.Put(key, CatalogObjects.encode(closing)), _ -> next.run()),
                () ->
                    vouching.raiseLevel(
                        fence.foundLevel(), () -> vouching.log(recordOf(after), then)));
    marks.mend(() -> StoredReports.write(witness, after.getEra(), report, store));
  }

  private LogRecord.Builder recordOf(SavedCatalog after) {
    RestoreCatalog.Builder restore =
        RestoreCatalog.newBuilder()
            .setCatalog(after)
            .addAllKept(keptOfJobs)
            .addAllGivenUp(givenUpOfJobs)
            .addAllDamaged(damagedCommits)
            .setOthersUnknown(newestGap > shared.last());
    return LogRecord.newBuilder().setCatalog(CatalogStep.newBuilder().setRestore(restore));
  }

  /**
   * A copy does not name its submit key, so a late repeat of that submit would run again. The log
   * refuses every submit that was first tried before a job that it has forgotten. So it is given
   * one to forget, by records that every level has.
   */
  private void restartHistory() {
    String job = Layout.CATALOG_JOB + LOSS + Long.toHexString(context.uniqueNumber());
    ReserveJob.Builder reservation =
        ReserveJob.newBuilder()
            .setJob(job)
            .setKey(job)
            .setAnalyst("accept-loss")
            .setPlanFormat(context.state.level())
            .setFirstTriedAtMs(context.wallMs() - 1)
            .setMaxJobs(Integer.MAX_VALUE)
            .setMaxJobsPerAnalyst(Integer.MAX_VALUE);
    context.propose(LogRecord.newBuilder().setReserve(reservation));
    context.propose(LogRecord.newBuilder().setExpire(ExpireReservation.newBuilder().setJob(job)));
    context.propose(LogRecord.newBuilder().setSwept(MarkSwept.newBuilder().setJob(job)));
    context.propose(LogRecord.newBuilder().setForget(ForgetJob.newBuilder().setJob(job)));
  }

  /** How many commits only the log has, apart from those that accepted losses. */
  private long servedSinceShared() {
    return logged.eras().stream()
        .mapToLong(era -> Math.max(0, era.getLast() - Math.max(era.getFirst(), shared.last())))
        .sum();
  }

  private SavedCatalog afterLoss(LossReport report) {
    // Two disks that were mended apart should not have eras of one number. And the closing copy
    // of an earlier try, whose fence was lower, may yet arrive, and must not be the newest.
    long era =
        Math.max(logged.lastSealed().getSequence(), chain.highest())
            + fence.sequence() * (GAP / Fence.GAP)
            + context.random.nextLong(GAP, 2 * GAP);
    rebuilt.releases().forgetDroppedBeyond(MOST_DROPPED);
    SavedCatalog.Builder after = SavedCatalog.newBuilder();
    for (CatalogRecord kept : rebuilt.served().all()) {
      CatalogRecord surviving = rights.of(kept);
      report.rights(kept, surviving);
      CatalogRecord.Builder entry = surviving.toBuilder();
      LostObjects.Lost lost = damagedEntries.get(kept.getId());
      if (lost != null) {
        report.other(
            "the object %s, so that %s is damaged".formatted(lost.key(), LossReport.spell(kept)));
      }
      // A plan that was made from a lost version must never meet that number again.
      Spans.undo(entry, lost == null ? entry.getVersion() : lost.version() - 1, era);
      after.addEntries(entry);
    }
    return after
        .addAllDroppedRights(rights.ofDropped())
        .addAllLedgers(ledgers.of(rebuilt, logged, shared.last(), report))
        .setLast(
            CommitId.newBuilder()
                .setSequence(era)
                .setJob(LOSS + Long.toHexString(context.uniqueNumber())))
        .addAllEarlierEras(rebuilt.eras())
        .addAllReleases(rebuilt.releases().cancelled())
        .setEra(era)
        .setGrantorsKnown(rebuilt.grantorsKnown() || logged.grantorsKnown())
        .setRightsChanged(rights.changedBy(era))
        .build();
  }
}
