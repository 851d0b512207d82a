package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RestoreCatalog;
import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.GrantLists;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the catalog from the copies on one disk, as a step of accepting a loss. Each copy names
 * the one before it. Of the chain that reaches highest, it keeps the longest prefix after which no
 * entry lacks an object. A commit far above every other then follows that prefix, so that a copy
 * which arrives late is on no chain that counts.
 */
final class CatalogRecovery {
  /**
   * Commits of a lost history may still be on their way, and must be numbered below the new era.
   */
  private static final long GAP = 1_000_000;

  private static final int READ_AT_ONCE = 8;

  private final LeaderContext context;
  private final Vouching vouching;
  private final DiskWitness witness;

  /** The jobs about which the log wants to know. */
  private final Set<String> jobs = new HashSet<>();

  /** What the copies of those jobs say. */
  private final Map<CommitId, CommitSummary> summaries = new LinkedHashMap<>();

  /** The predecessor of each copy from which a chain leads back to the empty catalog. */
  private final Map<CommitId, CommitId> links = new HashMap<>();

  private @Nullable CommitId lastRead;
  private final WholePrefix prefix = new WholePrefix();
  private List<CommitId> copies = List.of();

  /** The copy that the latest break in a chain lacks. */
  private @Nullable CommitId missing;

  private CommitId tip = CommitId.getDefaultInstance();

  CatalogRecovery(LeaderContext context, Vouching vouching, DiskWitness witness) {
    this.context = context;
    this.vouching = vouching;
    this.witness = witness;

    context.state.jobs().stream()
        .filter(Job::changesCatalog)
        .forEach(job -> Collections.addAll(jobs, job.id(), job.commit().getId().getJob()));
  }

  /** Reads the copies and checks their objects. It changes nothing. */
  void survey(Runnable then) {
    witness.run(
        new Effect.ListKeys(CatalogObjects.COPIES),
        listed -> {
          copies =
              ((Event.Listed) listed)
                  .keys().stream()
                      .sorted()
                      .flatMap(key -> CatalogObjects.commitAt(key).stream())
                      .toList();

          inOrder(
              copies,
              this::read,
              this::link,
              () -> inOrder(chainTo(tip), this::check, (_, checked) -> prefix.add(checked), then));
        });
  }

  /** What an operator must know, if the disk has copies above the prefix. */
  Optional<String> cost() {
    long later =
        copies.stream().filter(copy -> copy.getSequence() > prefix.last().getSequence()).count();
    String object =
        prefix
            .firstLost()
            .or(() -> Optional.ofNullable(missing).map(CatalogObjects::copyKey))
            .orElse("a copy of a commit");
    return later == 0
        ? Optional.empty()
        : Optional.of(
            "nothing was changed: %s is missing or damaged, so the catalog would lose its last %s commits, though the bucket has them. Put that object back, or give them up for good with 'mayfly accept-loss --give-up-commits'"
                .formatted(object, later));
  }

  /** Asks for a few at a time, and passes on the answers in order. */
  private static <T> void inOrder(
      List<CommitId> commits,
      BiConsumer<CommitId, Consumer<T>> ask,
      BiConsumer<CommitId, T> take,
      Runnable then) {
    Steps.inBatches(
        commits,
        READ_AT_ONCE,
        (batch, next) -> {
          Map<CommitId, T> answers = new HashMap<>();
          Steps.forAll(
              batch,
              (commit, done) ->
                  ask.accept(
                      commit,
                      answer -> {
                        answers.put(commit, answer);
                        done.run();
                      }),
              () -> {
                batch.forEach(
                    commit -> take.accept(commit, Objects.requireNonNull(answers.get(commit))));
                next.run();
              });
        },
        then);
  }

  private void read(CommitId commit, Consumer<Optional<CatalogCommit>> then) {
    witness.run(
        new Effect.Get(CatalogObjects.copyKey(commit), CatalogObjects.MOST_BYTES),
        got -> then.accept(CatalogObjects.copy(commit, ((Event.Got) got).bytes())));
  }

