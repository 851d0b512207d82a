package dev.mayfly.alternatives.stragglers;

/** When machines fail, in shares of the job's ideal time. A negative share is never. */
enum Outage {
  NONE(-1, -1, -1),
  LEADER(0.5, -1, -1),
  HOSTS(-1, 0.58, -1),
  STORE(-1, -1, 0.83),
  PEAK(0.5, 0.58, 0.83),
  LEADER_AT_THE_END(1, -1, -1),
  HOSTS_AT_THE_END(-1, 1, -1),
  END(1, 1, 1);

  private static final long ELECTION_MS = 1000;
  private static final long CUT_MS = 70_000;
  private static final int ONE_CUT_IN = 10;

  /** Until the other nodes and the clients have noticed that a store node is gone. */
  private static final long STORE_STALL_MS = 3000;

  /** Of 375 slots, two had a write that never ended once a store node was gone. */
  private static final int ONE_HUNG_IN = 150;

  private final double leader;
  private final double hosts;
  private final double store;

  Outage(double leader, double hosts, double store) {
    this.leader = leader;
    this.hosts = hosts;
    this.store = store;
  }

  void plan(ModelledJob job) {
    at(job, leader, () -> job.replaceLeader(ELECTION_MS));
    at(
        job,
        hosts,
        () ->
            job.workers().stream()
                .filter(_ -> job.random.nextInt(ONE_CUT_IN) == 0)
                .forEach(worker -> worker.cutOff(CUT_MS, true)));
    at(job, store, () -> job.store.loseNode(STORE_STALL_MS, job.shape.slots / ONE_HUNG_IN));
  }

  private static void at(ModelledJob job, double share, Runnable loss) {
    if (share >= 0) {
      job.agenda.after((long) (1000 * share * job.shape.idealSeconds()), loss);
    }
  }
}
