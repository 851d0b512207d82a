package dev.mayfly.benchmarks.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.http.Pace;
import dev.mayfly.storage.http.Frames;
import dev.mayfly.storage.s3.Xml;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Answers one connection's reads and listings of the pool's tables. It checks no signature. */
record Input(
    Front.Setup setup,
    ObjLongConsumer<Count> counter,
    ByteBuffer scratch,
    WritableByteChannel out) {
  private static final int PAGE = 1_000;
  private static final Pattern RANGE = Pattern.compile("bytes=([0-9]{1,18})-([0-9]{0,18})");

  /** Bytes are counted in steps of this, so that a read that is given up counts what it got. */
  private static final long STEP_BYTES = 16 << 20;

  static boolean takes(Request request) {
    return !request.changes() && request.subject().startsWith(Table.PREFIX);
  }

  void answer(Request request) throws IOException, InterruptedException {
    if (!setup.inputRates().admit(request.subject(), false)) {
      counter.accept(Count.INPUT_REFUSED, 1);
      refuse(request, 503, "SlowDown");
      return;
    }
    awaitFirstByte(request);
    Table table = Table.at(request.subject()).orElse(null);
    if (request.key().isEmpty()) {
      counter.accept(Count.INPUT_LISTINGS, 1);
      String page = table == null ? Xml.element("IsTruncated", false) : page(table, request);
      text(request, 200, "<ListBucketResult>" + page + "</ListBucketResult>");
      return;
    }
    counter.accept(Count.INPUT_READS, 1);
    int file = table == null ? 0 : first(table, key -> key.compareTo(request.key()) >= 0);
    if (table == null || file == table.files() || !table.key(file).equals(request.key())) {
      refuse(request, 404, "NoSuchKey");
    } else {
      read(table, file, request);
    }
  }

  void awaitFirstByte(Request request) throws InterruptedException {
    if (setup.limits() != null) {
      Thread.sleep(S3Limits.firstByte(request.changes(), ThreadLocalRandom.current()));
    }
  }

  void text(Request request, int status, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    head(status, "", body.length);
    if (!request.method().equals("HEAD")) {
      Table.writeFully(ByteBuffer.wrap(body), out);
    }
  }

  private void read(Table table, int file, Request request) throws IOException {
    long size = table.size(file);
    Matcher range = RANGE.matcher(request.headers().getOrDefault("range", ""));
    boolean ranged = range.matches();
    long from = ranged ? Long.parseLong(range.group(1)) : 0;
    long to =
        ranged && !range.group(2).isEmpty()
            ? Math.min(size, Long.parseLong(range.group(2)) + 1)
            : size;
    if (from >= to) {
      refuse(request, 416, "InvalidRange");
      return;
    }
    String placed =
        ranged ? "Content-Range: bytes " + from + "-" + (to - 1) + "/" + size + "\r\n" : "";
    String headers = "ETag: " + etag(table, file) + "\r\n" + placed;
    long length = to - from;
    WritableByteChannel paced = paced();
    if (request.headers().containsKey(Frames.HEADER)) {
      headers += Frames.HEADER + ": " + length + "\r\n";
      paced = new FramingChannel(paced, length);
      length = Frames.lengthOf(length, Frames.sizeFor(length));
    }
    head(ranged ? 206 : 200, headers, length);
    for (long at = from; at < to && !request.method().equals("HEAD"); at += STEP_BYTES) {
      long end = Math.min(to, at + STEP_BYTES);
      table.send(file, at, end, scratch, paced);
      counter.accept(Count.INPUT_BYTES, end - at);
    }
  }

  /** The connection, at the speed that one read may have. */
  WritableByteChannel paced() {
    S3Limits limits = setup.limits();
    if (limits == null || Double.isInfinite(limits.connectionBytesPerSecond())) {
      return out;
    }
    Pace pace = new Pace(limits.connectionBytesPerSecond());
    return new WritableByteChannel() {
      @Override
      public int write(ByteBuffer bytes) throws IOException {
        int count =
            out.write(bytes.slice(bytes.position(), Math.min(bytes.remaining(), Pace.TURN_BYTES)));
        bytes.position(bytes.position() + count);
        LockSupport.parkNanos(pace.after(count));
        return count;
      }

      @Override
      public boolean isOpen() {
        return out.isOpen();
      }

      @Override
      public void close() throws IOException {
        out.close();
      }
    };
  }

  private static String page(Table table, Request request) {
    String prefix = request.subject();
    String after =
        Stream.of("continuation-token", "start-after", "marker")
            .map(request.query()::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse("");
    int most =
        Math.clamp(Long.parseLong(request.query().getOrDefault("max-keys", "" + PAGE)), 1, PAGE);
    int first = first(table, key -> key.compareTo(prefix) >= 0 && key.compareTo(after) > 0);
    int end = first(table, key -> key.compareTo(prefix) > 0 && !key.startsWith(prefix));
    String delimiter = request.query().getOrDefault("delimiter", "");
    StringBuilder xml = new StringBuilder();
    int file = first;
    for (int entries = 0; entries < most && file < end; entries++) {
      String key = table.key(file);
      int cut = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
      if (cut < 0) {
        xml.append("<Contents><Key>").append(key).append("</Key><Size>");
        xml.append(table.size(file)).append("</Size><ETag>").append(etag(table, file));
        xml.append("</ETag></Contents>");
        file++;
      } else {
        String folder = key.substring(0, cut + delimiter.length());
        xml.append("<CommonPrefixes><Prefix>").append(folder).append("</Prefix></CommonPrefixes>");
        file = first(table, other -> other.compareTo(folder) > 0 && !other.startsWith(folder));
      }
    }
    xml.append(Xml.element("IsTruncated", file < end));
    if (file < end) {
      xml.append(Xml.element("NextContinuationToken", table.key(file - 1)));
    }
    return xml.toString();
  }

  /** The first file whose key passes a test that all later ones pass too. */
  private static int first(Table table, Predicate<String> test) {
    int low = 0;
    int high = table.files();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(table.key(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static String etag(Table table, int file) {
    return "\"" + Integer.toHexString(table.key(file).hashCode()) + "-1\"";
  }

  void refuse(Request request, int status, String code) throws IOException {
    text(request, status, "<Error>" + Xml.element("Code", code) + "</Error>");
  }

  private void head(int status, String headers, long length) throws IOException {
    String head =
        "HTTP/1.1 " + status + " -\r\n" + headers + "Content-Length: " + length + "\r\n\r\n";
    Table.writeFully(ByteBuffer.wrap(head.getBytes(UTF_8)), out);
  }
}
