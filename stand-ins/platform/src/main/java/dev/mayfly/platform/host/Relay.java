package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.DataInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A SOCKS5 proxy (RFC 1928, CONNECT only) that stands for one sandbox's network path, and can cap
 * or cut it. Each direction of each connection has a virtual thread; the monitor guards the cuts
 * and the set of sockets.
 */
final class Relay implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);
  private static final int VERSION = 5;
  private static final int CONNECT = 1;
  private static final byte SUCCEEDED = 0;
  private static final byte REFUSED = 5;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int LEAST_BUFFER_BYTES = 16 << 10;
  private static final int MOST_BUFFER_BYTES = 256 << 10;

  /** Under a cap, a buffer holds what passes in this time. Smaller ones cost far more CPU. */
  private static final double BUFFER_SECONDS = 0.004;

  /** Two for each of the 1,024 descriptors that Lambda gives a sandbox. */
  private static final int MAX_SOCKETS = 2048;

  private final ServerSocket listener;
  private final int bufferBytes;
  private final Pace upload;
  private final Pace download;
  private final Set<Socket> sockets = new HashSet<>();
  private int silentCuts;
  private int resetCuts;

  /** {@code mbit} caps all connections together, each way; 0 means no cap. */
  Relay(double mbit) throws IOException {
    listener = ServerSocketChannel.open().socket();
    // A network path holds little. Large buffers would hide a slow upload from its sender.
    listener.setReceiveBufferSize(MOST_BUFFER_BYTES);
    listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 128);
    bufferBytes =
        Math.clamp((long) (mbit * 1e6 / 8 * BUFFER_SECONDS), LEAST_BUFFER_BYTES, MOST_BUFFER_BYTES);
    upload = new Pace(mbit);
    download = new Pace(mbit);
    Thread.startVirtualThread(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Holds back bytes, closes and new dials, as a network that loses every packet does. */
  synchronized Runnable cutSilently() {
    silentCuts++;
    return this::endSilentCut;
  }

  /** Resets both ends of every connection and refuses new ones. */
  synchronized Runnable cutWithReset() {
    resetCuts++;
    List.copyOf(sockets).forEach(socket -> discard(socket, true));
    return this::endResetCut;
  }

  private synchronized void endSilentCut() {
    silentCuts--;
    notifyAll();
  }

  private synchronized void endResetCut() {
    resetCuts--;
  }

  /** Connections end by themselves when the worker's sockets close, after its last bytes. */
  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException e) {
      LOG.debug("Closing a relay failed", e);
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket worker = listener.accept();
        Thread.startVirtualThread(() -> serve(worker));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        LOG.warn("A relay stopped accepting: {}", e.toString());
        close();
      }
    }
  }

  private void serve(Socket worker) {
    Socket target;
    try {
      target = SocketChannel.open().socket();
    } catch (IOException outOfDescriptors) {
      discard(worker, true);
      return;
    }
    try {
      admit(worker, target);
      if (connect(worker, target)) {
        Thread down = Thread.startVirtualThread(() -> pump(target, worker, download));
        pump(worker, target, upload);
        down.join();
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("A relayed dial failed", e);
    } finally {
      discard(worker, false);
      discard(target, false);
    }
  }

  private synchronized void admit(Socket worker, Socket target) throws IOException {
    if (resetCuts > 0 || sockets.size() >= MAX_SOCKETS) {
      discard(worker, true);
      throw new IOException("refused");
    }
    sockets.add(worker);
    sockets.add(target);
  }

  private boolean connect(Socket worker, Socket target) throws IOException, InterruptedException {
    worker.setTcpNoDelay(true);
    target.setTcpNoDelay(true);
    target.setSendBufferSize(MOST_BUFFER_BYTES);
    worker.setSoTimeout(TIMEOUT_MILLIS);
    InetSocketAddress address = readRequest(worker);
    worker.setSoTimeout(0);
    awaitPath();
    byte status = SUCCEEDED;
    try {
      target.connect(address, TIMEOUT_MILLIS);
    } catch (IOException e) {
      status = REFUSED;
    }
    worker.getOutputStream().write(new byte[] {VERSION, status, 0, 1, 0, 0, 0, 0, 0, 0});
    return status == SUCCEEDED;
  }

  private static InetSocketAddress readRequest(Socket worker) throws IOException {
    DataInputStream in = new DataInputStream(worker.getInputStream());
    expect(in, VERSION);
    in.skipNBytes(in.readUnsignedByte());
    worker.getOutputStream().write(new byte[] {VERSION, 0});
    expect(in, VERSION);
    expect(in, CONNECT);
    expect(in, 0);
    return switch (in.readUnsignedByte()) {
      case 1 -> new InetSocketAddress(InetAddress.getByAddress(in.readNBytes(4)), port(in));
      case 4 -> new InetSocketAddress(InetAddress.getByAddress(in.readNBytes(16)), port(in));
      case 3 ->
          new InetSocketAddress(
              new String(in.readNBytes(in.readUnsignedByte()), US_ASCII), port(in));
      default -> throw new ProtocolException("unknown SOCKS address type");
    };
  }

  private static int port(DataInputStream in) throws IOException {
    return in.readUnsignedShort();
  }

  private static void expect(DataInputStream in, int value) throws IOException {
    if (in.readUnsignedByte() != value) {
      throw new ProtocolException("not a SOCKS5 CONNECT");
    }
  }

  private void pump(Socket from, Socket to, Pace pace) {
    try {
      try (Arena arena = Arena.ofConfined()) {
        ByteBuffer buffer = arena.allocate(bufferBytes).asByteBuffer();
        long overslept = 0;
        while (from.getChannel().read(buffer.clear()) >= 0) {
          overslept = pace.pass(buffer.flip().remaining(), overslept);
          awaitPath();
          while (buffer.hasRemaining()) {
            to.getChannel().write(buffer);
          }
        }
      } finally {
        awaitPath();
      }
      to.shutdownOutput();
    } catch (IOException | InterruptedException e) {
      discard(from, true);
      discard(to, true);
    }
  }

  private synchronized void awaitPath() throws InterruptedException {
    while (silentCuts > 0) {
      wait();
    }
  }

  private synchronized void discard(Socket socket, boolean reset) {
    sockets.remove(socket);
    try (socket) {
      if (reset && !socket.isClosed()) {
        socket.setSoLinger(true, 0);
      }
    } catch (IOException e) {
      LOG.debug("Closing a relayed socket failed", e);
    }
  }

  /** Spaces bytes out to a rate. */
  private static final class Pace {
    /** Credit for the time that the relay itself takes between two buffers. */
    private static final long BURST_NANOS = 10_000_000;

    private static final long MOST_MADE_UP_NANOS = 200_000_000;

    private final double nanosPerByte;
    private long freeAtNanos = System.nanoTime();

    Pace(double mbit) {
      nanosPerByte = mbit == 0 ? 0 : 8000 / mbit;
    }

    /**
     * Returns the nanoseconds by which it overslept. The next call makes them up, since a real link
     * does not stop while its host's cores are busy.
     */
    long pass(int bytes, long overslept) throws InterruptedException {
      if (nanosPerByte == 0) {
        return 0;
      }
      long due = reserve(bytes, BURST_NANOS + overslept);
      TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
      return Math.clamp(System.nanoTime() - due - BURST_NANOS, 0, MOST_MADE_UP_NANOS);
    }

    private synchronized long reserve(int bytes, long creditNanos) {
      freeAtNanos =
          Math.max(freeAtNanos, System.nanoTime() - creditNanos) + (long) (bytes * nanosPerByte);
      return freeAtNanos;
    }
  }
}
