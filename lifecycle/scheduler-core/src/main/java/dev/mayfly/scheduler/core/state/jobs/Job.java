package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.Answer;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.JobFindings;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.catalog.Proposal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One job, from its reservation until it is forgotten. An ended job keeps only a summary, and
 * perhaps its {@link KeptWork}.
 */
public final class Job {

  public static final long[] NO_SOURCES = {};

  public static final JobFailure RESULT_LOST =
      JobFailure.newBuilder()
          .setMessage("storage lost what this job had published; submit it again")
          .build();

  public ReserveJob reservation;
  public final long reservedAtMs;
  public final List<Stage> stages = new ArrayList<>();
  public final long[] tallies = new long[Tally.values().length];

  public JobState state = JobState.RESERVED;
  public long submittedAtMs;
  public long endedAtMs;
  public JobSpec spec = JobSpec.getDefaultInstance();
  public long planBytes;
  public int epoch;
  public Seal seal = Seal.getDefaultInstance();
  public @Nullable JobFailure failure;
  public List<ObjectRef> files = List.of();
  public boolean swept;
  public boolean pruned;
  public JobFindings findings = new JobFindings();
  public long badRecords;
  public String notice = "";
  public String cancelledBy = "";
  public CommitSummary commit = CommitSummary.getDefaultInstance();
  public Rejection rejection = Rejection.NOT_REJECTED;
  public boolean holdsKey;

  /** Its result, if the log holds that, until it expires. */
  public @Nullable Answer answer;

  /** Where its analyst is charged, once it is in a state. */
  public @Nullable Spending spending;

  /** After a failure, its own work. While it runs, inherited work that a later plan may want. */
  public @Nullable KeptWork kept;

  public String heir = "";
  public long workDroppedAtMs;
  public int scratchBuckets;

  /** The numbers of the results that its plan reads, until it ends. */
  public long[] sources = NO_SOURCES;

  /** The tries that share the reservation, oldest first, and whether each has released it. */
  public final SequencedMap<String, Boolean> tries = new LinkedHashMap<>(0);

  public Job(ReserveJob reservation, long reservedAtMs) {
    this.reservation = reservation;
    this.reservedAtMs = reservedAtMs;
  }

  /**
   * A job that succeeded, and is not in the history. Nothing shows which of its objects are dead,
   * so it counts as swept.
   */
  public static Job recalled(ReserveJob reservation, String name, Seal seal, long sealedAtMs) {
    Job job = new Job(reservation, sealedAtMs);
    job.state = JobState.SUCCEEDED;
    job.spec = JobSpec.newBuilder().setName(name).build();
    job.seal = seal;
    job.submittedAtMs = sealedAtMs;
    job.endedAtMs = sealedAtMs;
    job.swept = true;
    return job;
  }

  public String id() {
    return reservation.getJob();
  }

  public String analyst() {
    return reservation.getAnalyst();
  }

  public String submitKey() {
    return reservation.getKey();
  }

  public String output() {
    return reservation.getOutput();
  }

  /** The newest version that the leader saw at its path before it was reserved. */
  public long versionSeen() {
    return reservation.getSeen().getVersion();
  }

  public String requestHash() {
    return reservation.getRequestHash();
  }

  /** Changes whenever its key starts another job, or another plan takes this one over. */
  public String keyStamp() {
    return id() + ":" + reservation.getInputHash();
  }

  /** Whether a request under its key joins it, and can start no other job. */
  public boolean holdsKeyAgainst(ReserveJob request) {
    if (request.getRetry()) {
      return !state.ended();
    }
    // An abandoned job can never start, so a new try may have its key. A late old one may not.
    return state != JobState.ABANDONED
        || request.getTryId().isEmpty()
        || tries.containsKey(request.getTryId());
  }

  /** Whether a request was planned on the same input. */
  public boolean hasInputOf(ReserveJob request) {
    return reservation.getInputHash().equals(request.getInputHash());
  }

  /** Whether it had succeeded before a loss was accepted. */
  public boolean lostItsResult() {
    return RESULT_LOST.equals(failure);
  }

  /** Whose its result is: an administrator's job leaves a path with its owner. */
  public String owner() {
    return seal.getOwner().isEmpty() ? analyst() : seal.getOwner();
  }

  /** Whether its result was removed, or a prune has been allowed to delete it. */
  public boolean pruned() {
    return pruned;
  }

  /** Whether it has not ended, and a client may have uploaded something to its folder. */
  public boolean mayHaveUploads() {
    return tries.size() > 1
        || !resumes().isEmpty()
        || spec.getJar().hasStored()
        || spec.getResume().getRecipe().hasStored()
        || stages.stream()
            .anyMatch(
                stage ->
                    stage.spec.getCode().hasStored()
                        || stage.tasks.stream().anyMatch(task -> task.payload().hasStored()));
  }

  public Optional<Answer> answer() {
    return Optional.ofNullable(answer);
  }

  public long answerBytes() {
    return answer == null ? 0 : answer.getSerializedSize();
  }

