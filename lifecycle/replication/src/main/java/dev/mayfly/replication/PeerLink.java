package dev.mayfly.replication;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Calls one other member, dialling as needed. One thread calls; any thread may close it. */
final class PeerLink implements AutoCloseable {
  /** The limit for calls that touch no disk. */
  static final Duration QUICK = Duration.ofSeconds(2);

  /** The limit for calls that carry bulk bytes or wait for a disk. */
  static final Duration SLOW = Duration.ofSeconds(30);

  private final String name;
  private final AddressBook addresses;
  private final Handshake handshake;
  private final Runnable moved;
  private volatile Socket socket = new Socket();
  private volatile boolean closed;
  private Handshake.@Nullable Callee callee;

  /** {@code moved} hears each time that a long request advances. */
  PeerLink(String name, AddressBook addresses, Handshake handshake, Runnable moved) {
    this.moved = moved;
    this.name = name;
    this.addresses = addresses;
    this.handshake = handshake;
  }

  /** The limit starts again whenever more of a long request has gone. */
  byte[] call(PeerCall call, byte[] request, Duration limit) throws IOException {
    try {
      Handshake.Callee open = connect();
      byte[] answer =
          Wire.within(
              limit,
              socket,
              extend ->
                  open.wire()
                      .call(
                          call,
                          request,
                          () -> {
                            extend.run();
                            moved.run();
                          }));
      if (!handshake.isResident(open)) {
        throw new IOException(name + " has been replaced or restarted since it was asked");
      }
      return answer;
    } catch (IOException e) {
      hangUp();
      throw e;
    }
  }

  /** Dials now if it must, so that the next call takes one round trip. */
  void open() throws IOException {
    try {
      var _ = connect();
    } catch (IOException e) {
      hangUp();
      throw e;
    }
  }

  boolean isConnected() {
    return !socket.isClosed() && socket.isConnected();
  }

  private Handshake.Callee connect() throws IOException {
    Member target = addresses.other(name);
    if (callee == null
        || !isConnected()
        || !target.equals(callee.member())
        || !handshake.isResident(callee)) {
      hangUp();
      socket = new Socket();
      if (closed) {
        throw new IOException("the link to " + name + " is closed");
      }
      callee = Wire.within(QUICK, socket, _ -> handshake.dial(socket, target, addresses.members()));
    }
    return callee;
  }

  /** Fails the call in progress, if any. The next one dials again. */
  void hangUp() {
    Wire.close(socket);
  }

  @Override
  public void close() {
    closed = true;
    hangUp();
  }
}
