package dev.mayfly.operators.row;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Folder;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.io.Serializable;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a user's folder over rows that are sorted by key. Only one key's state exists at a time. */
public final class Fold<S extends Serializable> extends UserCode {
  /** What the planner ships. */
  public record Spec(Folder<?> folder, List<Integer> keys, Schema from, Schema to)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws Exception {
      return new Fold<>(folder, this, input, setup);
    }
  }

  private record Open<S extends Serializable>(Row key, S state) implements Serializable {}

  private final Folder<S> folder;
  private final List<Integer> keys;
  private final Schema keySchema;
  private @Nullable Open<S> open;

  private Fold(Folder<S> folder, Spec spec, Operator input, Setup setup) throws Exception {
    super(input, rowSchema(spec), spec.to(), setup);
    this.folder = folder;
    this.keys = spec.keys();
    this.keySchema = spec.from().select(keys);
    if (setup.saved() != null) {
      @SuppressWarnings("unchecked") // This folder's own state, from save.
      Open<S> saved = (Open<S>) Closures.read(setup.saved(), folder.getClass().getClassLoader());
      open = saved;
    }
  }

  /** A computed key is added to the rows. Where they have its name, that stays their column's. */
  private static Schema rowSchema(Spec spec) {
    List<Schema.Column> columns = new ArrayList<>(spec.from().columns());
    for (int key : spec.keys()) {
      String name = spec.from().name(key);
      if (spec.from().find(name) < key) {
        columns.set(key, new Schema.Column(name + " (key)", spec.from().type(key)));
      }
    }
    return new Schema(columns);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    super.save(out);
    Closures.write(open, "A fold's state", _ -> {}, out);
  }

  @Override
  void accept(Row row, Consumer<Row> emit) throws Exception {
    Row key = Row.named(keySchema, keys.stream().map(row::get).toArray());
    if (open == null
        || !(open.key().equals(key) || Objects.equals(compared(open.key()), compared(key)))) {
      finish(emit);
      Row shown = Row.named(keySchema, key.values().stream().map(Fold::unsigned).toArray());
      open = new Open<>(shown, folder.start(shown));
    }
    open = new Open<>(open.key(), folder.add(open.state(), row, emit));
  }

  /** A stand-in that is equal in Java wherever the values are one key. */
  private static @Nullable Object compared(@Nullable Object value) {
    return switch (value) {
      case ZonedDateTime time -> time.toInstant();
      case Row fields -> compared(fields.values());
      case List<?> elements -> elements.stream().map(Fold::compared).toList();
      case Map<?, ?> entries ->
          entries.entrySet().stream()
              .map(entry -> compared(Arrays.asList(entry.getKey(), entry.getValue())))
              .collect(Collectors.toSet());
      case null, default -> unsigned(value);
    };
  }

  /** The two zeros are one key. */
  private static @Nullable Object unsigned(@Nullable Object value) {
    return switch (value) {
      case Double number -> Double.valueOf(number + 0.0);
      case Float number -> Float.valueOf(number + 0f);
      case null, default -> value;
    };
  }

  @Override
  void finish(Consumer<Row> emit) throws Exception {
    if (open != null) {
      folder.finish(open.key(), open.state(), emit);
      open = null;
    }
  }
}
