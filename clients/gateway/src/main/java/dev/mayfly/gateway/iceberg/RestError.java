package dev.mayfly.gateway.iceberg;

import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.http.Response;
import java.util.Map;

/** A refusal, in the form that Iceberg's clients show. */
final class RestError extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String type;

  RestError(int status, String type, String message) {
    super(message);
    this.status = status;
    this.type = type;
  }

  static RestError forbidden(String message) {
    return new RestError(403, "ForbiddenException", message);
  }

  Response toResponse() {
    return Response.json(
        status,
        Json.MAPPER.writeValueAsBytes(
            Map.of(
                "error",
                Map.of("message", String.valueOf(getMessage()), "type", type, "code", status))));
  }
}
