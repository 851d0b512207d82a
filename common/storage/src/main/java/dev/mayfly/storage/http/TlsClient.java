package dev.mayfly.storage.http;

import java.io.IOException;
import java.net.Socket;

/** The dialling side of TLS. Thread-safe. */
public interface TlsClient {
  /** Shakes hands over a connected socket, within its read timeout, and verifies the host name. */
  Line secure(Socket socket, String host, int port) throws IOException;

  /** Makes clients. Both methods fail if the truststore can't be read. */
  interface Library {
    /** One that trusts as {@link Tls#clusterTrust} does. */
    TlsClient forCluster(Tls files) throws IOException;

    /** One that trusts as {@link Tls#serviceTrust} does. */
    TlsClient forServices(Tls files) throws IOException;
  }
}
