package dev.mayfly.gateway.planning;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.catalog.TendedTable;

/** What a planner is given. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface PlannerTask
    permits PlanRequest, PlannerTask.FirstTry, PlannerTask.NextTry, PlannerTask.Upkeep {
  String token();

  SignedIn user();

  /** A statement that a command has handed over. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record FirstTry(String token, SignedIn user, byte[] handover) implements PlannerTask {
    @Override
    public String toString() {
      return "a command's statement";
    }
  }

  /** Whatever is due of the upkeep that a table declares. The user is its owner. */
  record Upkeep(SignedIn user, TendedTable table) implements PlannerTask {
    @Override
    public String token() {
      return table.token();
    }

    @Override
    public String toString() {
      return "upkeep of " + table;
    }
  }

  /** The try that is due after a job, and that no client has made. */
  record NextTry(String token, SignedIn user, String after) implements PlannerTask {
    @Override
    public String toString() {
      return "the try after job " + after;
    }
  }
}
