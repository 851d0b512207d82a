package dev.mayfly.benchmarks.front;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;

/**
 * A connected socket to put beneath the JDK's TLS, which sends each record of 16 kB by a call of
 * its own. This lets many leave together, so the kernel and a host's relay handle far fewer
 * packets.
 */
final class GatheringSocket extends Socket {
  private static final int MOST_BYTES = 128 << 10;

  private final Socket socket;
  private final OutputStream out;
  private volatile boolean gathering;

  GatheringSocket(Socket socket) throws IOException {
    this.socket = socket;
    out =
        new BufferedOutputStream(socket.getOutputStream(), MOST_BYTES) {
          @Override
          public synchronized void flush() throws IOException {
            if (!gathering) {
              super.flush();
            }
          }
        };
  }

  /** Holds records back until {@link #release}. */
  void gather() {
    gathering = true;
  }

  void release() throws IOException {
    gathering = false;
    out.flush();
  }

  @Override
  public OutputStream getOutputStream() {
    return out;
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return socket.getInputStream();
  }

  @Override
  public boolean isConnected() {
    return socket.isConnected();
  }

  @Override
  public InetAddress getInetAddress() {
    return socket.getInetAddress();
  }

  @Override
  public int getSoLinger() {
    return -1;
  }

  @Override
  public int getSoTimeout() throws SocketException {
    return socket.getSoTimeout();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
