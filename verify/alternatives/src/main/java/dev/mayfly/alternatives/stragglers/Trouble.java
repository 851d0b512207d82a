package dev.mayfly.alternatives.stragglers;

import java.util.function.Consumer;

/** What goes wrong in one run. */
enum Trouble {
  NONE,
  /** The mix of {@code --faults 5%}. Duplicates only add a worker, so they are left out. */
  FAULTS_5,
  FAULTS_40,
  ONE_FREEZES(Moment.ANY, ModelledWorker::freeze),
  ONE_FREEZES_WRITING(Moment.LAST_WRITE, ModelledWorker::freeze),
  ONE_FREEZES_LATE(Moment.LAST_STAGE, ModelledWorker::freeze),
  ONE_CRAWLS(Moment.ANY, ModelledWorker::crawl),
  ONE_CRAWLS_WRITING(Moment.LAST_WRITE, ModelledWorker::crawl),
  ONE_CRAWLS_LATE(Moment.LAST_STAGE, ModelledWorker::crawl),
  ONE_STALLS(Moment.ANY, ModelledWorker::stall),
  ONE_STALLS_WRITING(Moment.LAST_WRITE, ModelledWorker::stall),
  ONE_STALLS_LATE(Moment.LAST_STAGE, ModelledWorker::stall),
  /** The job has code of its own, so the stall could be a long call. */
  ONE_STALLS_IN_OWN_CODE(Moment.ANY, ModelledWorker::stall),
  /** One worker takes 20 s to fetch each task. */
  ONE_FETCHES_SLOWLY,
  /** One call in one task blocks for 30 s, wherever it runs, so nothing can help. */
  ONE_LONG_CALL,
  /** A third of the tasks read at a fifth of the speed wherever they run. */
  SLOW_STORE,
  /** One task in twenty is ten times as slow in every other stretch of its input, anywhere. */
  UNEVEN_DATA,
  /** One worker in five is silent once, for one to three seconds. */
  BLIPS,
  /** All writes share 1.6 MB/s for each slot, as in the run of 40 TB. */
  FULL_STORE,
  /** The same, and one in five of the writes that take over five seconds fails. */
  FAILING_STORE,
  /** {@link #FAULTS_5}, and a store that reads and writes 0.9 MB/s for each slot. */
  FLEETS_STORE,
  /** The same, where reads and writes share that rate. */
  FLEETS_SHARED_STORE;

  /** When the fault of one worker strikes. */
  enum Moment {
    NEVER,
    ANY,
    /** As it begins its last write of the first stage. */
    LAST_WRITE,
    /** In the first second of a task of the last stage. */
    LAST_STAGE
  }

  final Moment moment;

  @SuppressWarnings("ImmutableEnumChecker")
  final Consumer<ModelledWorker> harm;

  Trouble() {
    this(Moment.NEVER, _ -> {});
  }

  Trouble(Moment moment, Consumer<ModelledWorker> harm) {
    this.moment = moment;
    this.harm = harm;
  }

  /** For each slot. */
  double storeBytesPerSecond() {
    return switch (this) {
      case FULL_STORE, FAILING_STORE -> 1.6e6;
      case FLEETS_STORE, FLEETS_SHARED_STORE -> 0.9e6;
      default -> Double.POSITIVE_INFINITY;
    };
  }

  /** The share of invocations that go wrong. */
  double faults() {
    return switch (this) {
      case FAULTS_5, FLEETS_STORE, FLEETS_SHARED_STORE -> 0.05;
      case FAULTS_40 -> 0.4;
      default -> 0;
    };
  }
}
