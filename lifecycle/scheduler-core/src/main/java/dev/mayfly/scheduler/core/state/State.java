package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.DecisionBasis;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.proto.SavedStatements;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.KeyStatus;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.DepartedEntries;
import dev.mayfly.scheduler.core.state.cluster.DrainedHosts;
import dev.mayfly.scheduler.core.state.cluster.Markers;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.JobIndex;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Spending;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.keys.ClosedTries;
import dev.mayfly.scheduler.core.state.keys.ForgottenStatements;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import dev.mayfly.scheduler.core.state.keys.SubmitKeys;
import dev.mayfly.scheduler.core.state.outputs.Lineage;
import dev.mayfly.scheduler.core.state.outputs.Puts;
import dev.mayfly.scheduler.core.state.outputs.Result;
import dev.mayfly.scheduler.core.state.outputs.SpentKeys;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that survives a change of leader. */
public final class State {
  private final Map<String, Job> jobs = new LinkedHashMap<>();
  private final Set<Job> active = new LinkedHashSet<>();

  public final Set<Job> unswept = new LinkedHashSet<>();
  public final JobIndex byPath = new JobIndex();
  public final JobIndex activeByPath = new JobIndex();
  private final JobIndex activeByAnalyst = new JobIndex();

  /** By id, so that their order is the same after a snapshot. */
  public final SortedMap<String, Job> resumable = new TreeMap<>();

  public final SubmitKeys keys = new SubmitKeys();
  public final ClosedTries closedTries = new ClosedTries();
  public final Lineage lineage = new Lineage();
  private final SpentKeys spentKeys = new SpentKeys(lineage, Collections.unmodifiableMap(jobs));
  private final Map<String, Lease> leaseByWorker = new LinkedHashMap<>();
  private final Markers markers = new Markers();

  private final Puts puts = new Puts();
  private final Spending spending = new Spending();
  private final DrainedHosts drains = new DrainedHosts();

  public Catalog catalog = new Catalog(SavedCatalog.getDefaultInstance());
  private final DepartedEntries departed = new DepartedEntries();
  public UserDirectory users = UserDirectory.EMPTY;
  public long answerBytes;
  public long lastToken;

  /** The random number of the last record that doubted the log or the bucket, or gave up a loss. */
  public long stamp;

  /** A submit that was first tried at or before this time may belong to a forgotten job. */
  public long forgottenUntilMs;

  ForgottenStatements forgotten = new ForgottenStatements(SavedStatements.getDefaultInstance(), 0);

  public int level;
  public long pastMs;

  /** An empty state. */
  public State(int level) {
    this.level = level;
  }

  /** The latest time as of which a query has read. Every new commit is dated after it. */
  public long pastMs() {
    return pastMs;
  }

  /** The level of the cluster's formats: see {@link dev.mayfly.protocol.Release}. */
  public int level() {
    return level;
  }

  /** The ids of the jobs that were planned below a level, and have not ended or can be resumed. */
  public List<String> jobsBelow(int wanted) {
    return Stream.concat(active.stream(), resumableJobs().stream())
        .filter(job -> job.planFormat() < wanted)
        .map(Job::id)
        .toList();
  }

  /** Every job that is remembered, oldest first. */
  public Collection<Job> jobs() {
    return Collections.unmodifiableCollection(jobs.values());
  }

  /** The jobs that have not ended, oldest first. Each holds its output path. */
  public Collection<Job> activeJobs() {
    return Collections.unmodifiableCollection(active);
  }

  /** The jobs that have yet to have their last sweep, oldest first. They are far fewer than all. */
  public Collection<Job> unsweptJobs() {
    return Collections.unmodifiableCollection(unswept);
  }

  /** Of all the answers that the log holds. */
  public long answerBytes() {
    return answerBytes;
  }

  public Collection<Job> activeJobsOf(String analyst) {
    return activeByAnalyst.at(analyst);
  }

  /** The failed jobs whose work is kept. */
  public Collection<Job> resumableJobs() {
    return Collections.unmodifiableCollection(resumable.values());
  }

  /** Of an analyst's jobs that can be resumed, the last to fail that passes a test. */
  public Optional<Job> lastResumable(String analyst, Predicate<Job> wanted) {
    return resumableJobs().stream()
        .filter(job -> job.analyst().equals(analyst) && wanted.test(job))
        .max(Comparator.comparingLong(Job::endedAtMs));
  }

  public @Nullable Job job(String id) {
    return jobs.get(id);
  }

  /** The last job of an analyst's submit key. */
  public Optional<Job> jobOf(String analyst, String key) {
    return keys.last(new SubmitKey(analyst, key));
  }

  public Lineage lineage() {
    return lineage;
  }

  public SpentKeys spentKeys() {
    return spentKeys;
  }

  /** False if the history shows that a result's job was sealed, and has never succeeded. */
  public boolean wasReported(Result result) {
    return result.wasReported(jobs);
  }