  private void link(CommitId commit, Optional<CatalogCommit> copy) {
    if (jobs.contains(commit.getJob())) {
      summaries.put(
          commit,
          copy.map(CatalogCommit::getSummary)
              .orElseGet(() -> CommitSummary.newBuilder().setId(commit).build()));
    }
    copy.map(CatalogCommit::getPrevious)
        .filter(previous -> previous.getSequence() < commit.getSequence())
        .filter(
            previous ->
                previous.equals(CommitId.getDefaultInstance()) || links.containsKey(previous))
        .ifPresent(
            previous -> {
              links.put(commit, previous);
              tip = commit;
            });
    if (!links.containsKey(commit)) {
      CommitId needed = copy.map(CatalogCommit::getPrevious).orElse(commit);
      missing = needed.equals(lastRead) ? missing : needed;
    }
    lastRead = commit;
  }

  private List<CommitId> chainTo(CommitId last) {
    return List.copyOf(
        Stream.iterate(
                last, links::containsKey, commit -> Objects.requireNonNull(links.get(commit)))
            .toList()
            .reversed());
  }

  private void check(CommitId commit, Consumer<Optional<WholePrefix.Checked>> then) {
    read(
        commit,
        copy ->
            copy.ifPresentOrElse(
                found ->
                    witness.run(
                        new Effect.CheckOutput("", "", false, CatalogObjects.addedBy(found)),
                        result ->
                            then.accept(
                                Optional.of(
                                    new WholePrefix.Checked(
                                        found, Set.copyOf(((Event.Checked) result).lostKeys()))))),
                () -> then.accept(Optional.empty())));
  }

  /** The bucket is told first, so that no later try can keep a commit that the log has given up. */
  void close(Runnable then) {
    Catalog logged = context.state.catalog();
    long highest =
        Math.max(
            logged.lastSealed().getSequence(),
            copies.isEmpty() ? 0 : copies.getLast().getSequence());
    // Two disks that were mended apart should not have eras of one number.
    long era = highest + context.random.nextLong(GAP, 2 * GAP);
    CommitId id =
        CommitId.newBuilder()
            .setSequence(era)
            .setJob(WholePrefix.LOSS + Long.toHexString(context.uniqueNumber()))
            .build();
    Set<CommitId> kept = new HashSet<>(chainTo(prefix.last()));
    boolean logKnowsMore =
        logged.lastSealed().getSequence() > 0 && !kept.contains(logged.lastSealed());
    List<CatalogRecord> entries = new ArrayList<>();
    for (CatalogRecord found : prefix.entries()) {
      CatalogRecord.Builder entry =
          (logKnowsMore ? GrantLists.narrowed(found, logged.sealed().byId(found.getId())) : found)
              .toBuilder();
      // A plan that was made from a lost version must never meet that number again.
      Spans.undo(entry, entry.getVersion(), era);
      entries.add(entry.build());
    }
    CatalogCommit closing =
        CatalogCommit.newBuilder()
            .setSummary(CommitSummary.newBuilder().setId(id).setAtMs(context.wallMs()))
            .setPrevious(prefix.last())
            .addAllChanged(entries)
            .build();
    RestoreCatalog.Builder restore =
        RestoreCatalog.newBuilder()
            .setCatalog(
                SavedCatalog.newBuilder()
                    .addAllEntries(entries)
                    .setLast(id)
                    .addAllEarlierEras(prefix.eras())
                    .setEra(era)
                    .setRightsChanged(era));
    summaries.forEach(
        (commit, summary) -> {
          if (kept.contains(commit)) {
            restore.addKept(summary);
          } else {
            restore.addGivenUp(summary);
          }
        });
    Runnable log =
        () ->
            vouching.log(
                LogRecord.newBuilder().setCatalog(CatalogStep.newBuilder().setRestore(restore)),
                then);
    inOrder(
        prefix.keyed(),
        this::markKey,
        (_, _) -> {},
        () ->
            witness.run(
                new Effect.Put(CatalogObjects.copyKey(id), CatalogObjects.encode(closing)),
                _ -> log.run()));
  }

  /**
   * A copy that has gone since it was checked would leave a change without its key, so this try
   * ends.
   */
  private void markKey(CommitId commit, Consumer<Event.ChoreResult> then) {
    read(
        commit,
        copy ->
            copy.map(CatalogCommit::getSummary)
                .ifPresentOrElse(
                    summary ->
                        witness.run(
                            new Effect.Put(
                                CatalogObjects.markKey(summary.getKey(), prefix.eraOf(commit)),
                                CatalogObjects.encode(summary)),
                            then),
                    witness::giveUp));
  }
}
