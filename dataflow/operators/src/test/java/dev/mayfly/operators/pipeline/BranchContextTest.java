package dev.mayfly.operators.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TaskContext;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import org.junit.jupiter.api.Test;

class BranchContextTest {
  /** A default method would otherwise hide what the worker's own context does. */
  @Test
  void itPassesOnEveryMethod() throws NoSuchMethodException {
    for (Method method : TaskContext.class.getMethods()) {
      if (!Modifier.isStatic(method.getModifiers())) {
        assertThat(BranchContext.class.getMethod(method.getName(), method.getParameterTypes()))
            .extracting(Method::getDeclaringClass)
            .as(method.getName())
            .isEqualTo(BranchContext.class);
      }
    }
  }
}