  /**
   * The newest version at a request's path: what the leader saw there, or what a job has published
   * there while it looked. Of earlier jobs storage knows better, since someone may have deleted
   * their manifests.
   */
  public PublishedVersion newestAt(ReserveJob request) {
    long lookedAtMs = request.getSeen().getLookedAtMs();
    PublishedVersion.Builder newest = request.getSeen().toBuilder();
    for (Job other : byPath.at(request.getOutput())) {
      if (lookedAtMs > 0
          && other.endedAtMs >= lookedAtMs
          && other.seal.getVersion() > newest.getVersion()
          && other.output().equals(request.getOutput())) {
        newest
            .setVersion(other.seal.getVersion())
            .setOwner(other.owner())
            .setRemoved(other.removes());
      }
    }
    return newest.build();
  }

  /** What a decision about a request rests on, and another record could change. */
  public DecisionBasis basisOf(ReserveJob request) {
    Optional<Job> last = keys.last(SubmitKey.of(request));
    return DecisionBasis.newBuilder()
        .setKeyStamp(last.map(Job::keyStamp).orElse(""))
        .setJobState(last.map(job -> job.state.name()).orElse(""))
        .setNewestVersion(newestAt(request).getVersion())
        .build();
  }

  /** What an analyst's key stands for, given how to describe a job. */
  public KeyStatus statusOf(String analyst, String key, Function<Job, JobStatus> report) {
    Optional<Job> job = jobOf(analyst, key);
    return new KeyStatus(
        job.map(Job::keyStamp).orElse(""),
        job.map(report).orElse(null),
        job.map(Job::requestHash).orElse(null),
        lastResumable(analyst, failed -> failed.reservation.getKey().equals(key))
            .map(Job::id)
            .orElse(null));
  }

  /** Returns a task of a job that has not ended. */
  public @Nullable Task task(String job, int stage, int task) {
    Job found = jobs.get(job);
    return found == null ? null : found.task(stage, task);
  }

  /** Returns the task that a lease was for, unless its job has ended. */
  public @Nullable Task task(LeaseRef lease) {
    return task(lease.getJob(), lease.getStage(), lease.getTask());
  }

  /** The fence: returns the lease that a claim names only if it is still live. */
  public @Nullable Lease liveLease(LeaseRef claim) {
    Task task = task(claim);
    Lease lease = task == null ? null : task.lease;
    return lease != null && lease.token() == claim.getToken() ? lease : null;
  }

  public @Nullable Lease leaseOf(String worker) {
    return leaseByWorker.get(worker);
  }

  /** Every live lease, and every backup. */
  public Collection<Lease> leases() {
    return Collections.unmodifiableCollection(leaseByWorker.values());
  }

  public Markers markers() {
    return markers;
  }

  /** An accepted loss puts another in its place. */
  public DepartedEntries departed() {
    return departed;
  }

  public Catalog catalog() {
    return catalog;
  }

  public UserDirectory users() {
    return users;
  }

  public Spending spending() {
    return spending;
  }

  public DrainedHosts drains() {
    return drains;
  }

  public Puts puts() {
    return puts;
  }

  /** Stays the same, through changes of leader, for as long as no leader has a doubt. */
  public String stamp() {
    return HexFormat.of().toHexDigits(stamp);
  }

  /** When the latest job that has left the history was first tried. */
  public long forgottenUntilMs() {
    return forgottenUntilMs;
  }

  /** The highest fencing token granted so far. */
  public long lastToken() {
    return lastToken;
  }

  @ForRules
  public void add(Job job) {
    jobs.put(job.id(), job);
    job.spending = spending;
    answerBytes += job.answerBytes();
    if (!job.swept) {
      unswept.add(job);
    }
    keys.add(job);
    byPath.add(job.output(), job);
    if (!job.state.ended()) {
      active.add(job);
      activeByPath.add(job.output(), job);
      activeByAnalyst.add(job.analyst(), job);
    }
  }

  @ForRules
  public void deactivate(Job job) {
    active.remove(job);
    activeByPath.remove(job.output(), job);
    activeByAnalyst.remove(job.analyst(), job);
  }

  @ForRules
  public void forget(Job job) {
    jobs.remove(job.id());
    unswept.remove(job);
    answerBytes -= job.answerBytes();
    keys.forget(job);
    byPath.remove(job.output(), job);
    closedTries.forgotten(job);
    forgottenUntilMs = Math.max(forgottenUntilMs, job.firstTriedAtMs());
    if (level >= ForgottenStatements.LEVEL) {
      forgotten.add(job);
    } else {
      forgotten.barUntil(forgottenUntilMs);
    }
  }

  /** A copy, to which a leader adds what it proposes. */
  public ForgottenStatements forgottenStatements() {
    return new ForgottenStatements(forgotten.save(), forgottenUntilMs);
  }

  @ForRules
  public void add(Lease lease) {
    Task task = lease.task();
    if (lease.backup) {
      task.backup = lease;
      task.stage().backups.add(lease);
    } else {
      task.lease = lease;
      task.stage().leases.add(lease);
    }
    leaseByWorker.put(lease.worker(), lease);
  }

  @ForRules
  public void remove(Lease lease) {
    Task task = lease.task();
    if (lease.backup) {
      task.backup = null;
      task.stage().backups.remove(lease);
    } else {
      task.lease = null;
      task.stage().leases.remove(lease);
    }
    leaseByWorker.remove(lease.worker());
  }
}
