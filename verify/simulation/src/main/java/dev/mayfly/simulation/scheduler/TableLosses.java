package dev.mayfly.simulation.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.simulation.check.TableModel;
import dev.mayfly.simulation.client.Statement;
import dev.mayfly.simulation.job.TableHead;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.StoredCommits;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * After a run with tables, the log or the bucket goes back, is emptied or is copied in part. The
 * catalog must then be what a single machine had after some commit, with that machine's keys. It
 * must stay so when the lost copies arrive late and the log is lost again.
 */
public final class TableLosses implements Bucket.Watcher {
  private final Surroundings around;
  private final World world;
  private final List<TableModel> history;
  private final Bucket bucket;

  /** What the disk's copies named at first. */
  private final Set<String> named = new HashSet<>();

  /** The tables that the operator was told would stay damaged. */
  private final Set<String> damaged = new HashSet<>();

  /** Whether the log goes on without a loss. It may then seal commits that the run never had. */
  private boolean goesOn;

  private LoneLeader leader;

  private TableLosses(Surroundings around, Bucket bucket) {
    this.around = around;
    this.bucket = bucket;
    world = around.world();
    history = around.oracle().tables().history();
    leader = new LoneLeader(around, Cluster.ID, bucket);
    copiesIn(bucket)
        .forEach(
            copy -> CatalogObjects.addedBy(copy).forEach(object -> named.add(object.getKey())));
    bucket.watch(this);
  }

  /** Draws a log and a disk. */
  public static void run(Surroundings around, Rewind.Backup old, Rewind.Backup now) {
    World world = around.world();
    Bucket partial = Rewind.copyInPart(world, now.bucket(), 0.95);
    for (String copy : now.bucket().list(CatalogObjects.COPIES)) {
      if (partial.get(copy).isEmpty() && world.chance(0.8)) {
        partial.delete(CatalogObjects.spareOf(copy));
      }
    }
    keepWhatIsSummarized(now.bucket(), partial);
    Bucket disk =
        world.pick(
            List.of(
                now.bucket().copy(),
                now.bucket().copy(),
                old.bucket(),
                partial,
                new Bucket(world)));
    TableLosses losses = new TableLosses(around, disk);
    byte[] empty = losses.leader.core.snapshot();
    losses
        .play(world.pick(List.of(old.state(), now.state(), empty)), !disk.equals(partial))
        .ifPresent(
            model -> {
              for (String key : now.bucket().list(Layout.ROOT)) {
                if (!key.startsWith(MarkerKey.PREFIX)) {
                  disk.put(key, now.bucket().get(key).orElseThrow());
                }
              }
              losses.restart(empty);
              losses.accept();
              losses.require(model);
            });
    losses.leader.stop();
  }

  /** The checks read a table's history from its copies, so those before a summary are all there. */
  private static void keepWhatIsSummarized(Bucket whole, Bucket partial) {
    long summarized =
        CatalogObjects.summariesAmong(partial.list(CatalogObjects.SUMMARIES)).keySet().stream()
            .reduce(0L, Math::max);
    copiesIn(whole)
        .filter(copy -> copy.getSummary().getId().getSequence() <= summarized)
        .map(copy -> CatalogObjects.copyKey(copy.getSummary().getId()))
        .forEach(key -> whole.get(key).ifPresent(bytes -> partial.put(key, bytes)));
  }

  private static Stream<CatalogCommit> copiesIn(Bucket bucket) {
    return new StoredCommits(bucket).all();
  }

