package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A network that can deliver every request to a store on loopback a second time, much later. */
final class ReplayingRelay implements AutoCloseable {
  private static final String LAST = "GET / HTTP/1.1\r\nhost: any\r\nconnection: close\r\n\r\n";

  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final List<ByteArrayOutputStream> connections = new CopyOnWriteArrayList<>();
  private final int port;

  ReplayingRelay(URI store) throws IOException {
    port = store.getPort();
    Thread.startVirtualThread(this::accept);
  }

  URI uri() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  /** Returns the replies. */
  String replay() throws IOException {
    StringBuilder replies = new StringBuilder();
    for (ByteArrayOutputStream requests : connections) {
      try (Socket far = new Socket(listener.getInetAddress(), port)) {
        requests.writeTo(far.getOutputStream());
        far.getOutputStream().write(LAST.getBytes(UTF_8));
        replies.append(new String(far.getInputStream().readAllBytes(), UTF_8));
      }
    }
    return replies.toString();
  }

  private void accept() {
    try {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(listener.getInetAddress(), port);
        var requests = new ByteArrayOutputStream();
        connections.add(requests);
        Thread.startVirtualThread(() -> pass(near, far, requests));
        Thread.startVirtualThread(() -> pass(far, near, OutputStream.nullOutputStream()));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private static void pass(Socket from, Socket to, OutputStream copy) {
    try (from;
        to) {
      byte[] bytes = new byte[8192];
      for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
        copy.write(bytes, 0, count);
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException closed) {
      // The other direction has ended.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