  /** Whether it has succeeded with an answer in the log, and so has no manifest. */
  public boolean wasAnswered() {
    return state == JobState.SUCCEEDED && !changesCatalog() && seal.getVersion() == 0;
  }

  /** Of the segments that the log holds for it, with those of its kept work. */
  public long loggedBytes() {
    long bytes = kept == null ? 0 : kept.loggedBytes;
    for (Stage stage : stages) {
      bytes += stage.loggedBytes;
    }
    return bytes;
  }

  public JobState state() {
    return state;
  }

  /**
   * The specification without its stages. Once the job has ended, only what describes it is left.
   */
  public JobSpec spec() {
    return spec;
  }

  public List<Stage> stages() {
    return Collections.unmodifiableList(stages);
  }

  public int planFormat() {
    // A try of another release may have joined the reservation, and made the plan.
    return spec.getLevel() == 0 ? reservation.getPlanFormat() : spec.getLevel();
  }

  public long firstTriedAtMs() {
    return reservation.getFirstTriedAtMs();
  }

  public long reservedAtMs() {
    return reservedAtMs;
  }

  public long reservationExpiresAtMs() {
    return reservation.getExpiresAtMs();
  }

  public long submittedAtMs() {
    return submittedAtMs;
  }

  public long endedAtMs() {
    return endedAtMs;
  }

  /** How often the job was rolled back. A decision made in an earlier epoch is refused. */
  public int epoch() {
    return epoch;
  }

  /** All zeros until the job is sealed. */
  public Seal seal() {
    return seal;
  }

  /** The key that its seal has fixed. */
  public ManifestKey manifest() {
    return removes()
        ? ManifestKey.tombstone(output(), seal.getVersion(), id())
        : new ManifestKey(output(), seal.getVersion(), id());
  }

  /** Whether it removes the output at its path, and publishes none. */
  public boolean removes() {
    return reservation.getRemove();
  }

  /** What its manifest is to say of the records that it set aside, until it ends. */
  public JobFindings.BadRecords setAside() {
    return findings.badRecords();
  }

  /** How many records of its input have been set aside. */
  public long badRecords() {
    return badRecords;
  }

  /** The last thing that one of its tasks had to tell its user, or nothing. */
  public String notice() {
    return notice;
  }

  public @Nullable JobFailure failure() {
    return failure;
  }

  /** Empty unless it was cancelled. */
  public String cancelledBy() {
    return cancelledBy;
  }

  /** What another job could resume it from. */
  public Optional<KeptWork> resumableWork() {
    return Optional.ofNullable(state.ended() ? kept : null);
  }

  /** The id of the failed job that it resumes, or nothing. */
  public String resumes() {
    return reservation.getResumes();
  }

  /** The id of the job that has resumed it, or nothing. */
  public String heir() {
    return heir;
  }

  /** Whether it is the one job that may delete in its folder: see {@code ResumeRules}. */
  public boolean ownsFolder() {
    return heir.isEmpty() && (resumes().isEmpty() || !stages.isEmpty());
  }

  /** When it ended, or later gave up its kept work. */
  public long closedAtMs() {
    return Math.max(endedAtMs, workDroppedAtMs);
  }

  public boolean swept() {
    return swept;
  }

  public long tally(Tally tally) {
    return tallies[tally.ordinal()];
  }

  /** Whether the job is running and has nothing left to do but to seal. */
  public boolean readyToSeal() {
    return !isOpen() && hasRunItsStages();
  }

  private boolean hasRunItsStages() {
    return state == JobState.RUNNING && stages.stream().allMatch(Stage::finished);
  }

  /** Whether its client has yet to submit its last phase. */
  public boolean isOpen() {
    return spec.getPhases().getOpen();
  }

  /** Whether it has nothing to do until its next phase comes. */
  public boolean awaitsPhase() {
    return isOpen() && hasRunItsStages();
  }

  public boolean awaitsPhase(int number) {
    return awaitsPhase() && number == spec.getPhases().getNumber() + 1;
  }

  /** The number of the first stage of its latest phase. */
  public int phaseStart() {
    List<Integer> starts = spec.getPhases().getStartsList();
    return starts.isEmpty() ? 0 : starts.getLast();
  }

  /** The segments of the last stage, in the manifest's order. */
  public List<ObjectRef> outputSegments() {
    return stages.getLast().segments().stream().map(ListedSegment::getObject).toList();
  }

  /** Whether it ends in a commit of the catalog, and so has no output path. */
  public boolean changesCatalog() {
    return output().isEmpty();
  }

  public boolean byAdmin() {
    return reservation.getAdmin();
  }

  /** Empty if it has none, and before it starts and after it ends. */
  public TransactionSpec transaction() {
    return spec.getTransaction();
  }

  /** The table of another catalog that it writes, until it ends. */
  public Optional<OutsideSpec> outsideTable() {
    return Proposal.outsideTableOf(transaction());
  }

  /** What stands for its folder in the keys of the files that it writes for such a table. */
  public Optional<String> tableFolder() {
    return outsideTable().map(table -> Layout.tableFolder(table.getFolder(), id()));
  }

