package dev.mayfly.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void aStoppedNodeMayListenAgainButNoNewClusterTakesItsPort() throws IOException {
    InetAddress host = InetAddress.ofLiteral(Ports.LOOPBACK);
    try (Ports.Claim claim = Ports.claim()) {
      int port = claim.ports().platform();
      try (var node = new ServerSocket(port, 1, host);
          var client = new Socket(host, port)) {
        assertThat(Ports.isFree(port)).isFalse();
        node.accept().close();
        assertThat(client.getInputStream().read()).isEqualTo(-1);
      }
      assertThat(Ports.isFree(port)).isTrue();
      assertThat(Ports.isUnused(port)).isFalse();
    }
  }
}
