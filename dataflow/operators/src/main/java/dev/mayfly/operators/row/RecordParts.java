package dev.mayfly.operators.row;

import java.io.IOException;
import java.io.InvalidObjectException;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands in a stream for one of the engine's records. The JDK reads a record through a chain of
 * method handles that it generates for each shape, and no start-up cache holds those. For a plan,
 * they would cost a cold worker as much as the rest of its start.
 */
final class RecordParts implements Serializable {
  private static final long serialVersionUID = 1;
  private static final List<String> ENGINE =
      List.of("dev.mayfly.api.", "dev.mayfly.formats.", "dev.mayfly.operators.");

  /** A name, since a class in a stream has its method handles made too. */
  private final String type;

  @SuppressWarnings("serial") // The stream refuses a value that is not serializable.
  private final @Nullable Object[] values;

  RecordParts(Object record) throws IOException {
    type = record.getClass().getName();
    RecordComponent[] components = record.getClass().getRecordComponents();
    values = new Object[components.length];
    try {
      for (int i = 0; i < values.length; i++) {
        Field field = record.getClass().getDeclaredField(components[i].getName());
        field.setAccessible(true);
        values[i] = field.get(record);
      }
    } catch (ReflectiveOperationException e) {
      throw new InvalidObjectException("cannot take " + type + " apart", e);
    }
  }

  static boolean standFor(Object object) {
    Class<?> type = object.getClass();
    return object instanceof Record
        && object instanceof Serializable
        && type.getModule().equals(RecordParts.class.getModule())
        && ENGINE.stream().anyMatch(type.getName()::startsWith);
  }

  Object assemble() throws IOException {
    try {
      return Constructors.of(Class.forName(type)).apply(values);
    } catch (ClassNotFoundException e) {
      throw new InvalidObjectException("cannot put " + type + " together", e);
    }
  }
}