  /** Whether its commit stage may run on the metadata that the log has for it. */
  public boolean hasOutsideBase() {
    return transaction().hasBase() && transaction().getBase().getEpoch() == epoch;
  }

  /** Whether every other job with its transaction's key must wait for it to end. */
  public boolean holdsKey() {
    return holdsKey;
  }

  /** The commit that it has sealed, or that it repeats. All zeros if there is none. */
  public CommitSummary commit() {
    return commit;
  }

  public boolean hasOwnCommit() {
    return CatalogObjects.jobOf(commit).equals(id());
  }

  public Rejection rejection() {
    return rejection;
  }

  /** The result of its commit stage. All zeros if it has none. */
  public StagedCommit staged() {
    Checkpoint result =
        !state.ended() && stages.getLast().commits()
            ? stages.getLast().tasks.getFirst().head
            : null;
    return result == null ? StagedCommit.getDefaultInstance() : result.getStaged();
  }

  /** What it brings to the catalog, once it is ready to be sealed. */
  public Proposal proposal() {
    Map<String, ObjectRef> segments = new HashMap<>();
    stages.forEach(
        stage ->
            stage.tasks.forEach(
                task ->
                    task.segments.stream()
                        .filter(segment -> !segment.hasContent())
                        .forEach(segment -> segments.put(segment.getKey(), segment))));

    boolean needed = transaction().getWritesList().stream().anyMatch(WriteSpec::getStaged);
    return new Proposal(id(), analyst(), transaction(), needed ? staged() : null, segments);
  }

  /** Its transaction, without anything that its tasks have written. */
  public Proposal intent() {
    return new Proposal(id(), analyst(), transaction(), null, Map.of());
  }

  /** Every object that its manifest, or the copy of its commit, is to name. */
  public List<ObjectRef> toPublish() {
    if (changesCatalog()) {
      return proposal().objects();
    }
    return Stream.concat(outputSegments().stream(), setAside().lists().stream()).toList();
  }

  /** The first so many may hold objects of its folder. */
  public int scratchBuckets() {
    return scratchBuckets;
  }

  /**
   * Returns the keys, among those found in the job's folder, that can never be needed again.
   *
   * @param lastToken the highest token in the state that this job belongs to
   */
  public List<String> deadAmong(List<String> keys, long lastToken) {
    String folder = Layout.jobFolder(id());
    if (swept) {
      // The list of published files is gone, so nothing can be shown to be dead.
      return List.of();
    }
    Set<String> unnamed = new LinkedHashSet<>(keys);
    Set<String> folders = new HashSet<>();
    keys.forEach(key -> folders.add(KeptFolders.folderOf(key)));
    files.forEach(file -> unnamed.remove(file.getKey()));
    Set<String> whole = new HashSet<>();
    if (!state.ended()) {
      for (Stage stage : stages) {
        for (Task task : stage.tasks) {
          task.objects(folders::contains).forEach(unnamed::remove);
          if (task.head != null) {
            whole.addAll(task.head.getKeptFoldersList());
          }
        }
      }
    }
    if (kept != null) {
      kept.objects(id(), folders::contains).forEach(unnamed::remove);
      kept.keptFolders().forEach(whole::add);
    }
    return unnamed.stream()
        .filter(key -> key.startsWith(folder) && !whole.contains(KeptFolders.folderOf(key)))
        .filter(writerHasEnded(lastToken))
        .toList();
  }

  /** Tests keys in the job's folder. It holds no state of the job, so any thread may use it. */
  public Predicate<String> writerHasEnded(long lastToken) {
    if (!ownsFolder()) {
      return _ -> false;
    }
    if (state.ended() && kept == null) {
      return _ -> true;
    }
    int folder = Layout.jobFolder(id()).length();
    Set<Long> live = new HashSet<>();
    stages.forEach(stage -> stage.attempts().forEach(lease -> live.add(lease.token())));
    return key ->
        Layout.attemptOf(key.substring(folder)).stream()
            .anyMatch(token -> token <= lastToken && !live.contains(token));
  }

  public @Nullable Task task(int stage, int task) {
    if (stage < 0 || stage >= stages.size()) {
      return null;
    }
    List<Task> tasks = stages.get(stage).tasks;
    return task < 0 || task >= tasks.size() ? null : tasks.get(task);
  }

  void addStage(StageSpec planned) {
    Stage stage = new Stage(this, stages.size(), planned);
    addStage(stage);
    for (TaskSpec task : planned.getTasksList()) {
      long given = task.getWeight() > 0 ? task.getWeight() : task.getEnd() - task.getStart();
      double weight = (double) Math.max(1, given);
      stage.add(stage.taskCount, task.getStart(), task.getEnd(), weight, task.getPayload());
      stage.weight += weight;
    }
  }

  @ForRules
  public void addStage(Stage stage) {
    if (stage.spec.hasMerges()) {
      stage.merges = new Merges(stages.getLast(), stage);
      stages.getLast().merges = stage.merges;
    }
    stages.add(stage);
  }

  @ForRules
  public void count(Tally tally, long amount) {
    tallies[tally.ordinal()] += amount;
    if (spending != null) {
      spending.count(analyst(), tally, amount);
    }
  }
}
