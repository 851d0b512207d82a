package dev.mayfly.scheduler.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SubmittedPlansTest {
  private static final SubmitRequest.Column WIDEST =
      new SubmitRequest.Column("n".repeat(1024), "t".repeat(20_000));

  private static final LimitPolicy POLICY =
      new LimitPolicy(new JobLimits(60_000L, 1.0, 0), Duration.ofHours(1), 1, Duration.ZERO);

  private static final SubmitRequest.Part CODE = new SubmitRequest.Part(new byte[1], null);

  private static JobSpec encode(int columns) {
    var stage = new SubmitRequest.Stage("scan", CODE, List.of(), List.of(), 0);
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

  /** A transaction whose statements are each a chain of stages. */
  private static JobSpec encodeChains(int statements, int length) {
    List<SubmitRequest.Stage> stages = new ArrayList<>();
    List<Integer> ends = new ArrayList<>();
    for (int statement = 0; statement < statements; statement++) {
      for (int step = 0; step < length; step++) {
        stages.add(reading(step == 0 ? List.of() : List.of(stages.size() - 1), false));
      }
      ends.add(stages.size() - 1);
    }
    stages.add(reading(ends, true));
    return SubmittedPlans.encode(new SubmitRequest("job", null, stages, "csv", List.of()), POLICY);
  }

  private static SubmitRequest.Stage reading(List<Integer> inputs, boolean commits) {
    return new SubmitRequest.Stage("stage", CODE, inputs, List.of(), 0, null, commits, 0);
  }

  @Test
  void aTransactionHasStagesForAThousandTables() {
    assertThat(encodeChains(1000, 10).getStagesCount()).isEqualTo(10_001);
    assertThat(encodeChains(2000, 5).getStagesCount()).isEqualTo(10_001);
    assertThat(encodeChains(1, 255).getStagesCount()).isEqualTo(256);
    assertThatThrownBy(() -> encodeChains(1, 256)).hasMessageContaining("stages");
    assertThatThrownBy(() -> encodeChains(1000, 11)).hasMessageContaining("stages");
    assertThatThrownBy(() -> encodeChains(2001, 1)).hasMessageContaining("inputs");
  }
}
