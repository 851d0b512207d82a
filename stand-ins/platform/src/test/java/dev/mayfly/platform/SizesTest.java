package dev.mayfly.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.SdkBytes;

/** Functions with different memory. */
final class SizesTest extends SharedRig {
  private String ask(String function, String command) {
    SdkBytes payload = SdkBytes.fromUtf8String('"' + command + '"');
    return Rig.answer(rig.lambda().invoke(call -> call.functionName(function).payload(payload)));
  }

  @Test
  void eachSizeKeepsItsOwnWarmSandbox() throws Exception {
    rig.admin.changeProfile(Map.of("functionMemoryMb", Map.of("large", 8192)));
    String usual = ask("worker", "pid");
    String large = ask("large", "pid");

    assertThat(ask("worker", "pid")).isEqualTo(usual).isNotEqualTo(large);
    assertThat(ask("large", "pid")).isEqualTo(large);
    assertThat(ask("large", "env")).contains("AWS_LAMBDA_FUNCTION_MEMORY_SIZE=8192");
  }

  @Test
  void aWorkerGetsNoMoreThanItsShareOfACore() throws Exception {
    rig.admin.changeProfile(Map.of("functionMemoryMb", Map.of("small", 442), "mbPerCore", 1769));

    // A quarter of a core needs 2.4 s, less what the worker used before and after its checks.
    assertThat(Long.parseLong(ask("small", "burn 600"))).isGreaterThan(1200);
  }
}
