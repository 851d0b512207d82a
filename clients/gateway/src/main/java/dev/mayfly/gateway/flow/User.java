package dev.mayfly.gateway.flow;

import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.SignedIn;

/** A user whose token a scheduler has just accepted, and the scheduler's routes as that user. */
public record User(String token, SignedIn signedIn, SchedulerApi api) {
  public String name() {
    return signedIn.name();
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return name();
  }
}
