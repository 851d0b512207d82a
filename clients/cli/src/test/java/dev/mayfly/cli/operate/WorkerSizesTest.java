package dev.mayfly.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.FunctionStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerSizesTest {
  private static FunctionStatus function(String name, int memoryMb) {
    return new FunctionStatus(name, memoryMb, false, null);
  }

  @Test
  void saysWhatALargeClusterLacks() {
    var functions = List.of(function("a:level-6", 2048), function("a:level-7", 2048));

    assertThat(WorkerSizes.of(3000, functions))
        .isEqualTo(
            "1 of 2048 MB, where Lambda needs 3 to fill 3000 slots at once; none of 1 GB, so long"
                + " scans cost about twice what they could");
  }

  @Test
  void onlyListsThoseOfOneThatLacksNothing() {
    var functions = List.of(function("usual", 2048), function("small", 1024));

    assertThat(WorkerSizes.of(1000, functions)).isEqualTo("1 of 1024 MB; 1 of 2048 MB");
  }
}
