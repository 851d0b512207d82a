package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first step of a submit: claims an output path and a job id to upload under.
 *
 * @param key the analyst's name for this submit; repeating it returns the same job
 * @param requestHash identifies what is being submitted; a repeat must carry the same
 * @param firstTriedAt when the key was first sent, so that a retry older than the history is
 *     refused
 * @param readVersion the version of {@code output} that the plan reads, zero if it found none
 *     there, or null if it does not read that path. The job publishes only on top of that version.
 * @param tryId a random name for this client's try, with which it can release the reservation
 * @param retry whether the key may start another job after a failure, and has its success compared
 *     with this request. It needs a {@code tryId}
 * @param inputHash identifies the files that the plan reads
 * @param remove asks for a job that starts at once, and removes {@code readVersion} of the output
 * @param workers how many tasks can start at once. They are invoked while the client uploads
 * @param workerMemoryMb the memory that those workers' stages ask for, or zero for the usual size
 * @param reads up to {@link #MOST_READS} outputs that the plan reads, each by the key of its
 *     manifest, or by its path for the newest
 * @param readsCut whether the plan reads more outputs than those
 * @param plannedAfter the {@link KeyStatus#stamp} of the key before planning began. The plan is
 *     refused as outdated if another try has come since, whose input may be newer
 * @param inputListing identifies the plan's other inputs. Without it, {@code inputHash} does
 * @param onChange what a retry does if it differs from its key's success. Null means to refuse
 * @param allowLoop lets a retry replace a path whichever version of it its input was made from
 * @param unplanned why the client has no plan, if it has none. The request can then only be
 *     answered with an earlier success, and is refused as not found if its key needs a plan
 * @param resumes the id of a failed job, whose kept work this one takes over
 * @param goesOn declares that this is that job going on, and no new request that only reuses its
 *     work. It is then refused if it would undo what has been written since
 * @param lookups the output paths through which a retry's loops are not traced
 */
public record ReserveRequest(
    String key,
    String requestHash,
    long firstTriedAt,
    String output,
    boolean replace,
    @Nullable Long readVersion,
    @Nullable String tryId,
    boolean retry,
    @Nullable String inputHash,
    boolean remove,
    int workers,
    int workerMemoryMb,
    @Nullable List<String> reads,
    boolean readsCut,
    @Nullable String plannedAfter,
    @Nullable InputListing inputListing,
    @Nullable OnChange onChange,
    boolean allowLoop,
    @Nullable String unplanned,
    @Nullable String resumes,
    boolean goesOn,
    @Nullable List<String> lookups) {
  public static final int MOST_READS = 4096;

  /** The most bytes of a request's JSON. */
  public static final int MOST_BYTES = 1 << 20;

  /** The most characters of {@code unplanned}. */
  public static final int MOST_REASON = 500;

  /** Starts a request that has only these components. */
  public static Builder of(String key, String requestHash, long firstTriedAt, String output) {
    return new Builder(key, requestHash, firstTriedAt, output);
  }

  /** Asks to remove an output, provided that this version is still its newest. */
  public static ReserveRequest removal(String key, long firstTriedAt, String output, long version) {
    return of(key, "rm", firstTriedAt, output)
        .replace(true)
        .readVersion(version)
        .remove(true)
        .build();
  }

  /** Each method sets the component of its name. */
  public static final class Builder {
    private final String key;
    private final String requestHash;
    private final long firstTriedAt;
    private final String output;
    private boolean replace;
    private @Nullable Long readVersion;
    private @Nullable String tryId;
    private boolean retry;
    private @Nullable String inputHash;
    private boolean remove;
    private int workers;
    private int workerMemoryMb;
    private @Nullable List<String> reads;
    private boolean readsCut;
    private @Nullable String plannedAfter;
    private @Nullable InputListing inputListing;
    private @Nullable OnChange onChange;
    private boolean allowLoop;
    private @Nullable String unplanned;
    private @Nullable String resumes;
    private boolean goesOn;
    private @Nullable List<String> lookups;

    private Builder(String key, String requestHash, long firstTriedAt, String output) {
      this.key = key;
      this.requestHash = requestHash;
      this.firstTriedAt = firstTriedAt;
      this.output = output;
    }

    public Builder replace(boolean replace) {
      this.replace = replace;
      return this;
    }

    public Builder readVersion(@Nullable Long readVersion) {
      this.readVersion = readVersion;
      return this;
    }

    public Builder tryId(@Nullable String tryId) {
      this.tryId = tryId;
      return this;
    }

    public Builder retry(boolean retry) {
      this.retry = retry;
      return this;
    }

    public Builder inputHash(@Nullable String inputHash) {
      this.inputHash = inputHash;
      return this;
    }

    public Builder remove(boolean remove) {
      this.remove = remove;
      return this;
    }

    public Builder workers(int workers) {
      this.workers = workers;
      return this;
    }

    public Builder workerMemoryMb(int workerMemoryMb) {
      this.workerMemoryMb = workerMemoryMb;
      return this;
    }

    public Builder reads(@Nullable List<String> reads) {
      this.reads = reads;
      return this;
    }

    public Builder readsCut(boolean readsCut) {
      this.readsCut = readsCut;
      return this;
    }

    public Builder plannedAfter(@Nullable String plannedAfter) {
      this.plannedAfter = plannedAfter;
      return this;
    }

    public Builder inputListing(@Nullable InputListing inputListing) {
      this.inputListing = inputListing;
      return this;
    }

    public Builder onChange(@Nullable OnChange onChange) {
      this.onChange = onChange;
      return this;
    }

    public Builder allowLoop(boolean allowLoop) {
      this.allowLoop = allowLoop;
      return this;
    }

    public Builder unplanned(@Nullable String unplanned) {
      this.unplanned = unplanned;
      return this;
    }

    public Builder resumes(@Nullable String resumes) {
      this.resumes = resumes;
      return this;
    }

    public Builder goesOn(boolean goesOn) {
      this.goesOn = goesOn;
      return this;
    }

    public Builder lookups(List<String> paths) {
      lookups = paths.isEmpty() ? null : paths;
      return this;
    }

    public ReserveRequest build() {
      return new ReserveRequest(
          key,
          requestHash,
          firstTriedAt,
          output,
          replace,
          readVersion,
          tryId,
          retry,
          inputHash,
          remove,
          workers,
          workerMemoryMb,
          reads,
          readsCut,
          plannedAfter,
          inputListing,
          onChange,
          allowLoop,
          unplanned,
          resumes,
          goesOn,
          lookups);
    }
  }
}
