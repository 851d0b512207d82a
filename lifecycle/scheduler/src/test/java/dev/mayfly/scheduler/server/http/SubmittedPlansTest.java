package dev.mayfly.scheduler.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SubmittedPlansTest {
  private static final SubmitRequest.Column WIDEST =
      new SubmitRequest.Column("n".repeat(1024), "t".repeat(20_000));

  private static final LimitPolicy POLICY =
      new LimitPolicy(new JobLimits(60_000L, 1.0, 0), Duration.ofHours(1), 1, Duration.ZERO);

  private static JobSpec encode(int columns) {
    var code = new SubmitRequest.Part(new byte[1], null);
    var stage = new SubmitRequest.Stage("scan", code, List.of(), List.of(), 0);
    return SubmittedPlans.encode(
        new SubmitRequest("job", null, List.of(stage), "csv", Collections.nCopies(columns, WIDEST)),
        POLICY);
  }

  @Test
  void aColumnMayBeAsWideAsThePlannerAllows() {
    assertThat(encode(500).getOutput().getColumns(499).getType()).isEqualTo(WIDEST.type());
  }

  @Test
  void allTypesTogetherHaveALimit() {
    assertThatThrownBy(() -> encode(501)).hasMessageContaining("characters in its columns' types");
  }
}
