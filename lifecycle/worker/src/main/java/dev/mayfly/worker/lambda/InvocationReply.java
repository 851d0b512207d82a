package dev.mayfly.worker.lambda;

import dev.mayfly.protocol.Invocation;
import dev.mayfly.worker.lease.Action.Reason;
import dev.mayfly.worker.session.InvocationEnd;
import dev.mayfly.worker.session.InvocationEnd.Sequel;
import dev.mayfly.worker.session.Worker;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What an invocation returns to its caller.
 *
 * @param errorType set if the invocation failed
 * @param text the error's message, or else the JSON result
 */
record InvocationReply(@Nullable String errorType, String text, Sequel sequel) {
  /** Serves one invocation. */
  static InvocationReply to(String payload, Duration lifetime, Worker worker)
      throws InterruptedException {
    Invocation invocation;
    try {
      invocation = Invocation.parse(payload);
    } catch (IllegalArgumentException e) {
      return new InvocationReply("Mayfly.BadPayload", String.valueOf(e.getMessage()), Sequel.STAYS);
    }
    InvocationEnd outcome = worker.serve(invocation, lifetime);
    if (outcome.isError()) {
      String type = outcome.reason() == Reason.REFUSED ? "Mayfly.Refused" : "Mayfly.Unreachable";
      return new InvocationReply(type, outcome.detail(), outcome.sequel());
    }
    String result =
        "{\"worker\":"
            + quote(outcome.worker())
            + ",\"ended\":"
            + quote(outcome.reason().name().toLowerCase(Locale.ROOT))
            + ",\"detail\":"
            + quote(outcome.detail())
            + ",\"tasks\":"
            + outcome.tasks()
            + "}";
    return new InvocationReply(null, result, outcome.sequel());
  }

  String toJson() {
    return errorType == null
        ? text
        : "{\"errorType\":" + quote(errorType) + ",\"errorMessage\":" + quote(text) + "}";
  }

  /** A JSON library would cost more start-up time than the rest of the worker. */
  private static String quote(String value) {
    StringBuilder json = new StringBuilder("\"");
    for (int i = 0; i < value.length(); i++) {
      char c = value.charAt(i);
      if (c < ' ' || c == '"' || c == '\\') {
        json.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        json.append(c);
      }
    }
    return json.append('"').toString();
  }
}
