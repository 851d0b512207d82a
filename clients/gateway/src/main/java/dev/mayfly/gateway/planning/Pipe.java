package dev.mayfly.gateway.planning;

import dev.mayfly.gateway.protocol.Json;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** Messages between a gateway and one of its planners: JSON, after its length. */
public record Pipe(DataInputStream in, DataOutputStream out) {
  public static final int MOST_BYTES = 32 << 20;

  public void send(byte[] message) throws IOException {
    out.writeInt(message.length);
    out.write(message);
    out.flush();
  }

  public <T> T receive(Class<T> type) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > MOST_BYTES) {
      throw new IOException("a planner's pipe holds something other than a message");
    }
    byte[] message = new byte[length];
    in.readFully(message);
    return Json.MAPPER.readValue(message, type);
  }
}
