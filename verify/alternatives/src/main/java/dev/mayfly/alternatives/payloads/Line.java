package dev.mayfly.alternatives.payloads;

import dev.mayfly.protocol.Frames;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** One end of a connection that carries frames. One thread reads, and any may write. */
final class Line implements AutoCloseable {
  /** Scaled as chunks are, or the kernel would swallow whole payloads. */
  static final int BUFFER_BYTES = 4 * Frame.SENT_BYTES;

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  Line(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSendBufferSize(BUFFER_BYTES);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  static Line dial(int port) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(BUFFER_BYTES);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    return new Line(socket);
  }

  Frame read() throws IOException {
    return new Frame(Frame.Kind.valueOf(in.readUTF()), in.readInt(), in.readInt(), Frames.read(in));
  }

  synchronized void write(Frame frame) throws IOException {
    out.writeUTF(frame.kind().name());
    out.writeInt(frame.task());
    out.writeInt(frame.chunk());
    out.writeInt(frame.body().length);
    out.write(frame.body());
    out.flush();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      // It is being thrown away.
    }
  }
}
