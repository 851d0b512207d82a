package dev.mayfly.benchmarks.front;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mayfly.storage.http.Tls;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** A blocking HTTP connection, with or without TLS. One thread may read while another writes. */
final class Wire implements ByteChannel {
  private static final int HEAD_BYTES = 16 << 10;
  private static final int COPIED_BYTES = 64 << 10;
  private static final Duration HANDSHAKE = Duration.ofSeconds(10);

  private record Secured(SSLSocket tls, GatheringSocket beneath) {}

  private final SocketChannel channel;
  private final @Nullable Secured secured;

  /** What came with the last head, and has yet to be read. */
  private final ByteBuffer early = ByteBuffer.allocate(HEAD_BYTES).flip();

  private final byte[] incoming;
  private final byte[] outgoing;

  private Wire(SocketChannel channel, @Nullable Secured secured) {
    this.channel = channel;
    this.secured = secured;
    incoming = new byte[secured == null ? 0 : HEAD_BYTES];
    outgoing = new byte[secured == null ? 0 : COPIED_BYTES];
  }

  static Wire accepted(SocketChannel channel, @Nullable SSLContext tls) throws IOException {
    channel.socket().setTcpNoDelay(true);
    if (tls == null) {
      return new Wire(channel, null);
    }
    GatheringSocket beneath = new GatheringSocket(channel.socket());
    var secured = (SSLSocket) tls.getSocketFactory().createSocket(beneath, null, true);
    return new Wire(channel, new Secured(secured, beneath));
  }

  /** Takes a connected channel, and closes it if the handshake fails. */
  static Wire dialled(SocketChannel channel, URI server, @Nullable SSLContext tls)
      throws IOException {
    if (tls == null) {
      return new Wire(channel, null);
    }
    try {
      channel.socket().setSoTimeout((int) HANDSHAKE.toMillis());
      GatheringSocket beneath = new GatheringSocket(channel.socket());
      SSLSocket secured = Tls.secure(tls, beneath, server.getHost(), server.getPort());
      channel.socket().setSoTimeout(0);
      return new Wire(channel, new Secured(secured, beneath));
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Reads a request's or a reply's head, with its blank line. */
  String readHead() throws IOException {
    while (true) {
      String text = ISO_8859_1.decode(early.duplicate()).toString();
      int blank = text.indexOf("\r\n\r\n");
      if (blank >= 0) {
        early.position(early.position() + blank + 4);
        return text.substring(0, blank + 4);
      }
      if (!early.compact().hasRemaining()) {
        throw new ProtocolException("the head is too long");
      }
      if (receive(early) < 0) {
        throw new EOFException();
      }
      early.flip();
    }
  }

  /** Reads some of the next {@code most} bytes into the buffer, and leaves it ready to be sent. */
  ByteBuffer readSome(ByteBuffer buffer, long most) throws IOException {
    if (read(buffer.clear().limit((int) Math.min(most, buffer.capacity()))) < 0) {
      throw new EOFException();
    }
    return buffer.flip();
  }

  byte[] readBytes(long length) throws IOException {
    ByteBuffer whole = ByteBuffer.allocate(Math.toIntExact(length));
    while (whole.hasRemaining()) {
      if (read(whole) < 0) {
        throw new EOFException();
      }
    }
    return whole.array();
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    if (!early.hasRemaining()) {
      return receive(into);
    }
    int count = Math.min(early.remaining(), into.remaining());
    into.put(early.slice(early.position(), count));
    early.position(early.position() + count);
    return count;
  }

  private int receive(ByteBuffer into) throws IOException {
    if (secured == null) {
      return channel.read(into);
    }
    int count =
        secured
            .tls()
            .getInputStream()
            .read(incoming, 0, Math.min(incoming.length, into.remaining()));
    into.put(incoming, 0, Math.max(0, count));
    return count;
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    if (secured == null) {
      return channel.write(bytes);
    }
    int all = bytes.remaining();
    secured.beneath().gather();
    while (bytes.hasRemaining()) {
      int count = Math.min(outgoing.length, bytes.remaining());
      bytes.get(outgoing, 0, count);
      secured.tls().getOutputStream().write(outgoing, 0, count);
    }
    secured.beneath().release();
    return all;
  }

  void writeText(String text) throws IOException {
    write(ISO_8859_1.encode(text));
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  /** Beneath any TLS, whose own close would wait for a blocked write. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException gone) {
      // Nothing more is wanted from it.
    }
  }
}
