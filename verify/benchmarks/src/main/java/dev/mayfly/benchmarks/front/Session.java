package dev.mayfly.benchmarks.front;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.pool.Table;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. A client sends a request only after the last one's reply, so the store's
 * replies are copied back without being parsed, on a second thread.
 */
final class Session implements Runnable {
  private static final int HEAD_BYTES = 16 << 10;
  private static final int REPLY_BYTES = 256 << 10;

  private final Front front;
  private final SocketChannel client;
  private final ByteBuffer received = ByteBuffer.allocate(HEAD_BYTES).flip();
  private Stores.@Nullable Link store;

  /** The connection that the latest request was passed to, if any. */
  private volatile @Nullable SocketChannel answering;

  /** What slows the latest request that was passed on. */
  private volatile Throttle throttle = Throttle.NONE;

  Session(Front front, SocketChannel client) {
    this.front = front;
    this.client = client;
  }

  @Override
  public void run() {
    try (client;
        Arena arena = Arena.ofConfined()) {
      client.socket().setTcpNoDelay(true);
      ByteBuffer scratch = arena.allocate(Table.SCRATCH_BYTES).asByteBuffer();
      Input input = new Input(front.limits(), front::count, scratch, client);
      while (true) {
        String head = readHead();
        Request request = Request.parse(head);
        answering = null;
        if (request.path().equals(Front.TRAFFIC_PATH)) {
          input.text(request, 200, front.traffic().format());
        } else if (Input.takes(request)) {
          input.answer(request);
        } else {
          pass(head, request, scratch);
        }
      }
    } catch (IOException | InterruptedException left) {
      // The client sees a closed connection, as it would from the store, and tries again.
    } finally {
      if (store != null) {
        front.stores().close(store);
      }
    }
  }

  private String readHead() throws IOException {
    while (true) {
      String text = ISO_8859_1.decode(received.duplicate()).toString();
      int blank = text.indexOf("\r\n\r\n");
      if (blank >= 0) {
        received.position(received.position() + blank + 4);
        return text.substring(0, blank + 4);
      }
      if (!received.compact().hasRemaining()) {
        throw new ProtocolException("the request's head is too long");
      }
      if (client.read(received) < 0) {
        throw new EOFException();
      }
      received.flip();
    }
  }

  private void pass(String head, Request request, ByteBuffer scratch)
      throws IOException, InterruptedException {
    throttle = front.throttle().of(request);
    Stores.Link link = connected();
    SocketChannel to = link.channel();
    answering = to;
    front.count(kind(request), 1);
    front.passed(request, received.remaining());
    Throttle.Lane lane = throttle.up();
    long left = request.bodyLength() - received.remaining();
    lane.pass(scratch.clear().put(head.getBytes(ISO_8859_1)).put(received).position());
    front.stores().sending(link);
    Table.writeFully(scratch.flip(), to);
    for (; left > 0; left -= scratch.limit()) {
      if (client.read(scratch.clear().limit((int) Math.min(left, lane.turnBytes()))) < 0) {
        throw new EOFException();
      }
      lane.pass(scratch.position());
      front.passed(request, scratch.position());
      front.stores().sending(link);
      Table.writeFully(scratch.flip(), to);
    }
  }

  private static Count kind(Request request) {
    if (request.method().equals("DELETE") || request.query().containsKey("delete")) {
      return Count.DELETES;
    }
    return request.changes() || request.key().isEmpty() ? Count.WRITES : Count.READS;
  }

  private Stores.Link connected() throws IOException {
    if (store != null && front.stores().hasFailed(store.node())) {
      front.stores().close(store);
    }
    if (store == null || !store.channel().isOpen()) {
      Stores.Link link = front.stores().connect();
      store = link;
      Thread.ofPlatform().daemon().start(() -> copyReplies(link));
    }
    return store;
  }

  private void copyReplies(Stores.Link link) {
    SocketChannel from = link.channel();
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(REPLY_BYTES).asByteBuffer();
      while (from.read(buffer.clear().limit(throttle.down().turnBytes())) >= 0) {
        front.stores().answered(link);
        throttle.down().pass(buffer.position());
        front.count(Count.BYTES_READ, buffer.position());
        Table.writeFully(buffer.flip(), client);
      }
    } catch (IOException | InterruptedException cut) {
      // As when the store hangs up.
    }
    front.stores().close(link);
    // A store also closes idle connections, which must not cut a read of input.
    if (from.equals(answering)) {
      close(client);
    }
  }

  static void close(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException gone) {
      // Nothing more is wanted from it.
    }
  }
}
