package dev.mayfly.scheduler.server;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import java.security.PublicKey;
import java.security.interfaces.ECPublicKey;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.X509KeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the TLS library for the thousands of connections to workers and to the platform. Netty's
 * default is BoringSSL, whose handshakes cost a third of the JDK's, but which takes fewer kinds of
 * key. The bundled platform has a key like the scheduler's, and Lambda's is an RSA key.
 */
final class TlsLibrary {
  private static final int LARGEST_CURVE_BITS = 384;

  private TlsLibrary() {}

  static SslProvider forKeys(@Nullable KeyManagerFactory keys) {
    return keys == null || publicKeys(keys).allMatch(TlsLibrary::isCommon)
        ? SslContext.defaultServerProvider()
        : SslProvider.JDK;
  }

  private static Stream<PublicKey> publicKeys(KeyManagerFactory keys) {
    X509KeyManager manager = (X509KeyManager) keys.getKeyManagers()[0];
    return Stream.of("RSA", "EC", "EdDSA", "RSASSA-PSS")
        .map(kind -> manager.getServerAliases(kind, null))
        .filter(Objects::nonNull)
        .flatMap(Stream::of)
        .map(alias -> manager.getCertificateChain(alias)[0].getPublicKey());
  }

  private static boolean isCommon(PublicKey key) {
    return key instanceof ECPublicKey curve
        ? curve.getParams().getOrder().bitLength() <= LARGEST_CURVE_BITS
        : key.getAlgorithm().equals("RSA");
  }
}
