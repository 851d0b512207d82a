package dev.mayfly.scheduler.core.state.outputs;

import dev.mayfly.proto.KeepOutput;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SavedResult;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One version of an output in the {@link Lineage}. Its sources all have lower numbers. */
public final class Result {
  private static final SubmitKey NO_KEY = new SubmitKey("", "");

  final long number;
  public final String job;
  public final String path;
  public final long firstVersion;
  final SubmitKey key;

  /** The numbers of the results that its job read. */
  final long[] sources;

  /** It rises if the result is published again after a loss. */
  public long version;

  /** It was removed, or storage lost it. A pruned result is not gone, since a newer one stays. */
  public boolean gone;

  /** An accepted loss gave it up. Another disk may still hold it. */
  public boolean lost;

  /** The marker in the key of its job's receipt, if one was due. */
  public @Nullable Long receiptMarker;

  /** The version of the tombstone that removed it, or zero. */
  private long removedBy;

  private long query;
  private String files = "";
  private long sealedAtMs;
  private boolean passingKey;
  private boolean sourcesCut;
  private boolean noLoop;

  private Result(long number, Version name, SubmitKey key, long[] sources) {
    this.number = number;
    job = name.job();
    path = name.path();
    version = name.version();
    firstVersion = version;
    this.key = key;
    this.sources = sources;
  }

  /** A version that is known only from a job that read it. */
  static Result foreign(long number, Version name) {
    return new Result(number, name, NO_KEY, Job.NO_SOURCES);
  }

  /** What a job has sealed. */
  static Result sealedBy(long number, Job job) {
    ReserveJob request = job.reservation;
    Result result = new Result(number, Version.of(job), SubmitKey.of(request), job.sources);
    result.query = KeyMarks.queryOf(request.getKey(), request.getRequestHash());
    // Either of two tries' plans may have run under a contested reservation.
    result.files = request.getContested() ? "" : filesOf(request);
    result.sealedAtMs = job.seal.getAtMs();
    result.receiptMarker = job.seal.hasMarker() ? job.seal.getMarker() : null;
    result.passingKey = !SubmitKey.lasts(request);
    result.sourcesCut = request.getReadsCut();
    result.noLoop = request.getNoLoop();
    return result;
  }

  /** Nobody reads a printed result again, and a tombstone speaks for itself. */
  public static boolean needsReceipt(Job job) {
    return SubmitKey.lasts(job.reservation)
        || (!job.removes() && !job.output().startsWith(Layout.PRINTED));
  }

  private static String filesOf(ReserveJob request) {
    return request.getListingHash().isEmpty() && request.getRetry()
        ? wholeInputOf(request)
        : request.getListingHash();
  }

  /** What {@link #files} holds for a job that gave no listing, but one hash of all its input. */
  public static String wholeInputOf(ReserveJob request) {
    return "=" + Long.toHexString(KeyMarks.shortHash(request.getInputHash()));
  }

  /** Its place among all results. */
  public long number() {
    return number;
  }

  public String job() {
    return job;
  }

  public String path() {
    return path;
  }

  public long version() {
    return version;
  }

  public boolean isFirstOfItsPath() {
    return firstVersion == 1;
  }

  /** All {@linkplain #isForeign foreign} results have the same, empty one. */
  public SubmitKey key() {
    return key;
  }

  /** Whether it is known only from a job that read it. */
  public boolean isForeign() {
    return key.equals(NO_KEY);
  }

  /** Whether it may have been made from outputs that are not among its sources. */
  public boolean hasUnlistedSources() {
    return isForeign() || sourcesCut;
  }

  /** Whether the leader found that none of its sources at other paths was made from its path. */
  public boolean closesNoLoop() {
    return noLoop;
  }

  public boolean isRemoved() {
    return gone && !isLost();
  }

  /** Whether it is gone though nobody removed it. */
  public boolean isLost() {
    return lost || (gone && removedBy == 0);
  }

  /** Identifies the files that its job read. Empty if that is not known. */
  public String files() {
    return files;
  }

