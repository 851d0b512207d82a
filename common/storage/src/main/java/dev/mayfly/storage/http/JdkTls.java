package dev.mayfly.storage.http;

import java.io.IOException;
import javax.net.ssl.SSLContext;

/** The JDK's own TLS. */
public enum JdkTls implements TlsClient.Library {
  LIBRARY;

  @Override
  public TlsClient forCluster(Tls files) throws IOException {
    return client(files.clientContext());
  }

  @Override
  public TlsClient forServices(Tls files) throws IOException {
    return client(files.serviceContext());
  }

  private static TlsClient client(SSLContext context) {
    return (socket, host, port) -> Line.of(Tls.secure(context, socket, host, port));
  }
}
