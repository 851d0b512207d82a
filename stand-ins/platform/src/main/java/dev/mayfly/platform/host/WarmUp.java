package dev.mayfly.platform.host;

import dev.mayfly.http.HttpServer;
import dev.mayfly.http.Response;
import dev.mayfly.platform.link.Rehearsal;
import dev.mayfly.platform.link.SelectorLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads what a sandbox needs, which would add a quarter of a second to a new host's first starts.
 */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  private WarmUp() {}

  static void run(SelectorLoop loop) {
    Rehearsal.run();
    var _ = Signal.values();
    try (HttpServer api =
            HttpServer.startOn(
                    loop.group(),
                    HttpServer.Options.of("a trial", "127.0.0.1", 0),
                    exchange -> exchange.respond(Response.json(200, new byte[1])))
                .join();
        Relay relay = new Relay(1000);
        Socket worker = new Socket(new Proxy(Proxy.Type.SOCKS, loopback(relay.port())))) {
      worker.connect(loopback(api.port()));
      worker
          .getOutputStream()
          .write("GET / HTTP/1.1\r\nHost: trial\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      var _ = worker.getInputStream().read();
    } catch (IOException e) {
      LOG.warn("A trial of a sandbox's ports failed: {}", e.toString());
    }
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
