package dev.mayfly.benchmarks.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.storage.http.Frames;
import dev.mayfly.storage.s3.S3Store;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Makes one store of several bundled ones, each with the keys that hash to it. Nothing is stored
 * twice, so it is as fast as its machines, and does not survive the loss of one. A request about
 * the whole bucket goes to them all. Thread-safe.
 */
final class Shards {
  /** Well within the time for which a store keeps an idle connection. */
  private static final Duration LONGEST_IDLE = Duration.ofSeconds(60);

  private static final Pattern LENGTH = header("content-length");

  private static final Pattern CLOSES = Pattern.compile("(?i)\r\nconnection: *close");

  /** Each shard has only some of the markers, and S3 says nothing of them either. */
  private static final Pattern MARKER = header(S3Store.NEWEST_MARKER);

  private record Idle(Wire wire, long sinceNanos) {}

  private record Reply(String head, byte[] body) {
    boolean succeeded() {
      return head.startsWith("HTTP/1.1 2") && !new String(body, UTF_8).contains("<Error>");
    }
  }

  private final Front front;
  private final Map<URI, Deque<Idle>> idle = new ConcurrentHashMap<>();

  Shards(Front front) {
    this.front = front;
  }

  private static Pattern header(String name) {
    return Pattern.compile("\r\n" + name + ": *([^\r]*)", Pattern.CASE_INSENSITIVE);
  }

  /** Passes on a request whose head has been read, and sends its reply to {@code out}. */
  void pass(String head, Request request, Wire client, WritableByteChannel out, ByteBuffer scratch)
      throws IOException {
    List<URI> nodes = front.stores().nodes();
    if (request.key().isEmpty()) {
      Reply reply = askAll(nodes, head, request, client.readBytes(request.bodyLength()));
      client.writeText(MARKER.matcher(reply.head()).replaceAll(""));
      client.write(ByteBuffer.wrap(reply.body()));
      return;
    }
    CRC32C hash = new CRC32C();
    hash.update(request.key().getBytes(UTF_8));
    // A checksum is linear, so keys that differ in a digit would otherwise fall on few shards.
    URI node =
        nodes.get(Math.floorMod((hash.getValue() * 0x9E3779B97F4A7C15L) >>> 32, nodes.size()));
    Wire store = take(node);
    try {
      store.writeText(head);
      for (long left = request.bodyLength(); left > 0; left -= scratch.limit()) {
        front.passed(request, client.readSome(scratch, left).limit());
        store.write(scratch);
      }
      String replyHead = store.readHead();
      client.writeText(MARKER.matcher(replyHead).replaceAll(""));
      for (long left = bodyLength(request, replyHead); left > 0; left -= scratch.limit()) {
        front.count(Count.BYTES_READ, store.readSome(scratch, left).limit());
        Table.writeFully(scratch, out);
      }
      keep(node, store, replyHead);
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  private Reply askAll(List<URI> nodes, String head, Request request, byte[] body)
      throws IOException {
    List<Wire> asked = new ArrayList<>();
    List<Reply> replies = new ArrayList<>();
    try {
      for (URI node : nodes) {
        asked.add(take(node));
        asked.getLast().writeText(head);
        asked.getLast().write(ByteBuffer.wrap(body));
      }
      for (Wire store : asked) {
        String replyHead = store.readHead();
        Reply reply = new Reply(replyHead, store.readBytes(bodyLength(request, replyHead)));
        keep(nodes.get(replies.size()), store, replyHead);
        replies.add(reply);
      }
    } finally {
      asked.subList(replies.size(), asked.size()).forEach(Wire::close);
    }
    Reply refusal = replies.stream().filter(reply -> !reply.succeeded()).findFirst().orElse(null);
    if (refusal != null || !request.method().equals("GET")) {
      return refusal == null ? replies.getFirst() : refusal;
    }
    List<String> pages = replies.stream().map(reply -> new String(reply.body(), UTF_8)).toList();
    byte[] merged = ShardPages.merge(request, pages).getBytes(UTF_8);
    return new Reply(
        "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n%s: %x\r\n\r\n"
            .formatted(
                merged.length, Frames.BODY_CHECKSUM, Frames.checksum(ByteBuffer.wrap(merged))),
        merged);
  }

  private static long bodyLength(Request request, String replyHead) {
    Matcher length = LENGTH.matcher(replyHead);
    return length.find() && !request.method().equals("HEAD") ? Long.parseLong(length.group(1)) : 0;
  }

  private Wire take(URI node) throws IOException {
    Deque<Idle> kept = idle.computeIfAbsent(node, _ -> new ConcurrentLinkedDeque<>());
    for (Idle last = kept.pollLast(); last != null; last = kept.pollLast()) {
      if (System.nanoTime() - last.sinceNanos() < LONGEST_IDLE.toNanos()) {
        return last.wire();
      }
      last.wire().close();
    }
    return front.stores().dial(node);
  }

  private void keep(URI node, Wire store, String replyHead) {
    if (CLOSES.matcher(replyHead).find()) {
      store.close();
    } else {
      idle.computeIfAbsent(node, _ -> new ConcurrentLinkedDeque<>())
          .addLast(new Idle(store, System.nanoTime()));
    }
  }
}
