package dev.mayfly.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Profile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayClientTest {
  private static final String REPLY =
      "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 10\r\n\r\n{\"id\":\"a\"}";

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "20, true", "20, false"})
  @Timeout(60)
  void halfAReplyIsAskedForAgain(int missing, boolean stalls) throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.startVirtualThread(
          () -> {
            answer(server, REPLY.substring(0, REPLY.length() - missing), stalls);
            while (!server.isClosed()) {
              answer(server, REPLY, false);
            }
          });
      String url = "http://127.0.0.1:" + server.getLocalPort();
      var profile = new Profile(List.of(URI.create(url)), "token", Map.of(Profile.GATEWAYS, url));
      List<String> responses = new ArrayList<>();

      try (var client = new GatewayClient(profile, WaitLimits.BRIEF, Duration.ofSeconds(1))) {
        client.run("SELECT 1", Map.of(), response -> responses.add(response.toString()));
      }

      assertThat(responses).containsExactly("{\"id\":\"a\"}");
    }
  }

  private static void answer(ServerSocket server, String reply, boolean stalls) {
    try (Socket socket = server.accept()) {
      var _ = socket.getInputStream().read();
      socket.getOutputStream().write(reply.getBytes(UTF_8));
      if (!stalls) {
        socket.shutdownOutput();
      }
      var _ = socket.getInputStream().readAllBytes();
    } catch (IOException closed) {
      // The client has given this request up, or the test has ended.
    }
  }
}
