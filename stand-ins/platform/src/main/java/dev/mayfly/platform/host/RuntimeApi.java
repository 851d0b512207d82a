package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.HttpServer;
import dev.mayfly.http.RequestHandler;
import dev.mayfly.http.Response;
import dev.mayfly.platform.admin.Ending;
import dev.mayfly.platform.link.Payloads;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.link.ToHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lambda's Runtime API for one sandbox, on a loopback port of its own. The port is what identifies
 * the sandbox, so no request on it can reach another's invocation.
 */
final class RuntimeApi implements RequestHandler {
  static final String REGION = "us-east-1";
  private static final String ROOT = "/2018-06-01/runtime/";
  private static final String RUN_HEADER = "lambda-runtime-invocation-id";
  private static final Pattern RESULT =
      Pattern.compile("POST " + ROOT + "invocation/([^/]+)/(response|error)");
  private static final byte[] ACCEPTED = "{\"status\":\"OK\"}".getBytes(UTF_8);

  /** A connection may be silent for a whole invocation, or frozen at any point. */
  private static final Duration PATIENCE = Duration.ofDays(1);

  private final Sandbox sandbox;

  private RuntimeApi(Sandbox sandbox) {
    this.sandbox = sandbox;
  }

  static CompletableFuture<HttpServer> listen(SelectorLoop loop, Sandbox sandbox) {
    HttpServer.Options options =
        HttpServer.Options.of("the Runtime API", "127.0.0.1", 0)
            .withMaxBodyBytes(Payloads.MAX_BYTES)
            .withTimeouts(PATIENCE, PATIENCE);
    return HttpServer.startOn(loop.group(), options, new RuntimeApi(sandbox));
  }

  /** Answers a waiting {@code invocation/next}. */
  static void deliver(Exchange waiting, ToHost.Invoke invoke) {
    long now = System.currentTimeMillis();
    String trace = invoke.run().replace("-", "");
    waiting.respond(
        Response.json(200, invoke.payload())
            .withHeader("Lambda-Runtime-Aws-Request-Id", invoke.requestId())
            .withHeader(RUN_HEADER, invoke.run())
            .withHeader(
                "Lambda-Runtime-Deadline-Ms", Long.toString(now + invoke.lifetime().toMillis()))
            .withHeader(
                "Lambda-Runtime-Invoked-Function-Arn",
                "arn:aws:lambda:" + REGION + ":000000000000:function:" + invoke.function())
            .withHeader(
                "Lambda-Runtime-Trace-Id",
                "Root=1-%08x-%s;Parent=%s;Sampled=0"
                    .formatted(now / 1000, trace.substring(0, 24), trace.substring(16))));
  }

  @Override
  public void handle(Exchange exchange) {
    String route = exchange.method() + " " + exchange.rawPath();
    Matcher result = RESULT.matcher(route);
    if (route.equals("GET " + ROOT + "invocation/next")) {
      sandbox.askedForNext(exchange);
    } else if (result.matches()) {
      Ending ending = result.group(2).equals("error") ? Ending.FUNCTION_ERROR : Ending.RESPONDED;
      if (sandbox.isRunning(result.group(1), exchange.header(RUN_HEADER))) {
        exchange.respond(Response.json(202, ACCEPTED));
        sandbox.answered(ending, exchange.body());
      } else {
        exchange.respond(
            Response.json(400, Payloads.error("InvalidRequestID", "Invalid request ID")));
      }
    } else if (route.equals("POST " + ROOT + "init/error")) {
      exchange.respond(Response.json(202, ACCEPTED));
      sandbox.destroy(Ending.EXITED, exchange.body());
    } else {
      exchange.respond(Response.json(404, Payloads.error("NotFound", route)));
    }
  }

  @Override
  public void refusedAsTooLarge(Exchange exchange) {
    String cause = "The response is larger than " + Payloads.MAX_BYTES + " bytes";
    sandbox.answered(Ending.FUNCTION_ERROR, Payloads.error("Function.ResponseSizeTooLarge", cause));
  }
}
