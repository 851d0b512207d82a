package dev.mayfly.platform.profile;

import com.fasterxml.jackson.annotation.JsonProperty;

/** A state in which Lambda refuses every call of a function, and its answer. */
public enum Breakage {
  @JsonProperty("missing")
  MISSING(404, "ResourceNotFoundException", "Function not found"),
  @JsonProperty("pending")
  PENDING(409, "ResourceConflictException", "The function is in the state Pending"),
  @JsonProperty("inactive")
  INACTIVE(502, "ResourceNotReadyException", "The function is inactive");

  public final int status;
  public final String type;
  public final String message;

  Breakage(int status, String type, String message) {
    this.status = status;
    this.type = type;
    this.message = message;
  }
}
