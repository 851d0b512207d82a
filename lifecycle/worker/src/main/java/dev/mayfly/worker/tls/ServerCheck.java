package dev.mayfly.worker.tls;

import io.netty.internal.tcnative.CertificateVerifier;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/** Has the JDK judge a server's certificates, during a handshake. */
final class ServerCheck extends CertificateVerifier {
  /** The JDK's own limit. */
  static final int LONGEST_CHAIN = 10;

  /** The JDK's word for an exchange of keys that the certificate only signs, as all here are. */
  private static final String SIGNED_EXCHANGE = "UNKNOWN";

  private final String host;
  private final List<Lazy<TrustManager>> trusted;

  ServerCheck(String host, List<Lazy<TrustManager>> trusted) {
    this.host = host;
    this.trusted = trusted;
  }

  @Override
  public int verify(long ssl, byte[][] encoded, String authentication) {
    if (encoded.length == 0 || encoded.length > LONGEST_CHAIN) {
      return X509_V_ERR_CERT_REJECTED;
    }
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      X509Certificate[] chain = new X509Certificate[encoded.length];
      for (int i = 0; i < chain.length; i++) {
        chain[i] =
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encoded[i]));
      }
      return HostNames.areIn(chain[0], host) && isTrusted(chain)
          ? X509_V_OK
          : X509_V_ERR_CERT_UNTRUSTED;
    } catch (CertificateException | IOException | RuntimeException e) {
      return X509_V_ERR_CERT_REJECTED;
    }
  }

  private boolean isTrusted(X509Certificate[] chain) throws IOException {
    for (Lazy<TrustManager> manager : trusted) {
      try {
        ((X509TrustManager) manager.get()).checkServerTrusted(chain, SIGNED_EXCHANGE);
        return true;
      } catch (CertificateException e) {
        // The next may know its authority.
      }
    }
    return false;
  }
}
