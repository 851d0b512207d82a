package dev.mayfly.worker.session;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Frames;
import dev.mayfly.storage.http.Line;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/**
 * One control connection, with a thread that dials and reads and one that writes. No caller ever
 * blocks on the network, so a black hole cannot stop the timer that detects it.
 */
final class ControlConnection {
  /** Far more than can be outstanding before the keeper gives up on a connection. */
  private static final int MOST_QUEUED = 64;

  /** Queued to end the writer once all before it is sent. */
  private static final FromWorker LAST = FromWorker.getDefaultInstance();

  /** Called on the reading thread. */
  interface Listener {
    void connected(int connection);

    /** More of a message has come, but not all. */
    void arriving(int connection);

    void received(int connection, ToWorker message);

    void closed(int connection, String problem);
  }

  private final int id;
  private final Socket socket;
  private final BlockingQueue<FromWorker> queue = new ArrayBlockingQueue<>(MOST_QUEUED);
  private final Thread reader;

  ControlConnection(int id, String address, Route route, Listener listener) {
    this.id = id;
    socket = route.newSocket();
    reader = thread("dial").unstarted(() -> read(address, route, listener));
  }

  private static Thread.Builder thread(String name) {
    return Thread.ofPlatform().name(name).daemon().inheritInheritableThreadLocals(false);
  }

  void open() {
    reader.start();
  }

  void send(FromWorker message) {
    if (!queue.offer(message)) {
      close();
    }
  }

  /** Sends what is queued, and waits a little for the scheduler to hang up. */
  void finish(Duration limit) throws InterruptedException {
    if (socket.isConnected()) {
      send(LAST);
      reader.join(limit);
    }
    close();
  }

  void close() {
    try {
      socket.close();
    } catch (IOException e) {
      // It is being thrown away.
    }
    queue.clear();
    boolean _ = queue.offer(LAST);
  }

  private void read(String address, Route route, Listener listener) {
    String problem;
    try {
      Line line = route.connect(socket, address);
      try {
        var in = new DataInputStream(new BufferedInputStream(line.in()));
        var out = new DataOutputStream(new BufferedOutputStream(line.out()));
        thread("send").start(() -> write(out));
        listener.connected(id);
        while (true) {
          listener.received(id, ToWorker.parseFrom(Frames.read(in, () -> listener.arriving(id))));
        }
      } finally {
        line.release().run();
      }
    } catch (EOFException e) {
      problem = "closed the connection";
    } catch (IOException | OutOfMemoryError e) {
      problem = e.toString();
    }
    close();
    listener.closed(id, problem);
  }

  private void write(DataOutputStream out) {
    try {
      for (FromWorker message = queue.take(); !message.equals(LAST); message = queue.take()) {
        Frames.write(out, message);
        out.flush();
      }
      socket.shutdownOutput();
    } catch (IOException | InterruptedException | OutOfMemoryError e) {
      // The reader then fails too, and reports it.
      close();
    }
  }
}
