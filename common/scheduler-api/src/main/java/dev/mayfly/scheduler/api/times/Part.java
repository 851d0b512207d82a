package dev.mayfly.scheduler.api.times;

/**
 * What an attempt's time can go to. Time in which its process ran on a core goes to the first
 * three, and the rest to what it was waiting for.
 */
public enum Part {
  COMPUTING("computing"),
  COMPILING("compiling"),
  COLLECTING("collecting garbage"),
  /** Waiting for its code and its payload. */
  STARTING("starting"),
  /** Waiting for its state and its tables. */
  RESTORING("restoring"),
  READING("waiting for reads"),
  TURN("waiting for a turn to write"),
  WRITING("writing"),
  LOG("waiting for the log"),
  STARVED("waiting for a core"),
  BLOCKED("waiting in the job's own code"),
  /** After a lost or withdrawn worker's last word, or under an earlier leader or release. */
  UNREPORTED("not reported");

  private final String words;

  Part(String words) {
    this.words = words;
  }

  public String words() {
    return words;
  }
}
