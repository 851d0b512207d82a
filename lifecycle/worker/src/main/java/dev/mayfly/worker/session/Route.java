package dev.mayfly.worker.session;

import dev.mayfly.storage.http.Line;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.http.TlsClient;
import dev.mayfly.worker.tls.BoringTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How control connections reach a scheduler: directly or by SOCKS5, in the clear or by TLS. */
record Route(Proxy proxy, @Nullable TlsClient tls) {
  /** Only a backstop. The keeper drops a dial that hangs much sooner. */
  private static final Duration CONNECT_LIMIT = Duration.ofSeconds(10);

  static Route fromEnvironment(Map<String, String> environment) throws IOException {
    String socks = environment.getOrDefault("MAYFLY_DIAL_PROXY", "");
    Tls tls = Tls.fromEnvironment(environment);
    boolean secure =
        tls.truststore() != null || Boolean.parseBoolean(environment.get("MAYFLY_DIAL_TLS"));
    return new Route(
        socks.isEmpty() ? Proxy.NO_PROXY : new Proxy(Proxy.Type.SOCKS, resolve(socks)),
        secure ? BoringTls.LIBRARY.forCluster(tls) : null);
  }

  Socket newSocket() {
    return new Socket(proxy);
  }

  /** Connects a socket from {@link #newSocket}, and returns what to speak through. */
  Line connect(Socket socket, String address) throws IOException {
    InetSocketAddress target = resolve(address);
    socket.connect(target, (int) CONNECT_LIMIT.toMillis());
    socket.setTcpNoDelay(true);
    return tls == null
        ? Line.of(socket)
        : tls.secure(socket, target.getHostString(), target.getPort());
  }

  private static InetSocketAddress resolve(String address) throws IOException {
    int colon = address.lastIndexOf(':');
    try {
      return new InetSocketAddress(
          address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException(address + " is not HOST:PORT", e);
    }
  }
}
