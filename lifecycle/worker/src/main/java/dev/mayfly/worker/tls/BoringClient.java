package dev.mayfly.worker.tls;

import dev.mayfly.storage.http.Line;
import dev.mayfly.storage.http.TlsClient;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * Dials with BoringSSL, which takes fewer kinds of key than the JDK, and here fewer kinds of name.
 * Once it and a server have refused each other, later dials of that server are the JDK's. So a
 * caller that tries again reaches every server that the JDK would, and is told why it can't.
 */
final class BoringClient implements TlsClient {
  /** Those of TLS 1.3 can't be chosen, and are all as good. */
  private static final String OLDER_CIPHERS = "ECDHE+AESGCM:ECDHE+CHACHA20";

  private final List<Lazy<TrustManager>> trusted;
  private final Lazy<TlsClient> jdk;

  /** By server, whether BoringSSL suits it, once that is known. */
  private final Map<String, Boolean> suits = new ConcurrentHashMap<>();

  /** By host, of which a process knows a few. They are never freed. */
  private final Map<String, Long> contexts = new HashMap<>();

  /** Trusts what any of the managers trusts, and asks them in order. */
  BoringClient(List<Lazy<TrustManager>> trusted, Lazy<TlsClient> jdk) {
    this.trusted = trusted;
    this.jdk = jdk;
  }

  @Override
  public Line secure(Socket socket, String host, int port) throws IOException {
    String server = host + " " + port;
    if (!suits.getOrDefault(server, true)) {
      return jdk.get().secure(socket, host, port);
    }
    try {
      Line line = BoringLine.open(contextFor(host), socket, host);
      suits.put(server, true);
      return line;
    } catch (SSLException e) {
      suits.put(server, false);
      throw e;
    } catch (EOFException | SocketException e) {
      // Some servers refuse by hanging up.
      if (!socket.isClosed()) {
        suits.putIfAbsent(server, false);
      }
      throw e;
    }
  }

  private synchronized long contextFor(String host) throws SSLException {
    Long known = contexts.get(host);
    if (known != null) {
      return known;
    }
    try {
      long context =
          SSLContext.make(SSL.SSL_PROTOCOL_TLSV1_2 | SSL.SSL_PROTOCOL_TLSV1_3, SSL.SSL_MODE_CLIENT);
      SSLContext.setOptions(context, SSL.SSL_OP_NO_TLSv1 | SSL.SSL_OP_NO_TLSv1_1);
      SSLContext.setCipherSuite(context, OLDER_CIPHERS, false);
      SSLContext.setCurvesList(context, "X25519", "P-256", "P-384");
      SSLContext.setCertVerifyCallback(context, new ServerCheck(host, trusted));
      SSLContext.setVerify(context, SSL.SSL_CVERIFY_REQUIRED, ServerCheck.LONGEST_CHAIN);
      contexts.put(host, context);
      return context;
    } catch (Exception e) {
      throw new SSLException("cannot set up TLS: " + e.getMessage(), e);
    }
  }
}
