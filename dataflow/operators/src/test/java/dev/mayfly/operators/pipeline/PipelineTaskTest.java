package dev.mayfly.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.TaskContext;
import java.io.EOFException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PipelineTaskTest {
  private static final long MB = 1_000_000;

  @ParameterizedTest
  @CsvSource({"47000, 300", "8, 2"})
  void aPartKeepsNoMoreThanASuccessorCanFetch(long lifeMb, long keptMb) {
    InvocationHandler worker =
        (_, method, _) ->
            switch (method.getName()) {
              case "memoryBudget" -> 900 * MB;
              case "bytesInALife" -> lifeMb * MB;
              default -> Optional.empty();
            };
    Class<?>[] types = {TaskContext.class};
    var context = (TaskContext) Proxy.newProxyInstance(getClass().getClassLoader(), types, worker);
    List<Setup> given = new ArrayList<>();
    Source.Spec source =
        setup -> {
          given.add(setup);
          throw new EOFException();
        };

    assertThatThrownBy(() -> new PipelineTask(source, List.of(), _ -> null).restore(context))
        .isInstanceOf(EOFException.class);

    assertThat(given.getFirst().memory()).isEqualTo(keptMb * MB);
    assertThat(given.getFirst().heap()).isEqualTo(300 * MB);
  }
}
