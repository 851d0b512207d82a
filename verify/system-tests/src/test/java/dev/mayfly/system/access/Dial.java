package dev.mayfly.system.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Frames;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.system.fixture.Eventually;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;

/** A bare connection to one of a test cluster's ports. */
final class Dial implements AutoCloseable {
  private final Socket socket;
  private final DataOutputStream out;

  Dial(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout((int) Eventually.DEADLINE.toMillis());
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /** A greeting with a secret that no real worker has. */
  static Hello.Builder hello(String ticket) {
    return Hello.newBuilder()
        .setProtocolVersion(Frames.PROTOCOL_VERSION)
        .setTicket(ticket)
        .setHost("elsewhere")
        .setTimeLeftMs(600_000)
        .setSecret(ByteString.copyFrom(new byte[WorkerIds.SECRET_BYTES]));
  }

  Dial send(FromWorker.Builder message) throws IOException {
    Frames.write(out, message.build());
    out.flush();
    return this;
  }

  Dial send(byte[] bytes) throws IOException {
    out.write(bytes);
    out.flush();
    return this;
  }

  ToWorker receive() throws IOException {
    return ToWorker.parseFrom(Frames.read(new DataInputStream(socket.getInputStream())));
  }

  /** Waits until the other end hangs up, and returns what it said first. */
  String awaitHangUp() throws IOException {
    var said = new ByteArrayOutputStream();
    try {
      socket.getInputStream().transferTo(said);
    } catch (SocketException reset) {
      // It hung up without reading everything.
    }
    return said.toString(ISO_8859_1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
