package dev.mayfly.testports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class TestPortsTest {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  @Test
  void aPortIsKeptAndRefusesConnectionsWhileItsServerIsDown() throws IOException {
    int port = TestPorts.reserve();
    for (int start = 0; start < 2; start++) {
      try (Socket other = new Socket()) {
        assertThatThrownBy(() -> other.bind(new InetSocketAddress(HOST, port)))
            .isInstanceOf(BindException.class);
      }
      assertThatThrownBy(() -> new Socket(HOST, port).close()).isInstanceOf(ConnectException.class);
      try (var server = new ServerSocket(port, 1, HOST);
          var client = new Socket(HOST, port);
          var accepted = server.accept()) {
        assertThat(accepted.getPort()).isEqualTo(client.getLocalPort());
      }
    }
  }
}
