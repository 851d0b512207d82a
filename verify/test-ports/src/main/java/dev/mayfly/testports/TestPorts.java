package dev.mayfly.testports;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback ports that stay a test's own until its JVM ends.
 *
 * <p>Each is held by a socket that is bound but does not listen. Linux then gives the port to no
 * other program that asks for a free one, refuses connections to it, and still lets a server that
 * names it listen there. Finding a port by listening on it is not safe, because a process that
 * another thread is starting keeps a copy of the listener for a moment.
 */
public final class TestPorts {
  private static final List<Socket> held = new ArrayList<>();

  private TestPorts() {}

  public static synchronized int reserve() throws IOException {
    Socket socket = new Socket();
    held.add(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
    return socket.getLocalPort();
  }
}
