package dev.mayfly.platform.server;

import dev.mayfly.http.BodySink;
import dev.mayfly.http.Exchange;
import dev.mayfly.http.HttpServer;
import dev.mayfly.http.RequestHandler;
import dev.mayfly.http.SigV4Verifier;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.dispatch.Dispatcher;
import dev.mayfly.platform.link.Payloads;
import dev.mayfly.platform.link.Rehearsal;
import dev.mayfly.platform.link.SelectorLoop;
import dev.mayfly.platform.profile.Profile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A running platform. */
public final class PlatformServer implements AutoCloseable {
  private final SelectorLoop loop;
  private final HttpServer http;

  private PlatformServer(SelectorLoop loop, HttpServer http) {
    this.loop = loop;
    this.http = http;
  }

  public static PlatformServer start(PlatformSettings settings, Profile profile)
      throws IOException {
    Files.createDirectories(settings.folder());
    SSLContext tls = settings.tls().serverContext();
    SelectorLoop loop = new SelectorLoop("dispatcher");
    try {
      Dispatcher dispatcher =
          loop.call(() -> new Dispatcher(loop, profile, settings.folder().resolve("faults.jsonl")))
              .join();
      Routes routes =
          new Routes(
              new SigV4Verifier(settings.credentials(), PlatformClient.SERVICE),
              new InvokeApi(loop, dispatcher),
              new AdminApi(loop, dispatcher, new LinkServer(loop, dispatcher, settings, tls)));
      HttpServer.Options options =
          HttpServer.Options.of("platform", settings.bind(), settings.port())
              .withTls(tls)
              .withThreads(4)
              .withMaxBodyBytes(Payloads.MAX_BYTES);
      Thread.startVirtualThread(Rehearsal::run);
      return new PlatformServer(loop, HttpServer.start(options, routes));
    } catch (IOException | RuntimeException e) {
      loop.close();
      throw e;
    }
  }

  public URI uri() {
    return http.uri();
  }

  @Override
  public void close() {
    http.close();
    loop.close();
  }

  private record Routes(SigV4Verifier verifier, InvokeApi invokes, AdminApi admin)
      implements RequestHandler {

    /** Refuses an oversized body before the HTTP server does, since its 413 is not Lambda's. */
    @Override
    public @Nullable BodySink begin(Exchange exchange) {
      String length = Objects.requireNonNullElse(exchange.header("Content-Length"), "0");
      if (Long.parseLong(length) > Payloads.MAX_BYTES) {
        exchange.respond(InvokeApi.tooLarge(Payloads.MAX_BYTES));
      }
      return null;
    }

    @Override
    public void handle(Exchange exchange) {
      try {
        verifier.verify(exchange);
      } catch (SigV4Verifier.Denied denied) {
        exchange.respond(
            LambdaErrors.of(403, errorType(denied), String.valueOf(denied.getMessage())));
        return;
      }
      String function = InvokeApi.functionOf(exchange);
      if (function != null) {
        invokes.invoke(exchange, function);
      } else {
        admin.handle(exchange);
      }
    }

    private static String errorType(SigV4Verifier.Denied denied) {
      return switch (denied.code()) {
        case "InvalidAccessKeyId" -> "UnrecognizedClientException";
        case "AccessDenied" -> "AccessDeniedException";
        default -> "InvalidSignatureException";
      };
    }
  }
}
