package dev.mayfly.simulation.check;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.simulation.job.Row;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.Listing;
import dev.mayfly.simulation.storage.Outputs;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Violation;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Exact output, all or nothing, and clean-up: watches the bucket and what readers find in it. */
public final class OutputChecks implements Bucket.Watcher {
  private final World world;
  private final Accounts accounts;
  private final Bucket bucket;

  /** For each path, the manifest of the job that last succeeded there. */
  private final Map<String, ManifestKey> succeeded = new HashMap<>();

  final TableChecks tables;

  OutputChecks(World world, Accounts accounts, Bucket bucket) {
    tables = new TableChecks(world, accounts, this, bucket);
    this.world = world;
    this.accounts = accounts;
    this.bucket = bucket;
  }

  /** A client's try holds a reservation, with a plan that read this version of its path, if any. */
  public void uploading(String job, String tryId, @Nullable Long versionRead) {
    accounts.job(job).wantedBy.add(tryId);
    Optional.ofNullable(versionRead).ifPresent(accounts.job(job).versionsRead::add);
  }

  /** A client's try is about to release its reservation. */
  public void gaveUp(String job, String tryId) {
    accounts.job(job).wantedBy.remove(tryId);
  }

  void sealed(JobAccount job) {
    Invariant.ALL_OR_NOTHING.require(
        job.state == JobState.RUNNING && job.isFinished(),
        () -> "job " + job.id + " was sealed unfinished");
    Invariant.ALL_OR_NOTHING.require(
        !mayNotReplace(job),
        () -> "job " + job.id + " was sealed over output that it may not replace");
    PublishedVersion there = Listing.published(bucket, job.plan.output());
    job.owner = there.getVersion() == 0 ? job.plan.analyst() : there.getOwner();
    if (there.getVersion() == 0 && job.plan.byAdministrator()) {
      // It goes to whoever owned the folder when the leader looked.
      job.owner = "";
    }
    world.reachIf(
        there.getVersion() > 0 && !job.owner.equals(job.plan.analyst()),
        Branch.REPLACED_BY_ADMINISTRATOR);
    job.state = JobState.PUBLISHING;
    job.sealed = job.segmentsOf(job.stages.size() - 1);
    requireExact(job, job.sealed);
  }

  /** Whether a job may fail at its seal. The leader looked earlier, so removed outputs count. */
  boolean isBarred(JobAccount job) {
    String path = job.plan.output();
    String top = path.split("/", -1)[0];
    return mayNotReplace(job)
        || (!top.equals(Outputs.SHARED)
            && bucket.list(top + "/").stream()
                .anyMatch(key -> ManifestKey.parse(path, key).isEmpty()));
  }

  /** Whether its path holds output that it has no right to replace, or that it did not read. */
  private boolean mayNotReplace(JobAccount job) {
    PublishedVersion there = Listing.published(bucket, job.plan.output());
    boolean mayReplace =
        job.plan.replace()
            && (job.plan.byAdministrator() || there.getOwner().equals(job.plan.analyst()));
    return (there.getVersion() > 0 && !mayReplace)
        || there.getVersion() > job.judgedVersion
        || job.versionsRead.stream().anyMatch(read -> read != there.getVersion());
  }

  /** A job has succeeded with these rows in the log. */
  void answered(JobAccount job, ByteString rows) {
    Invariant.ALL_OR_NOTHING.require(
        job.state == JobState.RUNNING && job.isFinished() && job.plan.isQuery(),
        () -> "job " + job.id + " was answered out of turn");
    List<Integer> values = Row.decode(rows).stream().map(Row::value).sorted().toList();
    Invariant.EXACT_OUTPUT.require(
        !job.plan.hasBadInput() && values.equals(job.plan.expected()),
        () -> "job " + job.id + " answered " + values + ", not " + job.plan.expected());
    world.reach(Branch.ANSWERED_FROM_THE_LOG);
  }

  void published(JobAccount job) {
    ManifestKey manifest = job.manifest;
    if (manifest == null) {
      throw new Violation(
          Invariant.ALL_OR_NOTHING, "job " + job.id + " succeeded with no manifest");
    }
    ManifestKey replaced = succeeded.put(manifest.path(), manifest);
    Invariant.ALL_OR_NOTHING.require(
        replaced == null || replaced.version() < manifest.version(),
        () -> manifest + " is not above " + replaced);
    world.reachIf(replaced != null, Branch.OUTPUT_REPLACED);
    world.reachIf(manifest.isTombstone(), Branch.OUTPUT_REMOVED);
    world.reachIf(replaced != null && replaced.isTombstone(), Branch.PUBLISHED_OVER_A_TOMBSTONE);
  }

