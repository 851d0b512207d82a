package dev.mayfly.replication;

/** How many of the members must do what. */
record Quorum(int members) {
  int majority() {
    return members / 2 + 1;
  }

  /** How many others make a majority with this member. */
  int supporters() {
    return majority() - 1;
  }

  boolean startsWithOneSilent() {
    return members - 2 >= majority();
  }

  /**
   * Whether a starting member has heard enough. One that has yet to catch up after its own start
   * may have forgotten the same things, so it can't stand in for one that is silent.
   */
  boolean givesFloor(int answers, long caughtUp) {
    return answers == members - 1 || caughtUp >= majority();
  }
}
