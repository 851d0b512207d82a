package dev.mayfly.alternatives.stragglers;

/** What goes wrong in one run. A fault of one worker strikes at a random moment of the job. */
enum Trouble {
  NONE,
  /** The mix of {@code --faults 5%}. Duplicates only add a worker, so they are left out. */
  FAULTS_5,
  FAULTS_40,
  ONE_FREEZES,
  /** One worker freezes in the last three seconds of the job's ideal time. */
  ONE_FREEZES_LATE,
  /** One worker goes on at a tenth of its speed. */
  ONE_CRAWLS,
  /** One worker's task stands still, and its heartbeats go on. */
  ONE_STALLS,
  /** The same in a job with code of its own, where it could be a long call. */
  ONE_STALLS_IN_OWN_CODE,
  /** One worker takes 20 s to fetch each task. */
  ONE_FETCHES_SLOWLY,
  /** One call in one task blocks for 30 s, wherever it runs, so nothing can help. */
  ONE_LONG_CALL,
  /** A third of the tasks read at a fifth of the speed wherever they run, so nothing can help. */
  SLOW_STORE
}
