package dev.mayfly.worker.tls;

import dev.mayfly.storage.http.Line;
import io.netty.internal.tcnative.Buffer;
import io.netty.internal.tcnative.SSL;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLException;

/**
 * One connection of BoringSSL's, which sees only buffers. The socket is read and written here, so
 * its timeouts and its proxy work as ever, and a read that timed out may be repeated.
 *
 * <p>This object's monitor guards all native state, and is never held while the socket is awaited.
 * So any thread may release it.
 */
final class BoringLine {
  private static final int RECORD_BYTES = 16 << 10;

  /** A few records for each call to the kernel, and little for the processor's cache. */
  private static final int READ_BYTES = 4 * RECORD_BYTES;

  /** For what the library sends of its own accord: its handshake, alerts and new keys. */
  private static final int OWN_BYTES = 4 << 10;

  private static final int WRITE_BYTES = RECORD_BYTES + 2 * OWN_BYTES;

  /** Where the parts of a connection's native buffer begin. Plain text comes first. */
  private static final int INCOMING = RECORD_BYTES;

  private static final int OUTGOING = INCOMING + READ_BYTES;

  /** Only the collector could free these, and it may never run. As many as were once open. */
  private static final Queue<ByteBuffer> SPARE = new ConcurrentLinkedQueue<>();

  private final InputStream fromSocket;
  private final OutputStream toSocket;
  private final byte[] received = new byte[READ_BYTES];
  private final byte[] sending = new byte[WRITE_BYTES];
  private final ByteBuffer buffer;
  private final long address;
  private final long bio;

  /** Zero once it is released. */
  private long ssl;

  /** The incoming bytes that the library has yet to take are the last of those that came. */
  private int came;

  private int untaken;

  private BoringLine(long context, Socket socket) throws IOException {
    fromSocket = socket.getInputStream();
    toSocket = socket.getOutputStream();
    ByteBuffer spare = SPARE.poll();
    buffer = spare == null ? ByteBuffer.allocateDirect(OUTGOING + WRITE_BYTES) : spare;
    address = Buffer.address(buffer);
    ssl = SSL.newSSL(context, false);
    bio = SSL.bioNewByteBuffer(ssl, OWN_BYTES);
  }

  /** Shakes hands. It throws {@link SSLException} only if one side refuses the other. */
  static Line open(long context, Socket socket, String host) throws IOException {
    BoringLine line = new BoringLine(context, socket);
    boolean opened = false;
    try {
      line.shakeHands(host);
      opened = true;
      return new Line(line.new In(), line.new Out(), line::release);
    } finally {
      if (!opened) {
        line.release();
      }
    }
  }

  private void shakeHands(String host) throws IOException {
    if (HostNames.addressOf(host) == null) {
      SSL.setTlsExtHostName(ssl, host);
    }
    while (true) {
      int status = stepHandshake();
      int count = seal(sending, 0, 0);
      if (count > 0) {
        toSocket.write(sending, 0, count);
      }
      if (status == SSL.SSL_ERROR_NONE) {
        return;
      } else if (status == SSL.SSL_ERROR_WANT_READ && !receive()) {
        throw new EOFException("the server ended the handshake");
      }
    }
  }

  private synchronized int stepHandshake() throws SSLException {
    offerIncoming();
    int status = statusAfter(SSL.doHandshake(ssl));
    untaken = SSL.bioLengthByteBuffer(bio);
    if (status == SSL.SSL_ERROR_ZERO_RETURN) {
      throw new SSLException("the server declined the handshake");
    }
    return status;
  }

  private void offerIncoming() {
    SSL.bioSetByteBuffer(bio, address + INCOMING + came - untaken, untaken, false);
  }

  /** Says what a call that returned this waits for, and throws if it has failed. */
  private int statusAfter(int result) throws SSLException {
    int status = result > 0 ? SSL.SSL_ERROR_NONE : SSL.getError(ssl, result);
    if (result > 0
        || status == SSL.SSL_ERROR_WANT_READ
        || status == SSL.SSL_ERROR_WANT_WRITE
        || status == SSL.SSL_ERROR_ZERO_RETURN) {
      return status;
    }
    String problem = SSL.getLastError();
    SSL.clearError();
    throw new SSLException("TLS failed: " + problem);
  }

  /** Waits for more of the socket's bytes, or returns false at its end. */
  private boolean receive() throws IOException {
    int count = fromSocket.read(received);
    if (count > 0) {
      synchronized (this) {
        requireOpen();
        buffer.put(INCOMING, received, 0, count);
        came = count;
        untaken = count;
      }
    }
    return count > 0;
  }

  /** Returns 0 only once the library has taken all that came, and -1 at the end. */
  private synchronized int unseal(byte[] into, int offset, int length) throws IOException {
    requireOpen();
    offerIncoming();
    int done = 0;
    int count;
    do {
      count = SSL.readFromSSL(ssl, address, Math.min(RECORD_BYTES, length - done));
      if (count > 0) {
        buffer.get(0, into, offset + done, count);
        done += count;
      }
    } while (count > 0 && done < length);
    untaken = SSL.bioLengthByteBuffer(bio);
    if (done > 0) {
      // A failure is lasting, so the next call meets it again.
      SSL.clearError();
      return done;
    }
    int status = statusAfter(count);
    if (status == SSL.SSL_ERROR_WANT_WRITE) {
      throw new SSLException("the server asks for too many answers");
    }
    return status == SSL.SSL_ERROR_WANT_READ ? 0 : -1;
  }

  /** Puts whatever the library has to send, and a record of these bytes, into {@link #sending}. */
  private synchronized int seal(byte[] from, int offset, int length) throws IOException {
    requireOpen();
    SSL.bioSetByteBuffer(bio, address + OUTGOING, WRITE_BYTES, true);
    var _ = SSL.bioFlushByteBuffer(bio);
    if (length > 0) {
      buffer.put(0, from, offset, length);
      int taken = SSL.writeToSSL(ssl, address, length);
      if (taken != length) {
        throw new SSLException("TLS sends no more, with status " + statusAfter(taken));
      }
    }
    int count = WRITE_BYTES - SSL.bioLengthByteBuffer(bio);
    buffer.get(OUTGOING, sending, 0, count);
    return count;
  }

  private void requireOpen() throws SocketException {
    if (ssl == 0) {
      throw new SocketException("Socket closed");
    }
  }

  private synchronized void release() {
    if (ssl != 0) {
      SSL.freeSSL(ssl);
      ssl = 0;
      SPARE.add(buffer);
    }
  }

  private final class In extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, into.length);
      while (length > 0) {
        int count = unseal(into, offset, length);
        if (count != 0) {
          return count;
        } else if (!receive()) {
          return -1;
        }
      }
      return 0;
    }

    /** So that a buffer above this stream goes on to all that has come. */
    @Override
    public int available() {
      synchronized (BoringLine.this) {
        return ssl == 0 ? 0 : SSL.sslPending(ssl);
      }
    }
  }

  private final class Out extends OutputStream {
    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] from, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, from.length);
      for (int done = 0, part; done < length; done += part) {
        part = Math.min(RECORD_BYTES, length - done);
        toSocket.write(sending, 0, seal(from, offset + done, part));
      }
    }
  }
}