  /** Returns the catalog after the loss, if there was one. */
  private Optional<TableModel> play(byte[] log, boolean whole) {
    long copies = copiesIn(bucket).count();
    long highest =
        copiesIn(bucket).mapToLong(copy -> copy.getSummary().getId().getSequence()).max().orElse(0);
    boolean summarized = !bucket.list(CatalogObjects.SUMMARIES).isEmpty();
    restart(log);
    Catalog logged = new Catalog(leader.core.state().catalog().save());
    long shown = Math.max(highest, lastShownWithoutCopies(logged));
    List<String> unended =
        leader.core.state().activeJobs().stream().filter(Job::changesCatalog).map(Job::id).toList();
    if (leader.isVouchedFor(Kind.LOOK)) {
      goesOn = true;
      Invariant.LOSS_IS_NOTICED.require(
          !whole
              || (logged.lastServed().getSequence() <= copies
                  && copies <= logged.lastSealed().getSequence()),
          () ->
              "a log with %s commits goes on beside %s copies"
                  .formatted(logged.lastServed().getSequence(), copies));
      letDelete();
      return Optional.empty();
    }
    if (world.chance(0.5)) {
      leader.ask(Kind.ACCEPT_LOSS);
      world.runUntil(world.nowMs() + world.between(0, 1500));
      restart(leader.core.snapshot());
    }
    boolean asked =
        !whole
            && !leader.isVouchedFor(Kind.ACCEPT_LOSS)
            && leader.isVouchedFor(Kind.GIVE_UP_COMMITS);
    accept();
    Catalog catalog = leader.core.state().catalog();
    int kept = (int) catalog.eras().getFirst().getLast();
    if (asked
        && history.get(kept).hasNamesOf(catalog.served())
        && (summarized || named.stream().anyMatch(key -> isReleased(key, history.size())))) {
      damaged.addAll(history.get(kept).damagedAmong(catalog.served(), bucket));
      // A file that only an older snapshot names counts too.
      copiesIn(bucket)
          .limit(kept)
          .flatMap(copy -> copy.getAddedList().stream())
          .filter(added -> catalog.served().byId(added.getId()) != null)
          .filter(
              added ->
                  added.getObjectsList().stream()
                      .map(ObjectRef::getKey)
                      .anyMatch(
                          key ->
                              !key.endsWith("head")
                                  && bucket.get(key).isEmpty()
                                  && !(isReleased(key, kept) && hasAllLists())))
          .forEach(added -> damaged.add(added.getId()));
    }
    world.reachIf(!damaged.isEmpty(), Branch.TABLE_LEFT_DAMAGED);
    world.reachIf(
        leader.core.state().jobs().stream()
                .anyMatch(job -> unended.contains(job.id()) && job.state() == JobState.SUCCEEDED)
            && bucket.list(CatalogObjects.SUMMARIES).size() > 1,
        Branch.SUCCESS_LEARNT_BESIDE_SUMMARIES);
    world.reachIf(
        named.stream().anyMatch(key -> isReleased(key, kept) && bucket.get(key).isPresent()),
        Branch.DELETION_CANCELLED);
    Invariant.DURABLE_JOBS.require(
        asked == (kept < shown || !damaged.isEmpty()),
        () -> "of %s copies, %s were kept".formatted(copies, kept));
    world.reachIf(kept > logged.lastSealed().getSequence(), Branch.CATALOG_REBUILT);
    world.reachIf(kept < logged.lastServed().getSequence(), Branch.COMMITS_GIVEN_UP);
    catalog.served().all().forEach(entry -> requireGrants(entry, logged, kept, whole));
    require(history.get(kept));
    return Optional.of(history.get(kept));
  }

  /** The run's history gives one right answer. On a partial disk, given-up copies may take more. */
  private void requireGrants(CatalogRecord entry, Catalog logged, int kept, boolean whole) {
    int last = (int) Math.min(logged.lastSealed().getSequence(), history.size() - 1);
    var fate = new TableFate(history);
    boolean granted = fate.keepsGrant(entry.getId(), kept, kept);
    boolean stays = granted && fate.keepsGrant(entry.getId(), kept, Math.max(kept, last));
    Invariant.RIGHTS_HOLD.require(
        entry.getGrantsCount() > 0 ? stays : !stays || !whole,
        () -> "after a loss, the grants are wrong: " + entry.getId());
    world.reachIf(granted && !stays, Branch.REVOKE_OUTLIVED_ITS_COPY);
  }

  /**
   * The last commit that a mark or an unknown marker names, or that a log has served which is no
   * newer than the disk.
   */
  private long lastShownWithoutCopies(Catalog logged) {
    MarkerKey confirmed = leader.core.state().markers().confirmed();
    boolean isCurrent =
        confirmed != null
            && bucket.list(MarkerKey.PREFIX).stream()
                .map(key -> MarkerKey.parseEither(key).orElseThrow())
                .anyMatch(
                    key -> key.equals(confirmed) || leader.core.state().markers().isUnknown(key));
    long marked =
        bucket.list(MarkerKey.PREFIX).stream()
            .filter(
                key ->
                    leader
                        .core
                        .state()
                        .markers()
                        .isUnknown(MarkerKey.parseEither(key).orElseThrow()))
            .flatMap(
                key ->
                    CatalogObjects.decode(bucket.get(key).orElseThrow(), CommitId.parser())
                        .stream())
            .mapToLong(CommitId::getSequence)
            .reduce(isCurrent ? logged.lastServed().getSequence() : 0, Math::max);
    return bucket.list(CatalogObjects.MARKS).stream()
        .flatMap(key -> bucket.get(key).flatMap(CatalogObjects::anyMark).stream())
        .mapToLong(mark -> mark.getId().getSequence())
        .reduce(marked, Math::max);
  }

