package dev.mayfly.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.FakeMember;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanningGatewaysTest {
  @Test
  void aStatementGoesToTheGatewayThatAnswers() throws IOException {
    FakeMember.Answers late =
        _ -> {
          Thread.sleep(Duration.ofSeconds(30));
          return "late";
        };
    try (var slow = new FakeMember(late);
        var quick = new FakeMember(_ -> "planned")) {
      SchedulerApi api = FakeMember.api(WaitLimits.BRIEF, _ -> {}, quick.url());

      // Each statement takes the gateways in a new order.
      for (int statement = 0; statement < 12; statement++) {
        assertThat(api.planningAt(List.of(slow.url(), quick.url())).ask(new byte[1]))
            .hasValue("\"planned\"".getBytes(UTF_8));
      }

      assertThat(slow.routes()).doesNotContain("POST " + PlanningGateways.ROUTE);
    }
  }
}
