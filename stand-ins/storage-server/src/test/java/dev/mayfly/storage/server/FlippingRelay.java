package dev.mayfly.storage.server;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;

/** A network that changes the last byte of some text, wherever a store on loopback sends that. */
final class FlippingRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final AtomicInteger sightings = new AtomicInteger();
  private final byte[] text;
  private final IntUnaryOperator bits;

  /** Takes the bits to flip at each sighting of the text, by its number from zero. */
  FlippingRelay(URI store, byte[] text, IntUnaryOperator bits) throws IOException {
    this.text = text;
    this.bits = bits;
    Thread.startVirtualThread(() -> accept(store.getPort()));
  }

  URI uri() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  int sightings() {
    return sightings.get();
  }

  private void accept(int port) {
    try {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
        Thread.startVirtualThread(() -> pass(near, far, false));
        Thread.startVirtualThread(() -> pass(far, near, true));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void pass(Socket from, Socket to, boolean flips) {
    try (InputStream in = from.getInputStream();
        OutputStream out = to.getOutputStream()) {
      byte[] bytes = new byte[8192];
      byte[] last = new byte[text.length];
      for (int count; (count = in.read(bytes)) >= 0; out.write(bytes, 0, count)) {
        for (int at = 0; flips && at < count; at++) {
          System.arraycopy(last, 1, last, 0, last.length - 1);
          last[last.length - 1] = bytes[at];
          if (Arrays.equals(last, text)) {
            bytes[at] = (byte) (bytes[at] ^ bits.applyAsInt(sightings.getAndIncrement()));
          }
        }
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
