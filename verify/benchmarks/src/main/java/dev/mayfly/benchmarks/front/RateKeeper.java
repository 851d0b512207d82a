package dev.mayfly.benchmarks.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.benchmarks.harness.Report;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps one account of S3's request rates for all the fronts of a fleet, which ask it before each
 * request. A share for each host would throttle one busy task, and a share for each store one
 * popular object, although S3 does neither.
 *
 * <p>A question is one datagram: {@code r} or {@code w}, and the key's first folder. The answer is
 * one byte. The trip is far shorter than the wait for a first byte that follows it.
 */
final class RateKeeper implements AutoCloseable {
  private static final int QUESTION_BYTES = 1100;
  private static final int QUEUED_BYTES = 4 << 20;

  private final DatagramSocket socket;

  RateKeeper(InetSocketAddress address, Rates rates) throws IOException {
    socket = new DatagramSocket(address);
    socket.setReceiveBufferSize(QUEUED_BYTES);
    Thread.ofPlatform().name("rate-keeper").daemon().start(() -> answer(rates));
  }

  int port() {
    return socket.getLocalPort();
  }

  private void answer(Rates rates) {
    byte[] bytes = new byte[QUESTION_BYTES];
    while (!socket.isClosed()) {
      try {
        DatagramPacket question = new DatagramPacket(bytes, bytes.length);
        socket.receive(question);
        String folder = new String(bytes, 1, Math.max(0, question.getLength() - 1), UTF_8);
        byte[] verdict = {(byte) (rates.admit(folder, bytes[0] == 'w') ? 1 : 0)};
        socket.send(new DatagramPacket(verdict, 1, question.getSocketAddress()));
      } catch (IOException e) {
        // The front that asked will go on without an answer.
      }
    }
  }

  /** Asks the keeper at an address. A request that gets no answer is served, and reported. */
  static Rates at(InetSocketAddress keeper, Duration patience) {
    Queue<DatagramSocket> idle = new ConcurrentLinkedQueue<>();
    AtomicLong unanswered = new AtomicLong();
    return (key, write) -> {
      DatagramSocket pooled = idle.poll();
      DatagramSocket socket = pooled == null ? new DatagramSocket() : pooled;
      try {
        if (pooled == null) {
          socket.connect(keeper);
          socket.setSoTimeout((int) patience.toMillis());
        }
        byte[] question =
            ((write ? "w" : "r") + key.substring(0, key.indexOf('/') + 1)).getBytes(UTF_8);
        socket.send(new DatagramPacket(question, question.length));
        byte[] verdict = new byte[1];
        socket.receive(new DatagramPacket(verdict, 1));
        idle.add(socket);
        return verdict[0] == 1;
      } catch (IOException silent) {
        // A late answer must not be taken for the next question's.
        socket.close();
        long count = unanswered.incrementAndGet();
        if (Long.bitCount(count) == 1) {
          Report.progress("%d requests were served without the rate keeper's answer", count);
        }
        return true;
      }
    };
  }

  @Override
  public void close() {
    socket.close();
  }
}
