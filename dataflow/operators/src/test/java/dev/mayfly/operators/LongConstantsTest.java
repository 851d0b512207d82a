package dev.mayfly.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A constant is not copied for each entry of a dictionary. */
final class LongConstantsTest {
  @Test
  void aLongArrayIsSearchedInLittleMemory() throws Exception {
    List<String> texts = IntStream.range(0, 8 * Batch.ROWS).mapToObj(n -> "user " + n).toList();
    Vector entries = new Vector(Type.VARCHAR);
    texts.forEach(entries::appendString);
    var dictionary = new Dictionary(entries);
    var wanted = new Expr.Literal(texts.subList(10_000, 12_500), Type.array(Type.VARCHAR));
    Evaluator contains =
        Evaluator.of(
            NestedFunction.CONTAINS.call(Type.BOOLEAN, wanted, new Expr.Column(0, Type.VARCHAR)));
    List<Integer> found = new ArrayList<>();

    long bytes = Allocations.during(() -> found.addAll(entriesThatPass(contains, dictionary)));

    assertThat(bytes).isLessThan(20 << 20);
    assertThat(found).isEqualTo(IntStream.range(10_000, 12_500).boxed().toList());
  }

  private static List<Integer> entriesThatPass(Evaluator test, Dictionary dictionary) {
    List<Integer> passed = new ArrayList<>();
    Vector column = new Vector(Type.VARCHAR);
    for (int from = 0; from < dictionary.entries().size(); from += Batch.ROWS) {
      int[] entries = IntStream.range(from, from + Batch.ROWS).toArray();
      column.pick(dictionary, entries, Batch.ROWS);
      Vector results = test.evaluate(new Batch(new Vector[] {column}, Batch.ROWS));
      IntStream.of(entries)
          .filter(entry -> results.getLong(entry % Batch.ROWS) != 0)
          .forEach(passed::add);
    }
    return passed;
  }
}
