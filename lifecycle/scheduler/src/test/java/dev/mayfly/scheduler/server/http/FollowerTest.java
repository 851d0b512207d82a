package dev.mayfly.scheduler.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.http.HttpServer;
import dev.mayfly.http.Response;
import dev.mayfly.replication.LogStatus;
import dev.mayfly.replication.Member;
import dev.mayfly.scheduler.server.members.Directory;
import dev.mayfly.scheduler.server.members.MemberAddress;
import dev.mayfly.scheduler.server.members.Peers;
import dev.mayfly.storage.http.Tls;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FollowerTest {
  @Test
  void aRelayedRefusalSaysWhenToAskAgain() throws Exception {
    var options = HttpServer.Options.of("member", "127.0.0.1", 0);
    var peers = new Peers(Tls.fromEnvironment(Map.of()));
    Response refusal = Response.text(503, "{}").withHeader("Retry-After", "7");
    try (var leader = HttpServer.start(options, exchange -> exchange.respond(refusal))) {
      var address =
          new MemberAddress(
              new Member("b", "127.0.0.1", leader.port()), leader.port(), leader.port());
      var status =
          new LogStatus(LogStatus.Role.FOLLOWER, "b", 1, 1, null, List.of(), null, null, null);
      var follower =
          new Follower(new Directory("a", List.of(address), List.of(), false, () -> status), peers);
      try (var member =
          HttpServer.start(
              options,
              exchange ->
                  Thread.startVirtualThread(() -> exchange.respond(follower.answer(exchange))))) {
        var relayed =
            peers.send(
                HttpRequest.newBuilder(member.uri().resolve("/v1/jobs"))
                    .header("Mayfly-Relay", "yes")
                    .timeout(Duration.ofMinutes(1))
                    .build());

        assertThat(relayed.statusCode()).isEqualTo(503);
        assertThat(relayed.headers().firstValue("Retry-After")).hasValue("7");
      }
    }
  }
}