  @Override
  public void putting(String key, ByteString bytes) {
    if (key.startsWith(MarkerKey.PREFIX)
        || key.startsWith(CatalogObjects.SUMMARIES)
        || key.startsWith(Layout.CAPS)) {
      return;
    }
    if (key.startsWith(KeyMarks.PREFIX)) {
      JobState state = accounts.job(key.substring(key.lastIndexOf('-') + 1)).state;
      Invariant.ALL_OR_NOTHING.require(
          state == JobState.SUCCEEDED, () -> key + " appeared while its job was " + state);
      return;
    }
    if (key.startsWith(CatalogObjects.COPIES)
        || key.startsWith(CatalogObjects.SPARES)
        || key.startsWith(CatalogObjects.MARKS)) {
      tables.putting(key.replace(CatalogObjects.SPARES, CatalogObjects.COPIES));
      return;
    }
    if (key.startsWith(ReceiptKey.PREFIX)) {
      JobState state = accounts.job(ReceiptKey.parse(key).orElseThrow().job()).state;
      Invariant.ALL_OR_NOTHING.require(
          state == JobState.PUBLISHING || state == JobState.SUCCEEDED,
          () -> key + " appeared while its job was " + state);
      return;
    }
    Optional<JobAccount> owner = accounts.ownerOf(key);
    if (owner.isPresent()) {
      if (accounts.logged.containsKey(key)) {
        Invariant.KEYS_ARE_WRITTEN_ONCE.require(
            bytes.equals(accounts.logged.get(key)), () -> key + " has other bytes in the log");
        world.reach(
            owner.get().isFinished() ? Branch.LOGGED_OUTPUT_STORED : Branch.LOGGED_INPUT_STORED);
      } else {
        world.reachIf(isOfEndedAttempt(owner.get(), key), Branch.ZOMBIE_WROTE);
      }
      return;
    }
    ManifestKey manifest =
        ManifestKey.parse(key.substring(0, key.lastIndexOf('/')), key).orElseThrow();
    JobAccount job = accounts.writerOf(manifest);
    Invariant.ALL_OR_NOTHING.require(
        job.state == JobState.PUBLISHING || job.state == JobState.SUCCEEDED,
        () -> key + " appeared while its job was " + job.state);
    Invariant.ALL_OR_NOTHING.require(
        job.manifest == null || job.manifest.equals(manifest),
        () -> key + " is a second manifest of its job");
    Invariant.ALL_OR_NOTHING.require(
        manifest.isTombstone() == job.plan.removes(), () -> key + " is of the wrong kind");
    boolean isNew = job.manifest == null;
    job.manifest = manifest;
    if (manifest.isTombstone()) {
      return;
    }
    if (isNew && !job.plan.isQuery()) {
      requireOwnTables(job);
    }
    Invariant.ALL_OR_NOTHING.require(
        job.owner.isEmpty() || Listing.decode(bytes).owner().equals(job.owner),
        () -> key + " takes its path from " + job.owner);
    List<String> files = Listing.decode(bytes).files();
    Invariant.FENCING.require(
        job.sealed.containsAll(files), () -> key + " names a file that was not committed");
    requireExact(job, files);
  }

  /** A new output hides no other, and joins only a folder in which its analyst has one. */
  private void requireOwnTables(JobAccount job) {
    String path = job.plan.output();
    if (Listing.published(bucket, path).getVersion() > 0) {
      return;
    }
    Invariant.TABLES_STAY_THEIR_OWNERS.require(
        ownersUnder(path + "/").isEmpty(), () -> path + " hides the outputs in it");
    for (int slash = path.indexOf('/'); slash > 0; slash = path.indexOf('/', slash + 1)) {
      String folder = path.substring(0, slash);
      Set<String> owners = ownersUnder(folder + "/");
      owners.remove("root");
      Invariant.TABLES_STAY_THEIR_OWNERS.require(
          owners.isEmpty()
              || owners.contains(job.plan.analyst())
              || job.plan.byAdministrator()
              || folder.equals(Outputs.SHARED),
          () -> job.plan.analyst() + " added " + path + " to a table of " + owners);
    }
  }

