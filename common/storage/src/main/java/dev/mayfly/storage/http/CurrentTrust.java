package dev.mayfly.storage.http;

import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Reads the truststore again before it refuses a server, so that a new member's certificate needs
 * no restart. Thread-safe.
 */
final class CurrentTrust extends X509ExtendedTrustManager {
  private interface Check {
    void by(X509ExtendedTrustManager trust) throws CertificateException;
  }

  private final Tls files;
  private volatile X509ExtendedTrustManager trust;

  CurrentTrust(Tls files) throws IOException {
    this.files = files;
    trust = read();
  }

  private X509ExtendedTrustManager read() throws IOException {
    return (X509ExtendedTrustManager) files.trustManagers().getTrustManagers()[0];
  }

  private void check(Check check) throws CertificateException {
    try {
      check.by(trust);
    } catch (CertificateException refused) {
      try {
        trust = read();
      } catch (IOException unreadable) {
        refused.addSuppressed(unreadable);
        throw refused;
      }
      check.by(trust);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(by -> by.checkServerTrusted(chain, type));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(by -> by.checkServerTrusted(chain, type, socket));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(by -> by.checkServerTrusted(chain, type, engine));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    trust.checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    trust.checkClientTrusted(chain, type, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    trust.checkClientTrusted(chain, type, engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return trust.getAcceptedIssuers();
  }
}
