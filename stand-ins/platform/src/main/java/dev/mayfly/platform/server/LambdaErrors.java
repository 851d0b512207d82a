package dev.mayfly.platform.server;

import dev.mayfly.http.Response;
import dev.mayfly.platform.dispatch.ThrottleCause;
import dev.mayfly.platform.profile.PlatformJson;
import java.util.Map;

/** Errors in the shape that Lambda's clients parse: the type in a header, the rest in JSON. */
final class LambdaErrors {
  private LambdaErrors() {}

  static Response of(int status, String type, String message) {
    return shaped(
        status, type, Map.of("Type", status < 500 ? "User" : "Service", "message", message));
  }

  static Response invalid(String message) {
    return of(400, "InvalidParameterValueException", message);
  }

  static Response throttled(ThrottleCause throttle) {
    String message = "Rate Exceeded: " + throttle.explanation();
    return shaped(
        429,
        "TooManyRequestsException",
        Map.of("Type", "User", "Reason", throttle.reason(), "message", message));
  }

  private static Response shaped(int status, String type, Map<String, String> body) {
    return Response.json(status, PlatformJson.MAPPER.writeValueAsBytes(body))
        .withHeader("x-amzn-ErrorType", type);
  }
}
