package dev.mayfly.sql;

import dev.mayfly.api.plan.Plan;
import java.util.Iterator;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The ways to compute a query's rows. All but the best are compiled only if they are needed. */
public record Ways(Plan best, Stream<Plan> all) {
  public static Ways withFirstCompiled(Stream<Plan> lazy) {
    Iterator<Plan> ways = lazy.iterator();
    Plan best = ways.next();
    Stream<Plan> others =
        StreamSupport.stream(Spliterators.spliteratorUnknownSize(ways, Spliterator.ORDERED), false);
    return new Ways(best, Stream.concat(Stream.of(best), others));
  }
}
