package dev.mayfly.platform.server;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.platform.dispatch.Dispatcher;
import dev.mayfly.platform.dispatch.InvokeRequest;
import dev.mayfly.platform.dispatch.ThrottleCause;
import dev.mayfly.platform.link.Payloads;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.profile.Breakage;
import dev.mayfly.platform.profile.PlatformJson;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Lambda's Invoke. Every function name stands for what the hosts run, and an alias chooses among
 * that.
 */
final class InvokeApi {
  /** A name, or an ARN, with or without a version or an alias. */
  private static final Pattern PATH =
      Pattern.compile(
          "/2015-03-31/functions/(?:[\\w:-]*:function:)?([\\w.-]{1,170})(?::\\$LATEST|:([\\w$.-]+))?/invocations");

  private final SelectorLoop loop;
  private final Dispatcher dispatcher;

  InvokeApi(SelectorLoop loop, Dispatcher dispatcher) {
    this.loop = loop;
    this.dispatcher = dispatcher;
  }

  /** Returns null if the request is not an Invoke. */
  static @Nullable String functionOf(Exchange exchange) {
    Matcher path = PATH.matcher(exchange.path());
    return exchange.method().equals("POST") && path.matches() ? path.group(1) : null;
  }

  private static String aliasOf(Exchange exchange) {
    Matcher path = PATH.matcher(exchange.path());
    return path.matches() && path.group(2) != null ? path.group(2) : "";
  }

  static Response tooLarge(int limit) {
    return LambdaErrors.of(
        413, "RequestTooLargeException", "The request may hold at most " + limit + " bytes");
  }

  /** The run does not depend on the exchange, so a caller that goes away stops nothing. */
  void invoke(Exchange exchange, String function) {
    byte[] payload =
        exchange.body().length == 0 ? "{}".getBytes(StandardCharsets.UTF_8) : exchange.body();
    InvokeRequest request =
        new InvokeRequest(UUID.randomUUID().toString(), function, aliasOf(exchange), payload);
    Consumer<Response> answer =
        response -> exchange.respond(response.withHeader("x-amzn-RequestId", request.id()));
    String type =
        Objects.requireNonNullElse(exchange.header("X-Amz-Invocation-Type"), "RequestResponse");
    Response problem =
        check(payload, type.equals("Event") ? Payloads.MAX_EVENT_BYTES : Payloads.MAX_BYTES);
    if (problem != null) {
      answer.accept(problem);
      return;
    }
    loop.execute(() -> dispatch(request, type, answer));
  }

  private void dispatch(InvokeRequest request, String type, Consumer<Response> answer) {
    Breakage broken = dispatcher.profile().brokenFunctions().get(request.function());
    if (broken != null) {
      answer.accept(LambdaErrors.of(broken.status, broken.type, broken.message));
      return;
    }
    if (dispatcher.lacks(request.alias())) {
      answer.accept(
          LambdaErrors.of(
              404, "ResourceNotFoundException", "No host has the alias " + request.alias()));
      return;
    }
    switch (type) {
      case "RequestResponse" -> call(request, answer);
      case "Event" -> enqueue(request, answer);
      case "DryRun" -> answer.accept(Response.empty(204));
      default -> answer.accept(LambdaErrors.invalid("Unknown invocation type '" + type + "'"));
    }
  }

  private static @Nullable Response check(byte[] payload, int limit) {
    if (payload.length > limit) {
      return tooLarge(limit);
    }
    try {
      // Unlike readTree, this refuses a payload of only white space.
      PlatformJson.MAPPER.readValue(payload, JsonNode.class);
      return null;
    } catch (JacksonException e) {
      return LambdaErrors.of(
          400,
          "InvalidRequestContentException",
          "The payload is not JSON: " + PlatformJson.explain(e));
    }
  }

  private void call(InvokeRequest request, Consumer<Response> answer) {
    ThrottleCause throttle = dispatcher.call(request, result -> answer.accept(responseTo(result)));
    if (throttle != null) {
      answer.accept(LambdaErrors.throttled(throttle));
    }
  }

  private void enqueue(InvokeRequest request, Consumer<Response> answer) {
    ThrottleCause throttle = dispatcher.enqueue(request);
    answer.accept(throttle == null ? Response.empty(202) : LambdaErrors.throttled(throttle));
  }

  /** A function error says that the run is over. Where that is not known, the answer is a 500. */
  private static Response responseTo(InvokeRequest.Result result) {
    Response ran =
        Response.json(200, result.payload()).withHeader("X-Amz-Executed-Version", "$LATEST");
    return switch (result.ending()) {
      case RESPONDED -> ran;
      case FUNCTION_ERROR, TIMED_OUT, OUT_OF_MEMORY, KILLED, EXITED, NOT_STARTED, HOST_LOST ->
          ran.withHeader("X-Amz-Function-Error", "Unhandled");
      case DROPPED, HOST_SILENT ->
          LambdaErrors.of(500, "ServiceException", "The platform lost track of the invocation");
    };
  }
}