  /** False if the history, by id, shows that its job was sealed and has never succeeded. */
  public boolean wasReported(Map<String, Job> history) {
    Job sealer = history.get(job);
    return sealer == null || sealer.state == JobState.SUCCEEDED || sealer.lostItsResult();
  }

  /** Whether its job had a key that a user gave it. */
  public boolean needsMark() {
    return !isForeign() && !passingKey;
  }

  /** What its mark says. */
  public SpentKey success() {
    return SpentKey.newBuilder()
        .setAnalyst(key.analyst())
        .setKey(key.key())
        .setJob(job)
        .setPath(path)
        .setVersion(firstVersion)
        .setQuery(query)
        .setSealedAtMs(sealedAtMs)
        .setMarker(receiptMarker == null ? 0 : receiptMarker)
        .build();
  }

  /** Notes the version of a tombstone above it. Zero stands for none. */
  @ForRules
  public void remove(long tombstone) {
    if (!gone && tombstone > firstVersion) {
      gone = true;
      removedBy = tombstone;
    }
  }

  /** Notes that storage holds it after all. */
  @ForRules
  public void stand() {
    lost = false;
    gone = false;
    removedBy = 0;
  }

  /**
   * Notes what a loss has left at its path. It may have undone a removal, or an earlier loss: a
   * disk on which a result was never given up has a higher version only if that result came before
   * it.
   */
  void keep(KeepOutput output, boolean givenUp) {
    if (output.getKept() > 0 && job.equals(output.getKeptJob())) {
      stand();
      version = output.getNewest();
    } else if (firstVersion > output.getKept() || givenUp) {
      // One that never reached any disk is gone for good.
      lost |= !gone || removedBy > 0;
      gone = true;
    } else {
      if (lost) {
        lost = false;
        gone = removedBy > 0;
      }
      if (version >= output.getKept()) {
        version = firstVersion;
      }
      if (new ManifestKey(path, 1, output.getKeptJob()).isTombstone()) {
        remove(output.getKept());
        gone = true;
      } else if (removedBy > output.getKept()) {
        gone = false;
        removedBy = 0;
      }
    }
  }

  long bytes() {
    long names = (long) job.length() + path.length() + key.analyst().length() + key.key().length();
    return names + files.length() + (long) Long.BYTES * sources.length;
  }

  SavedResult save() {
    SavedResult.Builder saved =
        SavedResult.newBuilder()
            .setNumber(number)
            .setJob(job)
            .setPath(path)
            .setVersion(version)
            .setAnalyst(key.analyst())
            .setKey(key.key())
            .setGone(gone)
            .setRemovedBy(removedBy)
            .setFirstVersion(firstVersion == version ? 0 : firstVersion)
            .setQuery(query)
            .setListingHash(files)
            .setSealedAtMs(sealedAtMs)
            .setPassingKey(passingKey)
            .setSourcesCut(sourcesCut)
            .setNoLoop(noLoop)
            .setLost(lost);
    Arrays.stream(sources).forEach(source -> saved.addSourcesBack(number - source));
    Optional.ofNullable(receiptMarker).ifPresent(saved::setReceiptMarker);
    return saved.build();
  }

  static Result load(SavedResult saved) {
    long number = saved.getNumber();
    long firstVersion = saved.getFirstVersion() > 0 ? saved.getFirstVersion() : saved.getVersion();
    Result result =
        new Result(
            number,
            new Version(saved.getPath(), firstVersion, saved.getJob()),
            new SubmitKey(saved.getAnalyst(), saved.getKey()),
            saved.getSourcesBackList().stream().mapToLong(back -> number - back).toArray());
    result.version = saved.getVersion();
    result.gone = saved.getGone();
    result.removedBy = saved.getRemovedBy();
    result.lost = saved.getLost();
    result.query = saved.getQuery();
    result.receiptMarker = saved.hasReceiptMarker() ? saved.getReceiptMarker() : null;
    result.files = saved.getListingHash();
    result.sealedAtMs = saved.getSealedAtMs();
    result.passingKey = saved.getPassingKey();
    result.sourcesCut = saved.getSourcesCut();
    result.noLoop = saved.getNoLoop();
    return result;
  }
}
