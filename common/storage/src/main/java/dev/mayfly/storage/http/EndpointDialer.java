package dev.mayfly.storage.http;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens connections to endpoints, trying every address of a name. Thread-safe. */
public final class EndpointDialer {
  private final Tls trust;
  private final int endpoints;
  private final Proxy proxy;
  private final boolean nearStore;
  private @Nullable TlsClient tls;

  public EndpointDialer(Tls trust, @Nullable String proxy, int endpoints, boolean nearStore) {
    this.trust = trust;
    this.proxy = proxy(proxy);
    this.endpoints = endpoints;
    this.nearStore = nearStore;
  }

  /** Fails if the endpoint needs a truststore that can't be read, which no retry would cure. */
  public synchronized void prepare(Endpoint endpoint) throws IOException {
    if (tls == null && endpoint.isSecure()) {
      tls = trust.library().forServices(trust);
    }
  }

  public HttpConnection connect(Endpoint endpoint, Retries retries) throws IOException {
    return connect(endpoint, retries, null);
  }

  /** As above, but tries one of the name's addresses only after the others. */
  public HttpConnection connect(
      Endpoint endpoint, Retries retries, @Nullable InetSocketAddress unwanted) throws IOException {
    Socket socket =
        reach(endpoint, endpoint.addresses.inTurn(addresses(endpoint), unwanted), retries);
    try {
      socket.setTcpNoDelay(true);
      if (nearStore) {
        socket.setSendBufferSize(SlowTransfers.SEND_BUFFER_BYTES);
      }
      TlsClient client = client(endpoint);
      String host = endpoint.uri.getHost();
      return new HttpConnection(
          endpoint,
          socket,
          client == null ? Line.of(socket) : client.secure(socket, host, endpoint.port()));
    } catch (IOException | RuntimeException e) {
      socket.close();
      throw e;
    }
  }

  /** Tries the addresses in order. */
  public Socket reach(Endpoint endpoint, List<InetSocketAddress> addresses, Retries retries)
      throws IOException {
    for (int tried = 0; ; tried++) {
      boolean last = tried == addresses.size() - 1;
      Socket socket = endpoint.isSecure() ? new BufferedSocket(proxy) : new Socket(proxy);
      try {
        socket.setSoTimeout(retries.stallMillis());
        socket.connect(addresses.get(tried), retries.connectMillis(!last || endpoints > 1));
        endpoint.addresses.tried(addresses.get(tried), true);
        return socket;
      } catch (IOException e) {
        socket.close();
        endpoint.addresses.tried(addresses.get(tried), false);
        if (last) {
          if (e instanceof SocketTimeoutException) {
            endpoint.foundSilent();
          }
          throw e;
        }
      }
    }
  }

  private List<InetSocketAddress> addresses(Endpoint endpoint) throws UnknownHostException {
    String host = endpoint.uri.getHost();
    try {
      return Stream.of(InetAddress.getAllByName(host))
          .map(address -> new InetSocketAddress(address, endpoint.port()))
          .toList();
    } catch (UnknownHostException e) {
      if (proxy.equals(Proxy.NO_PROXY)) {
        throw e;
      }
      // The proxy may know the name.
      return List.of(InetSocketAddress.createUnresolved(host, endpoint.port()));
    }
  }

  private synchronized @Nullable TlsClient client(Endpoint endpoint) throws IOException {
    prepare(endpoint);
    return endpoint.isSecure() ? tls : null;
  }

  private static Proxy proxy(@Nullable String hostAndPort) {
    if (hostAndPort == null) {
      return Proxy.NO_PROXY;
    }
    URI uri = URI.create("socks://" + hostAndPort);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("a storage proxy must be host:port, not " + hostAndPort);
    }
    return new Proxy(Proxy.Type.SOCKS, new InetSocketAddress(uri.getHost(), uri.getPort()));
  }

  /** The JDK's TLS would otherwise read each record of 16 kB by two calls to the kernel. */
  private static final class BufferedSocket extends Socket {
    private static final int BUFFER_BYTES = 64 << 10;

    private @Nullable InputStream in;

    BufferedSocket(Proxy proxy) {
      super(proxy);
    }

    @Override
    public synchronized InputStream getInputStream() throws IOException {
      if (in == null) {
        in = new BufferedInputStream(super.getInputStream(), BUFFER_BYTES);
      }
      return in;
    }
  }
}
