package dev.mayfly.benchmarks.front;

import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.pool.Table;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. A client sends a request only after the last one's reply, so unless the
 * store is in {@link Shards}, its replies are copied back without being parsed, on a second thread.
 */
final class Session implements Runnable {
  private static final int REPLY_BYTES = 256 << 10;

  private final Front front;
  private final SocketChannel accepted;
  private Stores.@Nullable Link store;

  /** The connection that the latest request was passed to, if any. */
  private volatile @Nullable Wire answering;

  /** What slows the latest request that was passed on. */
  private volatile Throttle throttle = Throttle.NONE;

  Session(Front front, SocketChannel accepted) {
    this.front = front;
    this.accepted = accepted;
  }

  @Override
  public void run() {
    try (accepted;
        Arena arena = Arena.ofConfined()) {
      Wire client = Wire.accepted(accepted, front.stores().context());
      ByteBuffer scratch = arena.allocate(Table.SCRATCH_BYTES).asByteBuffer();
      Input input = new Input(front.setup(), front::count, scratch, client);
      while (true) {
        String head = client.readHead();
        Request request = Request.parse(head);
        answering = null;
        if (request.path().equals(Front.TRAFFIC_PATH)) {
          input.text(request, 200, front.traffic().format());
        } else if (Input.takes(request)) {
          input.answer(request);
        } else if (!front
            .setup()
            .storeRates()
            .admit(request.subjectInBucket(), request.changes())) {
          front.count(Count.REFUSED, 1);
          skipBody(request, client, scratch);
          input.refuse(request, 503, "SlowDown");
        } else if (front.setup().sharded()) {
          front.count(kind(request), 1);
          input.awaitFirstByte(request);
          front.shards().pass(head, request, client, input.paced(), scratch);
        } else {
          pass(head, request, client, scratch);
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

  private static void skipBody(Request request, Wire client, ByteBuffer scratch)
      throws IOException {
    for (long left = request.bodyLength(); left > 0; ) {
      left -= client.readSome(scratch, left).limit();
    }
  }

  private void pass(String head, Request request, Wire client, ByteBuffer scratch)
      throws IOException, InterruptedException {
    throttle = front.setup().throttle().of(request);
    Stores.Link link = connected(client);
    answering = link.wire();
    front.count(kind(request), 1);
    Throttle.Lane lane = throttle.up();
    lane.pass(head.length());
    front.stores().sending(link);
    link.wire().writeText(head);
    for (long left = request.bodyLength(); left > 0; left -= scratch.limit()) {
      lane.pass(client.readSome(scratch, Math.min(left, lane.turnBytes())).limit());
      front.passed(request, scratch.limit());
      front.stores().sending(link);
      Table.writeFully(scratch, link.wire());
    }
  }

  private static Count kind(Request request) {
    if (request.method().equals("DELETE") || request.query().containsKey("delete")) {
      return Count.DELETES;
    }
    return request.changes() || request.key().isEmpty() ? Count.WRITES : Count.READS;
  }

  private Stores.Link connected(Wire client) throws IOException {
    if (store != null && front.stores().hasFailed(store.node())) {
      front.stores().close(store);
    }
    if (store == null || !store.wire().isOpen()) {
      Stores.Link link = front.stores().connect();
      store = link;
      Thread.ofPlatform().daemon().start(() -> copyReplies(link, client));
    }
    return store;
  }

  private void copyReplies(Stores.Link link, Wire client) {
    Wire from = link.wire();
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
      client.close();
    }
  }
}
