package dev.mayfly.storage.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;

/**
 * What one speaks through on a connected socket, which keeps the timeouts. One thread may read
 * while another writes.
 *
 * @param release frees what the line holds besides its socket. Any thread may call it, repeatedly
 */
public record Line(InputStream in, OutputStream out, Runnable release) {
  public static Line of(Socket socket) throws IOException {
    return new Line(socket.getInputStream(), socket.getOutputStream(), () -> {});
  }
}
