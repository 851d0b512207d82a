package dev.mayfly.storage;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The PKCS12 files that the {@code MAYFLY_TLS_*} variables name. Nothing is loaded until it is
 * asked for, so a process that never uses TLS pays nothing.
 */
public record Tls(@Nullable String keystore, @Nullable String truststore, String password) {
  public static final String KEYSTORE = "MAYFLY_TLS_KEYSTORE";
  public static final String TRUSTSTORE = "MAYFLY_TLS_TRUSTSTORE";
  public static final String PASSWORD = "MAYFLY_TLS_PASSWORD";

  /** Serves in the clear, and trusts the JDK's authorities. */
  public static final Tls NONE = new Tls(null, null, "");

  public static Tls fromEnvironment(Map<String, String> environment) {
    return new Tls(
        Variables.first(environment, KEYSTORE),
        Variables.first(environment, TRUSTSTORE),
        environment.getOrDefault(PASSWORD, ""));
  }

  /** The context to serve with, or null if there is no keystore. */
  public @Nullable SSLContext serverContext() throws IOException {
    KeyManagerFactory keys = keyManagers();
    return keys == null ? null : context(keys);
  }

  /**
   * The context to dial with. The caller must turn on host name checks, as {@link #secure} does.
   */
  public SSLContext clientContext() throws IOException {
    return context(null);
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
    try {
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(truststore == null ? null : load(TRUSTSTORE, truststore));
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load trusted certificates: " + e.getMessage(), e);
    }
  }

  /** Shakes hands over a connected socket, within its read timeout, and verifies the host name. */
  public static SSLSocket secure(SSLContext context, Socket socket, String host, int port)
      throws IOException {
    var secured = (SSLSocket) context.getSocketFactory().createSocket(socket, host, port, true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    secured.startHandshake();
    return secured;
  }

  private SSLContext context(@Nullable KeyManagerFactory keys) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          keys == null ? null : keys.getKeyManagers(), trustManagers().getTrustManagers(), null);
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
