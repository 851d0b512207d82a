package dev.mayfly.alternatives.payloads;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/** One storm: its settings, its threads and what it measures. Thread-safe. */
final class Trial implements AutoCloseable {
  /** Work on a connection, which ends when that breaks or the trial does. */
  interface Chore {
    void run() throws IOException, InterruptedException;
  }

  /** Serves one accepted connection. */
  interface Server {
    void serve(Line line) throws IOException, InterruptedException;
  }

  final Way way;
  final AtomicLong grants = new AtomicLong();
  final AtomicLong redials = new AtomicLong();
  final AtomicLong chunksSent = new AtomicLong();
  final AtomicLong corruptChunks = new AtomicLong();
  final Queue<Double> roundTripsMs = new ConcurrentLinkedQueue<>();

  /** By task, the seconds until a worker with full bandwidth had its payload. */
  final Map<Integer, Double> running = new ConcurrentHashMap<>();

  /** Tasks that were granted to a slow downloader, and whether it got the payload. */
  final Map<Integer, Boolean> onSlowWorkers = new ConcurrentHashMap<>();

  private final int[] chunks;
  private final long began = System.nanoTime();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong mostQueuedBytes = new AtomicLong();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Draws log-normal payloads with a mean of 4 MiB, of which one in a hundred is over 25 MiB. */
  Trial(Way way, int tasks, long seed) {
    this.way = way;
    Random random = new Random(seed);
    chunks = new int[tasks];
    Arrays.setAll(chunks, _ -> (int) Math.ceil(64 * Math.exp(random.nextGaussian() - 0.5)));
  }

  int tasks() {
    return chunks.length;
  }

  int chunksOf(int task) {
    return chunks[task];
  }

  double seconds() {
    return (double) (System.nanoTime() - began) / 1e9;
  }

  /** Notes bytes that the scheduler has begun, or if negative ceased, to hold for sending. */
  void queued(long bytes) {
    mostQueuedBytes.accumulateAndGet(queuedBytes.addAndGet(bytes), Math::max);
  }

  long mostQueuedBytes() {
    return mostQueuedBytes.get();
  }

  /** Runs a chore on a thread of its own, unless the trial is over. Interrupts close sockets. */
  void start(Chore chore) {
    try {
      threads.execute(
          () -> {
            try {
              chore.run();
            } catch (IOException | InterruptedException ended) {
              // Whoever reads the connection reports that.
            }
          });
    } catch (RejectedExecutionException over) {
      // Nothing more is measured.
    }
  }

  /** Listens on loopback, and returns the port. */
  int listen(Server server) throws IOException {
    ServerSocket port = new ServerSocket(0, 65_535, InetAddress.getLoopbackAddress());
    start(
        () -> {
          try (port) {
            while (true) {
              Line line = new Line(port.accept());
              start(
                  () -> {
                    try (line) {
                      server.serve(line);
                    }
                  });
            }
          }
        });
    return port.getLocalPort();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }
}
