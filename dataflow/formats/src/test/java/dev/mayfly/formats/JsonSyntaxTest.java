package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.formats.value.Utf8;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** The JSON Lines reader takes and refuses the same lines as Jackson and the JDK's decoder do. */
class JsonSyntaxTest {
  private static final List<String> COLUMNS = List.of("a", "abcde", "a_rather_long_key", "é");
  private static final String[] KEYS = {
    "a", "abcde", "abcdef", "a_rather_long_key", "a_rather_long_kez", "\\u00e9", "", "x\\\"y"
  };
  private static final String[] VALUES =
      """
      0 -0.5 .5 12345678901234567890 1e9 -2.5E-3 true false null NaN -Infinity "" "plain,text:{}" \
      "é€😀" "\\/\\\\\\"\\b\\f\\n\\r\\t" "\\u00e9\\u20AC\\ud83d\\ude00x" [] {} [1,[null,"]"],{"a":{}}] \
      {"a":1,"b":["é"]}\
      """
          .split(" ", -1);
  private static final byte[] DAMAGE = "\"\\{}[],:0-.eu \t\1aé😀".getBytes(UTF_8);
  private static final JsonFactory JACKSON =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(JsonReadFeature.ALLOW_LEADING_DECIMAL_POINT_FOR_NUMBERS)
          .build();

  @Test
  void damagedLinesInAnyKeyOrder() throws IOException {
    Random random = new Random(1);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    List<Row> expected = new ArrayList<>();
    for (int line = 0; line < 15_000; line++) {
      byte[] bytes = object(random).getBytes(UTF_8);
      if (line > 0 && random.nextBoolean()) {
        bytes[random.nextInt(bytes.length)] = DAMAGE[random.nextInt(DAMAGE.length)];
      }
      // Damage can make a break between objects, which the reference knows nothing of.
      if (!new String(bytes, UTF_8).matches(".*}\\s*\\{.*")) {
        file.writeBytes(bytes);
        file.write('\n');
        expected.addAll(reference(bytes));
      }
    }
    MemoryTable table =
        new MemoryTable(
                "a VARCHAR, abcde VARCHAR, a_rather_long_key VARCHAR, é VARCHAR",
                "max_bad_records",
                "10000",
                "missing_columns",
                "null")
            .with("a.jsonl", file.toByteArray());
    assertThat(expected).hasSizeBetween(8000, 13_000);
    assertThat(table.rows()).containsExactlyElementsOf(expected);
  }

  private static String object(Random random) {
    List<String> members = new ArrayList<>();
    String space = random.nextInt(4) == 0 ? " " : "";
    for (String key : KEYS) {
      if (key.equals("a") || random.nextInt(4) > 0) {
        members.add('"' + key + '"' + space + ':' + space + VALUES[random.nextInt(VALUES.length)]);
      }
    }
    if (random.nextInt(4) == 0) {
      Collections.shuffle(members, random);
    }
    return "{" + space + String.join(space + "," + space, members) + space + "}";
  }

  /** The line's row, or none if it is bad. */
  private static List<Row> reference(byte[] line) {
    Object[] values = new Object[COLUMNS.size()];
    Map<Integer, String> spellings = new HashMap<>();
    String text = new String(line, UTF_8);
    try (JsonParser json = JACKSON.createParser(ObjectReadContext.empty(), text)) {
      boolean good = decodes(line) && json.nextToken() == JsonToken.START_OBJECT;
      for (String name; good && (name = json.nextName()) != null; ) {
        JsonToken token = json.nextToken();
        int from = (int) json.currentTokenLocation().getCharOffset();
        String value =
            token.isStructStart()
                ? text.substring(from, (int) json.skipChildren().currentLocation().getCharOffset())
                : json.getString();
        int column = COLUMNS.indexOf(name.strip());
        if (column >= 0) {
          values[column] =
              token == JsonToken.VALUE_NULL ? null : value.replaceAll("\\p{Cs}", "\ufffd");
          String spelling = text.substring(from, (int) json.currentLocation().getCharOffset());
          good = spellings.computeIfAbsent(column, _ -> spelling).equals(spelling);
        }
      }
      return good && json.nextToken() == null ? List.of(Row.of(values)) : List.of();
    } catch (JacksonException e) {
      return List.of();
    }
  }

  private static boolean decodes(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)) != null;
    } catch (CharacterCodingException e) {
      return false;
    }
  }

  @Test
  void everyStartOfACharacter() {
    for (int pair = 0xbf00; pair <= 0xf5ff; pair++) {
      for (int rest = 0; rest <= 2; rest++) {
        byte[] bytes = {(byte) (pair >> 8), (byte) pair, (byte) 0x80, (byte) 0xbf};
        byte[] cut = Arrays.copyOf(bytes, 2 + rest);
        assertThat(Utf8.isValid(bytes, 0, cut.length)).isEqualTo(decodes(cut));
      }
    }
  }

  @Test
  void moreKeysThanAreRemembered() throws IOException {
    StringBuilder text = new StringBuilder();
    IntStream.range(0, 30_000).forEach(i -> text.append("{\"k%d\":0,\"n\":%1$d}\n".formatted(i)));
    assertThat(new MemoryTable("n INTEGER").with("a.jsonl", text.toString()).rows())
        .isEqualTo(IntStream.range(0, 30_000).mapToObj(i -> Row.of(i)).toList());
  }

  @Test
  void endlessNestingIsRefused() {
    MemoryTable table =
        new MemoryTable("n INTEGER").with("a.jsonl", "{\"x\":" + "[".repeat(99_999));
    assertThatThrownBy(table::rows).hasMessageContaining("over 500 levels deep");
  }
}
