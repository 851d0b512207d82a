package dev.mayfly.client.submit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.row.Closures;
import java.io.IOException;
import java.util.function.Consumer;

/** A stage's code as bytes. */
public final class StageCode {
  private StageCode() {}

  /**
   * Returns the bytes that workers deserialize.
   *
   * @param classes hears of each class that they will need to do so
   * @throws BadInputException if the code holds something that is not serializable
   */
  public static byte[] serialize(TaskGraph.Stage stage, Consumer<Class<?>> classes)
      throws IOException {
    return Closures.serialize(stage.code(), "The code of stage '" + stage.name() + "'", classes);
  }
}