  private Set<String> ownersUnder(String folder) {
    return bucket.list(folder).stream()
        .map(key -> Listing.published(bucket, key.substring(0, key.lastIndexOf('/'))))
        .filter(output -> output.getVersion() > 0)
        .map(PublishedVersion::getOwner)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public void deleting(String key) {
    if (key.startsWith(MarkerKey.PREFIX)) {
      world.reach(Branch.MARKER_DELETED);
      tables.deletingMarker(key);
      return;
    }
    if (key.startsWith(CatalogObjects.SUMMARIES)) {
      world.reach(Branch.SUMMARY_DELETED);
      return;
    }
    if (key.startsWith(Layout.CAPS)) {
      Invariant.NOTHING_NEEDED_IS_DELETED.require(
          !bucket.list(Layout.CAPS).getLast().equals(key), () -> key + " held the newest caps");
      return;
    }
    JobAccount job = accounts.ownerOf(key).orElse(null);
    Invariant.NOTHING_NEEDED_IS_DELETED.require(
        job != null && (isDead(job, key) || tables.releases().mayDelete(key, tables.served())),
        () -> key + " was deleted");
    world.reachIf(job != null && job.state == JobState.RUNNING, Branch.SWEPT_WHILE_RUNNING);
  }

  private static boolean isDead(JobAccount job, String key) {
    return (job.state.ended() && !job.keepsWork)
        ? !job.sealed.contains(key)
        : isOfEndedAttempt(job, key) && job.tasks().noneMatch(task -> task.names(key));
  }

  private static boolean isOfEndedAttempt(JobAccount job, String key) {
    long token = Layout.attemptOf(key.substring(Layout.jobFolder(job.id).length())).orElse(0);
    return token != 0
        && job.tasks().noneMatch(task -> task.holder == token || task.backup == token);
  }

  /** A reader has just listed a path. */
  public void listed(String path, Optional<ManifestKey> newest) {
    ManifestKey promised = succeeded.get(path);
    Invariant.ALL_OR_NOTHING.require(
        promised == null || newest.map(ManifestKey::version).orElse(0L) >= promised.version(),
        () -> "a reader does not see " + promised);
  }

  /** A reader fetches the files of a manifest that it listed some time ago. */
  public void read(ManifestKey manifest) {
    requireExact(accounts.writerOf(manifest), Listing.read(bucket, manifest).files());
    world.reach(Branch.OUTPUT_READ);
  }

  void requireExact(JobAccount job, Collection<String> files) {
    List<Integer> values = new ArrayList<>();
    for (String file : files) {
      Optional<ByteString> bytes = bucket.get(file);
      Invariant.ALL_OR_NOTHING.require(bytes.isPresent(), () -> "the output lacks " + file);
      Row.decode(bytes.orElseThrow()).forEach(row -> values.add(row.value()));
    }
    Collections.sort(values);
    world.reachIf(
        job.resumes != null
            && job.resumes.tasks().anyMatch(task -> files.stream().anyMatch(task::names)),
        job.plan.output().isEmpty()
            ? Branch.INHERITED_FILE_COMMITTED
            : Branch.INHERITED_FILE_PUBLISHED);
    Invariant.EXACT_OUTPUT.require(
        !job.plan.hasBadInput() && values.equals(job.plan.expected()),
        () -> "job " + job.id + " gave " + values + ", not " + job.plan.expected());
  }

  /**
   * Checks the bucket once every job is swept.
   *
   * @param sweptUpToMs how long after a job's end a write can land and still be sure to be swept
   */
  public void requireOnlyOutput(long sweptUpToMs) {
    for (JobAccount job : accounts.all()) {
      if (job.manifest != null) {
        read(job.manifest);
      }
      for (String key : bucket.list(Layout.jobFolder(job.id))) {
        JobAccount owner = accounts.ownerOf(key).orElseThrow();
        Invariant.ONLY_OUTPUT_REMAINS.require(
            owner.sealed.contains(key) || bucket.writtenAtMs(key) >= owner.endedAtMs + sweptUpToMs,
            () -> key + " remains");
      }
    }
  }

  /**
   * The objects whose loss Mayfly must repair. Output is left alone once a job's last task has
   * finished: the check before the seal sees it at one moment.
   */
  public List<String> repairable() {
    List<String> keys = new ArrayList<>();
    for (JobAccount job : accounts.all()) {
      if (job.state == JobState.RUNNING && !job.isFinished()) {
        keys.addAll(bucket.list(Layout.jobFolder(job.id) + "lists/"));
        for (TaskAccount task : job.tasks().toList()) {
          keys.addAll(task.stateKeys());
          keys.addAll(task.segments);
          keys.addAll(task.bundled);
        }
      }
    }
    keys.removeIf(key -> bucket.get(key).isEmpty());
    return keys;
  }
}
