package dev.mayfly.scheduler.api;

/**
 * A try that no client has made in its time, as the leader offers it to gateways.
 *
 * @param after the job that needs a new plan
 * @param token stands for that job's user, for a while and only beside the gateways' secret
 */
public record DueTry(String after, String token) {
  /** Leaves out the token. */
  @Override
  public String toString() {
    return after;
  }
}
