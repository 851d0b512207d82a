package dev.mayfly.storage.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A proxy that chooses a store on loopback for each request, by its first line. */
final class RoutingRelay implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?i)\ncontent-length: *(\\d+)");

  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final Function<String, URI> route;

  RoutingRelay(Function<String, URI> route) throws IOException {
    this.route = route;
    Thread.startVirtualThread(this::accept);
  }

  URI uri() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  private void accept() {
    try {
      while (true) {
        Socket near = listener.accept();
        Thread.startVirtualThread(() -> pass(near));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket near) {
    try (near) {
      InputStream in = near.getInputStream();
      StringBuilder head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        int next = in.read();
        if (next < 0) {
          return;
        }
        head.append((char) next);
      }
      URI store = route.apply(head.substring(0, head.indexOf("\r")));
      Matcher length = LENGTH.matcher(head);
      byte[] body = in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
      head.insert(head.length() - 2, "connection: close\r\n");
      try (Socket far = new Socket(listener.getInetAddress(), store.getPort())) {
        far.getOutputStream().write(head.toString().getBytes(ISO_8859_1));
        far.getOutputStream().write(body);
        far.getInputStream().transferTo(near.getOutputStream());
      }
    } catch (IOException closed) {
      // The client has given up.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
