package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.MessageLite;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.RestoreCatalog;
import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.GrantLists;
import dev.mayfly.scheduler.core.state.catalog.Spans;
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
  private final CopyChain chain;

  /** It serves the commits that are kept. */
  private Catalog rebuilt = new Catalog(SavedCatalog.getDefaultInstance());

  /** The entries after the whole chain. */
  private Entries newest = new Entries(List.of());

  private final List<CommitId> keyed = new ArrayList<>();
  private final Map<String, LostObjects.Lost> damagedEntries = new LinkedHashMap<>();
  private final Set<CommitId> damagedCommits = new LinkedHashSet<>();
  private @Nullable String firstLost;

  /** A copy from before the start that can't be read, and whose loss was never accepted. */
  private @Nullable String unread;

  CatalogRecovery(LeaderContext context, Vouching vouching, DiskWitness witness) {
    this.context = context;
    this.vouching = vouching;
    this.witness = witness;
    chain =
        new CopyChain(
            witness,
            context.state.jobs().stream()
                .filter(Job::changesCatalog)
                .flatMap(job -> Stream.of(job.id(), CatalogObjects.jobOf(job.commit())))
                .map(Layout::founderOf)
                .collect(Collectors.toSet()));
  }

  /** Reads the copies and checks their objects. It changes nothing. */
  void survey(Runnable then) {
    chain.find(
        () -> {
          LostObjects lost = new LostObjects(witness, chain);
          lost.find(() -> replay(lost, () -> checkEarlier(() -> checkHeads(then))));
        });
  }

  private void replay(LostObjects lost, Runnable then) {
    List<CommitId> commits = chain.commits();
    OptionalInt sound = lost.soundPrefix();
    if (sound.isEmpty()) {
      lost.oldest().forEach(object -> damagedEntries.put(object.entry(), object));
      damagedCommits.addAll(lost.damagedCommits());
    } else if (!lost.oldest().isEmpty()) {
      firstLost = lost.oldest().getFirst().key();
    }
    Set<CommitId> kept = Set.copyOf(commits.subList(0, sound.orElse(commits.size())));
    rebuilt = new Catalog(chain.start());
    newest = new Entries(chain.start().getEntriesList());
    Steps.<CommitId, CatalogCommit>inOrder(
        commits,
        CopyChain.READ_AT_ONCE,
        chain::read,
        (commit, next) -> {
          newest.apply(commit);
          if (kept.contains(commit.getSummary().getId())) {
            keep(commit);
          }
          next.run();
        },
        then);
  }

  private void keep(CatalogCommit commit) {
    CommitId id = commit.getSummary().getId();
    rebuilt.seal(commit);
    var _ = rebuilt.serve(id.getJob());
    rebuilt.releases().forgetDroppedBeyond(MOST_DROPPED);
    if (!keyedIn(commit).isEmpty()) {
      keyed.add(id);
    }
  }

  private static List<CommitSummary> keyedIn(CatalogCommit commit) {
    return CatalogObjects.summariesOf(commit).stream()
        .filter(summary -> !summary.getKey().isEmpty())
        .toList();
  }

  /** No commit from before the start is given up, so what they lack leaves a table damaged. */
  private void checkEarlier(Runnable then) {
    List<CatalogRecord> entries =
        chain.start().getEntriesList().stream()
            .flatMap(entry -> Stream.ofNullable(rebuilt.served().byId(entry.getId())))
            .filter(CatalogRecord::hasHead)
            .toList();
    chain.findEarlierGap(
        gap -> {
          unread = gap.orElse(null);
          Steps.inBatches(
              entries,
              CopyChain.READ_AT_ONCE,
              (batch, next) -> Steps.forAll(batch, this::checkEarlierOf, next),
              then);
        });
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
    new EarlierObjects(witness, entry, chain.start().getLast().getSequence(), note)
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
    long later = chain.copiesAbove(rebuilt.lastServed());
    if (later > 0) {
      costs.add(
          "%s is missing or damaged, so the catalog would lose its last %s commits, though the bucket has them"
              .formatted(
                  Optional.ofNullable(firstLost)
                      .or(chain::missingCopy)
                      .orElse("a copy of a commit"),
                  later));
    }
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
              NameSpec name = Objects.requireNonNull(rebuilt.served().byId(lost.entry())).getName();
              costs.add(
                  "%s is missing or damaged, so %s would stay damaged%s"
                      .formatted(
                          lost.key(),
                          new EntryName(name.getSchema(), name.getName()),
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

  /** The bucket is told first, so that no later try can keep a commit that the log has given up. */
  void close(Fence fence, Runnable then) {
    SavedCatalog after = afterLoss(fence);
    CatalogCommit closing =
        CatalogCommit.newBuilder()
            .setSummary(CommitSummary.newBuilder().setId(after.getLast()).setAtMs(context.wallMs()))
            .setPrevious(rebuilt.lastServed())
            .setAfterLoss(after)
            .build();
    LogRecord.Builder record =
        LogRecord.newBuilder()
            .setCatalog(CatalogStep.newBuilder().setRestore(fateOfJobs().setCatalog(after)));
    Runnable finish =
        () ->
            put(CatalogObjects.copyKey(after.getLast()), closing, () -> vouching.log(record, then));
    Steps.inBatches(
        keyed,
        CopyChain.READ_AT_ONCE,
        (batch, next) -> Steps.forAll(batch, this::markKeys, next),
        () -> chain.forEachEarlier(this::markKeysIn, finish));
  }

  private SavedCatalog afterLoss(Fence fence) {
    Catalog logged = context.state.catalog();
    // Two disks that were mended apart should not have eras of one number. And the closing copy
    // of an earlier try, whose fence was lower, may yet arrive, and must not be the newest.
    long era =
        Math.max(logged.lastSealed().getSequence(), chain.highest())
            + fence.sequence() * (GAP / Fence.GAP)
            + context.random.nextLong(GAP, 2 * GAP);
    boolean logKnowsMore = !isKept(logged.lastSealed());
    rebuilt.releases().forgetDroppedBeyond(MOST_DROPPED);
    SavedCatalog.Builder after = SavedCatalog.newBuilder();
    for (CatalogRecord kept : rebuilt.served().all()) {
      CatalogRecord found = GrantLists.narrowed(kept, newest.byId(kept.getId()));
      CatalogRecord.Builder entry =
          (logKnowsMore ? GrantLists.narrowed(found, logged.sealed().byId(found.getId())) : found)
              .toBuilder();
      LostObjects.Lost lost = damagedEntries.get(kept.getId());
      // A plan that was made from a lost version must never meet that number again.
      Spans.undo(entry, lost == null ? entry.getVersion() : lost.version() - 1, era);
      after.addEntries(entry);
    }
    return after
        .setLast(
            CommitId.newBuilder()
                .setSequence(era)
                .setJob(LOSS + Long.toHexString(context.uniqueNumber())))
        .addAllEarlierEras(rebuilt.eras())
        .addAllReleases(rebuilt.releases().cancelled())
        .setEra(era)
        .setRightsChanged(era)
        .build();
  }

  private RestoreCatalog.Builder fateOfJobs() {
    Set<CommitSummary> commits = new LinkedHashSet<>(chain.ofJobs());
    context.state.jobs().stream()
        .map(Job::commit)
        .filter(
            commit ->
                commit.hasId()
                    && commit.getId().getSequence() <= chain.start().getLast().getSequence())
        .filter(commit -> hasServed(context.state.catalog(), commit.getId().getSequence()))
        .forEach(commits::add);
    RestoreCatalog.Builder restore = RestoreCatalog.newBuilder();
    for (CommitSummary commit : commits) {
      if (isKept(commit.getId())) {
        restore.addKept(commit);
      } else {
        restore.addGivenUp(commit);
      }
    }
    return restore
        .addAllDamaged(damagedCommits)
        .setOthersUnknown(!hasServed(context.state.catalog(), chain.unreadUpTo()));
  }

  private boolean isKept(CommitId commit) {
    return hasServed(rebuilt, commit.getSequence()) && chain.leadsTo(commit);
  }

  private static boolean hasServed(Catalog catalog, long sequence) {
    return catalog.eras().stream().anyMatch(era -> Spans.holds(era, sequence));
  }

  private void markKeys(CommitId id, Runnable then) {
    chain.read(id, commit -> markKeysIn(commit, then));
  }

  private void markKeysIn(CatalogCommit commit, Runnable then) {
    Steps.forAll(
        keyedIn(commit),
        (summary, done) ->
            put(CatalogObjects.markKey(summary.getKey(), rebuilt.era()), summary, done),
        then);
  }

  private void put(String key, MessageLite content, Runnable then) {
    witness.run(new Effect.Put(key, CatalogObjects.encode(content)), _ -> then.run());
  }
}
