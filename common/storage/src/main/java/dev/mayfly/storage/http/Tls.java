package dev.mayfly.storage.http;

import dev.mayfly.storage.environment.Variables;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The PKCS12 files that the {@code MAYFLY_TLS_*} variables name. Nothing is loaded until it is
 * asked for, so a process that never uses TLS pays nothing.
 *
 * @param library dials storage, and a worker's scheduler
 */
public record Tls(
    @Nullable String keystore,
    @Nullable String truststore,
    String password,
    TlsClient.Library library) {
  public static final String KEYSTORE = "MAYFLY_TLS_KEYSTORE";
  public static final String TRUSTSTORE = "MAYFLY_TLS_TRUSTSTORE";
  public static final String PASSWORD = "MAYFLY_TLS_PASSWORD";

  /** Serves in the clear, and trusts the JDK's authorities. */
  public static final Tls NONE = new Tls(null, null, "");

  public Tls(@Nullable String keystore, @Nullable String truststore, String password) {
    this(keystore, truststore, password, JdkTls.LIBRARY);
  }

  public Tls by(TlsClient.Library other) {
    return new Tls(keystore, truststore, password, other);
  }

  public static Tls fromEnvironment(Map<String, String> environment) {
    return new Tls(
        Variables.first(environment, KEYSTORE),
        Variables.first(environment, TRUSTSTORE),
        environment.getOrDefault(PASSWORD, ""));
  }

  /** The context to serve with, or null if there is no keystore. */
  public @Nullable SSLContext serverContext() throws IOException {
    KeyManagerFactory keys = keyManagers();
    return keys == null ? null : context(keys, clusterTrust());
  }

  /** The context to dial the cluster with. It checks no host name, as {@link #secure} does. */
  public SSLContext clientContext() throws IOException {
    return context(null, clusterTrust());
  }

  /** The context to dial storage with. */
  SSLContext serviceContext() throws IOException {
    return context(null, serviceTrust().getTrustManagers());
  }

  /** An engine that dials a host, and verifies its name. */
  public SSLEngine clientEngine(String host, int port) throws IOException {
    SSLEngine engine = clientContext().createSSLEngine(host, port);
    engine.setUseClientMode(true);
    engine.setSSLParameters(checkingHost(engine.getSSLParameters()));
    return engine;
  }

  /** The server's key, or null if there is no keystore. */
  public @Nullable KeyManagerFactory keyManagers() throws IOException {
    if (keystore == null) {
      return null;
    }
    try {
      var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(load(KEYSTORE, keystore), password.toCharArray());
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the key in " + keystore + ": " + e.getMessage(), e);
    }
  }

  /** Trusts the truststore's certificates, or the JDK's authorities if there is none. */
  public TrustManagerFactory trustManagers() throws IOException {
    return trusting(truststore == null ? null : load(TRUSTSTORE, truststore));
  }

  /** The same, and also the certificates that are added to the truststore later. */
  public TrustManager clusterTrust() throws IOException {
    return new CurrentTrust(this);
  }

  /**
   * Trusts the JDK's authorities as well as the truststore's. Storage and the platform may be the
   * cluster's own, or AWS's.
   */
  public TrustManagerFactory serviceTrust() throws IOException {
    TrustManagerFactory authorities = trusting(null);
    if (truststore == null) {
      return authorities;
    }
    KeyStore both = load(TRUSTSTORE, truststore);
    X509Certificate[] roots =
        ((X509TrustManager) authorities.getTrustManagers()[0]).getAcceptedIssuers();
    try {
      for (int i = 0; i < roots.length; i++) {
        both.setCertificateEntry("jdk-authority-" + i, roots[i]);
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot add the JDK's authorities: " + e.getMessage(), e);
    }
    return trusting(both);
  }

  private static TrustManagerFactory trusting(@Nullable KeyStore certificates) throws IOException {
    try {
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(certificates);
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load trusted certificates: " + e.getMessage(), e);
    }
  }

  /** Shakes hands over a connected socket, within its read timeout, and verifies the host name. */
  public static SSLSocket secure(SSLContext context, Socket socket, String host, int port)
      throws IOException {
    var secured = (SSLSocket) context.getSocketFactory().createSocket(socket, host, port, true);
    secured.setSSLParameters(checkingHost(secured.getSSLParameters()));
    secured.startHandshake();
    return secured;
  }

  private static SSLParameters checkingHost(SSLParameters parameters) {
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    return parameters;
  }

  private static SSLContext context(@Nullable KeyManagerFactory keys, TrustManager... trust)
      throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys == null ? null : keys.getKeyManagers(), trust, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot set up TLS: " + e.getMessage(), e);
    }
  }

  private KeyStore load(String variable, String file) throws IOException {
    try (InputStream in = new FileInputStream(file)) {
      KeyStore store = KeyStore.getInstance("PKCS12");
      store.load(in, password.toCharArray());
      return store;
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException("cannot read " + variable + "=" + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "Tls[keystore=" + keystore + ", truststore=" + truststore + "]";
  }
}
