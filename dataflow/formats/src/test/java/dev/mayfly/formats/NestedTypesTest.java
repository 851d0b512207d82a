package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Binary;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Arrays, maps and rows in vectors and in files. */
final class NestedTypesTest {
  @Test
  void canonicalBytesSortAndTieAsTheirValuesDo() {
    for (int seed = 0; seed < 300; seed++) {
      RandomValues random = new RandomValues(seed);
      Type type = random.nestedType(3);
      assertThat(Type.parse(type.toString())).isEqualTo(type);
      List<Object> values =
          Stream.generate(() -> withSortedMaps(random.orNull(type)))
              .filter(Objects::nonNull)
              .limit(60)
              .toList();
      Vector vector = new Vector(type);
      values.forEach(vector::append);
      int[] ends = vector.offsets();
      for (int row = 1; row < values.size(); row++) {
        assertThat(vector.get(row)).as("seed %d", seed).isEqualTo(values.get(row));
        int order =
            Arrays.compareUnsigned(
                vector.bytes(), ends[row - 1], ends[row], vector.bytes(), ends[row], ends[row + 1]);
        assertThat(Integer.signum(order))
            .as("seed %d", seed)
            .isEqualTo(Integer.signum(compare(values.get(row - 1), values.get(row))));
      }
    }
  }

  private static Object withSortedMaps(Object value) {
    return switch (value) {
      case List<?> elements -> elements.stream().map(NestedTypesTest::withSortedMaps).toList();
      case Row row -> Row.of(((List<?>) withSortedMaps(row.values())).toArray());
      case Map<?, ?> map -> {
        Map<Object, Object> sorted = new TreeMap<>(NestedTypesTest::compare);
        map.forEach((key, entry) -> sorted.put(key, withSortedMaps(entry)));
        yield sorted;
      }
      case null, default -> value;
    };
  }

  @SuppressWarnings("unchecked")
  private static int compare(Object left, Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    if (left instanceof Binary bytes) {
      return Arrays.compareUnsigned(bytes.toBytes(), ((Binary) right).toBytes());
    } else if (left instanceof UUID) {
      return left.toString().compareTo(right.toString());
    }
    return left instanceof Comparable<?>
        ? ((Comparable<Object>) left).compareTo(right)
        : Arrays.compare(members(left), members(right), NestedTypesTest::compare);
  }

  private static Object[] members(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.keySet().stream()
          .sorted(NestedTypesTest::compare)
          .flatMap(key -> Stream.of(key, map.get(key)))
          .toArray();
    }
    return (value instanceof Row row ? row.values() : (List<?>) value).toArray();
  }

  @ParameterizedTest
  @EnumSource
  void whatIsWrittenReadsBackThroughCutsAndResumes(OutputFormat format) throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      RandomValues random = new RandomValues(seed);
      Schema schema =
          Schema.of(
              new Schema.Column("a", random.nestedType(4)),
              new Schema.Column("id", Type.INTEGER),
              new Schema.Column("b", random.nestedType(2)));
      List<Row> rows =
          IntStream.range(0, seed < 2 ? 40_000 : 50)
              .mapToObj(
                  id -> Row.of(random.orNull(schema.type(0)), id, random.orNull(schema.type(2))))
              .toList();
      MemoryTable table =
          new MemoryTable(schema)
              .with("a." + format.extension(), MemoryTable.write(format, schema, rows))
              .published(schema.toString(), rows.size());
      assertThat(table.rowsUnderChurn(0, table.size(), rows.size() / 10, new Random(seed)))
          .as("seed %d", seed)
          .isEqualTo(rows);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ARRAY(INTEGER)        | [1, "x"]         | c.element (INTEGER): 'x' is not a number
          ARRAY(INTEGER)        | 5                | '5' is not an array
          ARRAY(INTEGER)        | "[1"             | is not JSON
          MAP(INTEGER, INTEGER) | {"1":1,"1":2}    | has the key '1' twice
          MAP(INTEGER, INTEGER) | {"":1}           | key cannot be null
          ROW(a INTEGER)        | {"a":1,"A":2}    | more than one key named A
          ROW(a INTEGER)        | [1,2]            | an element for each field
          """)
  void jsonThatDoesNotSuitTheTypeIsRefusedWithItsPlace(String type, String json, String problem) {
    MemoryTable table = new MemoryTable("c " + type).with("a.jsonl", "{\"c\":" + json + "}\n");
    assertThatThrownBy(table::rows).hasMessageContainingAll("a.jsonl line 1", problem);
  }

  @Test
  void typesAndValuesHaveLimits() {
    IntFunction<String> deep = depth -> "ARRAY(".repeat(depth) + "DATE" + ")".repeat(depth);
    assertThat(Type.parse(deep.apply(32))).hasToString(deep.apply(32));
    assertThatThrownBy(() -> Type.parse(deep.apply(33))).hasMessageContaining("over 32 levels");
    assertThatThrownBy(() -> Type.parse(deep.apply(100_000)))
        .hasMessageContaining("over 32 levels");
    Vector texts = new Vector(Type.array(Type.VARCHAR));
    assertThatThrownBy(() -> texts.append(Collections.nCopies(17, "x".repeat(1 << 20))))
        .hasMessageContaining("more than 16 MiB");
  }
}
