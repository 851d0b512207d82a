package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class WireTest {
  @Test
  void aMemberOfAnEarlierReleaseIsSaidToBeOne() throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, 1, host);
        Socket caller = new Socket(host, listener.getLocalPort());
        Socket earlier = listener.accept()) {
      new Wire(earlier).sendFailure("Index 5 out of bounds for length 5");

      assertThatThrownBy(() -> new Wire(caller).call(PeerCall.HISTORY, new byte[0], () -> {}))
          .hasMessageContaining("runs 0.3.0 or earlier");
    }
  }
}
