package dev.mayfly.platform.server;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.dispatch.Dispatcher;
import dev.mayfly.platform.link.LinkTicket;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.profile.PlatformJson;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The routes that Lambda does not have: those for operators, and the one by which hosts join. */
final class AdminApi {
  private static final Logger LOG = LoggerFactory.getLogger(AdminApi.class);

  private final SelectorLoop loop;
  private final Dispatcher dispatcher;
  private final LinkServer links;

  AdminApi(SelectorLoop loop, Dispatcher dispatcher, LinkServer links) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.links = links;
  }

  /** Each call has a virtual thread, so a long report holds up neither the loop nor Invoke. */
  void handle(Exchange exchange) {
    Thread.startVirtualThread(() -> exchange.respond(answer(exchange)));
  }

  private Response answer(Exchange exchange) {
    String route = exchange.method() + " " + exchange.path();
    try {
      CompletableFuture<?> result = start(route, exchange.body());
      return result == null
          ? LambdaErrors.of(404, "ResourceNotFoundException", "There is no route " + route)
          : Response.json(200, PlatformJson.MAPPER.writeValueAsBytes(result.join()));
    } catch (JacksonException e) {
      return LambdaErrors.invalid(PlatformJson.explain(e));
    } catch (CompletionException e) {
      if (e.getCause() instanceof IllegalArgumentException invalid) {
        return LambdaErrors.invalid(String.valueOf(invalid.getMessage()));
      }
      LOG.error("{} failed", route, e);
      return LambdaErrors.of(500, "ServiceException", "The platform's log has the cause");
    }
  }

  private @Nullable CompletableFuture<?> start(String route, byte[] body) {
    return switch (route) {
      case "GET /admin/meter" -> loop.call(dispatcher::meter);
      case "GET /admin/faults" -> loop.call(dispatcher::faults);
      case "GET /admin/hosts" -> loop.call(dispatcher::hosts);
      case "GET /admin/invocations" -> loop.call(dispatcher::invocations);
      case "GET /admin/profile" -> loop.call(dispatcher::profile);
      case "PUT /admin/profile" -> {
        JsonNode changes = PlatformJson.MAPPER.readTree(body);
        yield loop.call(() -> dispatcher.use(dispatcher.profile().with(changes)));
      }
      case "POST /admin/inject" -> {
        Injection injection = PlatformJson.MAPPER.readValue(body, Injection.class);
        yield CompletableFuture.completedFuture(injection)
            .thenComposeAsync(dispatcher::inject, loop);
      }
      case "POST /admin/drop-warm" -> loop.call(dispatcher::dropWarm);
      case "POST " + LinkTicket.ROUTE -> loop.call(links::issueTicket);
      default -> null;
    };
  }
}
