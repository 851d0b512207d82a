package dev.mayfly.platform.server;

import dev.mayfly.http.Response;
import dev.mayfly.platform.dispatch.Throttle;
import dev.mayfly.platform.profile.Json;
import java.util.Map;

/** Errors in the shape that Lambda's clients parse: the type in a header, the rest in JSON. */
final class Errors {
  private Errors() {}

  static Response of(int status, String type, String message) {
    return shaped(
        status, type, Map.of("Type", status < 500 ? "User" : "Service", "message", message));
  }

  static Response invalid(String message) {
    return of(400, "InvalidParameterValueException", message);
  }

  static Response throttled(Throttle throttle) {
    String message = "Rate Exceeded: " + throttle.explanation();
    return shaped(
        429,
        "TooManyRequestsException",
        Map.of("Type", "User", "Reason", throttle.reason(), "message", message));
  }

  private static Response shaped(int status, String type, Map<String, String> body) {
    return Response.json(status, Json.MAPPER.writeValueAsBytes(body))
        .withHeader("x-amzn-ErrorType", type);
  }
}
