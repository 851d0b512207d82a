package dev.mayfly.client.submit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TaskGraph;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Serializes a stage's code, and says what holds an object that cannot be shipped. */
public final class StageCode extends ObjectOutputStream {
  private final String stage;
  private final Consumer<Class<?>> classes;
  private final List<Object> written = new ArrayList<>();

  private StageCode(OutputStream out, String stage, Consumer<Class<?>> classes) throws IOException {
    super(out);
    this.stage = stage;
    this.classes = classes;
    enableReplaceObject(true);
  }

  /**
   * Returns the bytes that workers deserialize.
   *
   * @param classes hears of each class that they will need to do so
   * @throws BadInputException if the code holds something that is not serializable
   */
  public static byte[] serialize(TaskGraph.Stage stage, Consumer<Class<?>> classes)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (StageCode out = new StageCode(bytes, stage.name(), classes)) {
      out.writeObject(stage.code());
    }
    return bytes.toByteArray();
  }

  @Override
  protected void annotateClass(Class<?> type) {
    classes.accept(type);
  }

  @Override
  protected Object replaceObject(Object object) {
    if (!(object instanceof Serializable)) {
      throw new BadInputException(
          "the code of stage '%s' cannot be sent to workers: %s a %s, which is not Serializable"
              .formatted(stage, holderOf(object), object.getClass().getName()));
    }
    written.add(object);
    return object;
  }

  private String holderOf(Object culprit) {
    return written.reversed().stream()
        .flatMap(holder -> howItHolds(holder, culprit).stream())
        .findFirst()
        .orElse("it holds");
  }

  private static Optional<String> howItHolds(Object holder, Object culprit) {
    if (holder instanceof SerializedLambda lambda) {
      return IntStream.range(0, lambda.getCapturedArgCount())
              .anyMatch(index -> culprit.equals(lambda.getCapturedArg(index)))
          ? Optional.of("a lambda in " + lambda.getCapturingClass().replace('/', '.') + " captures")
          : Optional.empty();
    }
    for (Class<?> type = holder.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (isWritten(field) && holds(field, holder, culprit)) {
          return Optional.of("the field " + type.getName() + "." + field.getName() + " holds");
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isWritten(Field field) {
    return (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0;
  }

  private static boolean holds(Field field, Object holder, Object culprit) {
    try {
      return field.trySetAccessible() && culprit.equals(field.get(holder));
    } catch (IllegalAccessException e) {
      return false;
    }
  }
}