  private void restart(byte[] log) {
    leader.stop();
    leader = new LoneLeader(around, Cluster.ID, bucket);
    leader.core.restore(log);
    leader.lead();
  }

  /** Deletions wait a few seconds by the clock that skips do not move. */
  private void letDelete() {
    leader.letSweep();
    leader.letSweep();
  }

  private void accept() {
    Invariant.LOSS_IS_NOTICED.require(
        leader.isVouchedFor(damaged.isEmpty() ? Kind.ACCEPT_LOSS : Kind.GIVE_UP_COMMITS),
        () -> "the loss cannot be accepted");
  }

  private void require(TableModel model) {
    List<String> committed =
        history.subList(1, history.indexOf(model) + 1).stream()
            .flatMap(each -> each.jobs().stream())
            .toList();
    List<String> hurt =
        copiesIn(bucket)
            .filter(
                copy ->
                    copy.getAddedList().stream().anyMatch(added -> damaged.contains(added.getId())))
            .flatMap(copy -> CatalogObjects.summariesOf(copy).stream())
            .map(CatalogObjects::jobOf)
            .toList();
    for (Job job : leader.core.state().jobs().stream().filter(Job::changesCatalog).toList()) {
      Invariant.ALL_OR_NOTHING.require(
          (job.state() == JobState.SUCCEEDED)
                  == (committed.contains(job.id())
                      || committed.contains(CatalogObjects.jobOf(job.commit())))
              || (job.state() == JobState.FAILED
                  && (hurt.contains(job.id())
                      || hurt.contains(CatalogObjects.jobOf(job.commit())))),
          () ->
              "after a loss, job "
                  + job.id()
                  + " is "
                  + job.state()
                  + ": "
                  + Optional.ofNullable(job.failure()).map(JobFailure::getMessage));
    }
    letDelete();
    Entries entries = leader.core.state().catalog().served();
    Invariant.ALL_OR_NOTHING.require(
        model.hasNamesOf(entries) && damaged.containsAll(model.damagedAmong(entries, bucket)),
        () -> "after a loss, the tables are not " + model.tables());
    for (String name : Statement.KEYS) {
      var key = new CommitKey(name, "usual");
      Effect reply =
          leader.answerTo(
              request -> new Event.AskKey(request, new Event.Caller("root", true), key));
      Optional<String> repeated =
          reply instanceof Effect.KeyAnswer answer
              ? Optional.ofNullable(answer.status().repeat()).map(CommitStatus::job)
              : Optional.empty();
      Invariant.A_KEY_COMMITS_ONCE.require(
          (repeated.equals(model.repeatedBy(key))
                  || (repeated.isEmpty() && wroteToDamaged(model, name)))
              && (repeated.isPresent() || reply instanceof Effect.Refuse)
                  == model.spent().containsKey(name),
          () -> "after a loss, the key " + name + " is answered with " + reply);
    }
  }

  private boolean isNeeded(String key) {
    return leader.core.state().catalog().served().all().stream()
        .map(entry -> entry.getHead().getKey())
        .anyMatch(
            head ->
                head.equals(key)
                    || TableHead.decode(bucket.get(head).orElse(ByteString.EMPTY))
                        .files()
                        .contains(key));
  }

  private boolean hasAllLists() {
    return named.stream()
        .filter(key -> key.endsWith(".released"))
        .allMatch(key -> bucket.get(key).isPresent());
  }

  private boolean wroteToDamaged(TableModel model, String key) {
    TableModel.Spent spent = model.spent().get(key);
    return spent != null && spent.written().stream().anyMatch(damaged::contains);
  }

  private boolean isReleased(String key, int commits) {
    return around.oracle().tables().releases().isReleased(key, commits);
  }

  @Override
  public void putting(String key, ByteString bytes) {}

  @Override
  public void deleting(String key) {
    Invariant.NOTHING_NEEDED_IS_DELETED.require(
        !named.contains(key) || (goesOn && !isNeeded(key)),
        () -> key + " was deleted, though a copy names it");
  }
}
