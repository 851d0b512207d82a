package dev.mayfly.gateway.protocol;

import dev.mayfly.scheduler.api.Closing;
import tools.jackson.databind.node.ObjectNode;

/**
 * Why a statement has ended without success.
 *
 * @param line from 1, or zero if the error has no place in the text
 */
public record StatementError(ErrorName name, String message, int line, int column) {
  public StatementError(ErrorName name, String message) {
    this(name, message, 0, 0);
  }

  void writeTo(ObjectNode error) {
    String text = line == 0 ? message : "line " + line + ":" + column + ": " + message;
    error
        .put("message", text)
        .put("errorCode", name.code())
        .put("errorName", name.name())
        .put("errorType", name.type());
    if (line > 0) {
      error.putObject("errorLocation").put("lineNumber", line).put("columnNumber", column);
    }
    ObjectNode failure =
        error.putObject("failureInfo").put("type", name.name()).put("message", text);
    failure.putArray("suppressed");
    failure.putArray("stack");
  }

  /** As the reason why a statement has no further try. */
  public Closing asClosing() {
    return Closing.refused(name + ": " + message);
  }
}
