package dev.mayfly.operators.reuse;

import dev.mayfly.api.data.Binary;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.plan.Plan;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A hash of plans and expressions that is the same in every process. What it does not know, such as
 * a user's function, never gets the same hash twice.
 */
final class Fingerprint {
  private static final int BYTES = 16;

  private final MessageDigest digest;
  private final UnaryOperator<Object> standIn;

  /** What is known by its identity, with its number. */
  private final IdentityHashMap<Object, Integer> met = new IdentityHashMap<>();

  private Fingerprint(UnaryOperator<Object> standIn) {
    this.standIn = standIn;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static String of(Object value) {
    return of(value, UnaryOperator.identity());
  }

  /** The same, with something else in the place of some of its members. */
  static String of(Object value, UnaryOperator<Object> standIn) {
    Fingerprint print = new Fingerprint(standIn);
    print.add(value);
    return HexFormat.of().formatHex(print.digest.digest(), 0, BYTES);
  }

  private void add(@Nullable Object given) {
    Object value = given == null ? null : standIn.apply(given);
    switch (value) {
      case null -> word("null");
      case Plan.Shared shared -> add(isNew(shared) ? shared.input() : null);
      case Plan.Origin origin -> add(isNew(origin));
      case String _, Number _, Boolean _, Enum<?> _, Temporal _, UUID _, Binary _ -> {
        word(value.getClass().getName());
        word(value.toString());
      }

      case Row row -> addAll("row", row.values());
      case List<?> list -> addAll("list", list);
      case Map<?, ?> map -> {
        addAll("keys", map.keySet());
        addAll("values", map.values());
      }
      case Record record -> addAll(record.getClass().getName(), componentsOf(record));
      default -> word(UUID.randomUUID().toString());
    }
  }

  private boolean isNew(Object value) {
    boolean first = met.putIfAbsent(value, met.size()) == null;
    word("object " + met.get(value));
    return first;
  }

  private void addAll(String kind, Collection<?> members) {
    word(kind + " of " + members.size());
    members.forEach(this::add);
  }

  private void word(String text) {
    digest.update((text.length() + ":" + text).getBytes(StandardCharsets.UTF_8));
  }

  private static List<?> componentsOf(Record record) {
    List<@Nullable Object> values = new ArrayList<>();
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        values.add(component.getAccessor().invoke(record));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("a plan has a record that is not public", e);
      }
    }
    return values;
  }
}
