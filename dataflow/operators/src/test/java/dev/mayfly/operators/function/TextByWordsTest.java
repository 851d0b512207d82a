package dev.mayfly.operators.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Functions that take eight bytes or a whole vector at a time agree with the JDK's. */
final class TextByWordsTest {
  private static final int ROUNDS = 2000;
  private static final int ROWS = 30;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void like() {
    for (int round = 0; round < ROUNDS; round++) {
      String pattern = text(round % 5 == 0 ? "aab%%_é" : "aaa`%%é", 9);
      String regex = pattern.replace("%", ".*").replace('_', '.');
      check("like", "aaaa`bé", text -> text.matches(regex), pattern);
    }
  }

  @Test
  void searches() {
    for (int round = 0; round < ROUNDS; round++) {
      String part = "a" + text("aaaaaa`é", round % 2 == 0 ? 3 : 20);
      check("strpos", "aaaaaaa`é", text -> text.indexOf(part) + 1L, part);
      check("replace", "aaaaaaa`é", text -> text.replace(part, "b"), part, "b");
      check(
          "split_part",
          "aaaaaaa`é",
          text -> Arrays.stream(text.split(part, -1)).skip(1).findFirst().orElse(""),
          part,
          2L);
    }
  }

  @Test
  void caseAndLength() {
    for (int round = 0; round < ROUNDS; round++) {
      String letters = round % 2 == 0 ? "@AMZ[`amz{\u007f\0" : "aZéÉß😀";
      check("lower", letters, text -> text.toLowerCase(Locale.ROOT));
      check("upper", letters, text -> text.toUpperCase(Locale.ROOT));
      check("length", letters, text -> text.codePoints().count());
    }
  }

  private void check(
      String name, String letters, Function<String, Object> expected, Object... constants) {
    Definition function = Objects.requireNonNull(TextFunctions.find(name));
    Vector[] arguments = function.parameters().stream().map(Vector::new).toArray(Vector[]::new);
    for (int row = 0; row < ROWS; row++) {
      arguments[0].append(random.nextInt(20) == 0 ? null : text(letters, 40));
      for (int index = 0; index < constants.length; index++) {
        arguments[index + 1].append(constants[index]);
      }
    }
    Type type = function.result();
    Vector result = new Vector(type);
    function.code().apply(arguments, ROWS, result);
    for (int row = 0; row < ROWS; row++) {
      String text = arguments[0].getString(row);
      assertThat(result.get(row))
          .as("%s of %s and %s", name, text, List.of(constants))
          .isEqualTo(arguments[0].isNull(row) ? null : expected.apply(text));
    }
  }

  private String text(String letters, int longest) {
    int[] points = letters.codePoints().toArray();
    return random
        .ints(random.nextInt(longest + 1), 0, points.length)
        .mapToObj(index -> Character.toString(points[index]))
        .collect(Collectors.joining());
  }
}
