package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.pool.Dimension;
import dev.mayfly.benchmarks.pool.Event;
import dev.mayfly.benchmarks.pool.Events;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks a {@link Form} by some sums over its result, which may be too large to download. A second
 * query takes them, and plain Java says what they must be. After a few files, each further one adds
 * the same to every sum, so only those few are evaluated.
 */
final class FormAnswers {
  private static final int STEADY_FILES = Event.USER_FILES + 2;
  private static final long GAP_MS = 1_800_000;

  /** A file has a multiple of this many rows, so ids and users repeat in these remainders. */
  private static final int CYCLE = 256;

  private FormAnswers() {}

  /** The sums, as the items of a SELECT. */
  static String sums(Form form) {
    String items =
        switch (form) {
          case UNION -> "clicks; bytes * length(agent); length(url) * length(agent)";
          case OUTER_JOIN -> "n * length(plan); clicks; cost * 10000";
          case SESSIONS ->
              "clicks * least(s, 3); bytes; ended - began; user_id % 256 * (began % 3600000)";
          case DISTINCT_COUNTS -> "users; accounts; urls";
          case GROUPS -> "clicks * (user_id % 256); bytes; ended % 3600000";
          case EXCHANGE -> "clicks; bytes; urls; users; accounts";
          case DUPLICATES, BY_DAY, SORT ->
              "(event_id % 256 + 256) % 256 * bytes; ts % 3600000 * length(url);"
                  + " user_id % 256 * duration_ms; account_id * length(agent)"
                  + (form == Form.BY_DAY ? "; abs(day - ts / 3600000 % 7)" : "")
                  + (form == Form.DUPLICATES ? "; " + widthOfMore() : "");
        };
    return Stream.of(items.split(";"))
        .map(item -> "sum(CAST(" + item + " AS DECIMAL(38, 0)))")
        .collect(Collectors.joining(", ", "count(*), ", ""));
  }

  private static String widthOfMore() {
    return IntStream.range(0, Event.MORE_COLUMNS)
        .mapToObj(at -> (at % 3 == 0 ? "c%d" : "coalesce(length(c%d), 0)").formatted(at))
        .collect(Collectors.joining(" + ", "bytes % 7 * (", ")"));
  }

  /** What those must be, as a line of CSV. */
  static String expected(Form form, Events events) {
    int few = Math.min(events.files(), STEADY_FILES);
    long[] base = evaluate(form, events.part(0, few));
    long[] next = few == events.files() ? base : evaluate(form, events.part(0, few + 1));
    BigInteger further = BigInteger.valueOf(events.files() - few);
    return IntStream.range(0, base.length)
        .mapToObj(
            at ->
                BigInteger.valueOf(next[at] - base[at])
                    .multiply(further)
                    .add(BigInteger.valueOf(base[at]))
                    .toString())
        .collect(Collectors.joining(","));
  }

  static long[] evaluate(Form form, Events events) {
    return switch (form) {
      case UNION ->
          total(grouped(events, row -> row.country() + row.agent()).stream(), FormAnswers::ofAgent);
      case OUTER_JOIN -> ofOuterJoin(events);
      case SESSIONS ->
          total(grouped(events, Event::user).stream().flatMap(FormAnswers::sessions), row -> row);
      case DISTINCT_COUNTS ->
          total(grouped(events, Event::country).stream(), FormAnswers::ofCountry);
      case GROUPS -> total(grouped(events, Event::user).stream(), FormAnswers::ofUser);
      case DUPLICATES ->
          total(
              grouped(events, Event::id).stream()
                  .map(
                      same -> same.stream().min(Comparator.comparingLong(Event::ts)).orElseThrow()),
              row -> ofRow(row, row.bytes() % 7 * widthOfMore(row)));
      case BY_DAY -> total(events.stream(), row -> ofRow(row, 0));
      case SORT -> total(events.stream(), FormAnswers::ofRow);
      case EXCHANGE -> ofExchange(events);
    };
  }

  private static Collection<List<Event>> grouped(Events events, Function<Event, ?> key) {
    return events.stream().collect(Collectors.groupingBy(key)).values();
  }

  /** The count of the rows, and then the sum of each of their items. */
  private static <T> long[] total(Stream<T> rows, Function<T, long[]> items) {
    return rows.parallel()
        .map(row -> LongStream.concat(LongStream.of(1), LongStream.of(items.apply(row))).toArray())
        .reduce(
            (first, second) ->
                IntStream.range(0, first.length)
                    .mapToLong(at -> Math.addExact(first[at], second[at]))
                    .toArray())
        .orElseThrow();
  }

  private static long sum(List<Event> rows, ToLongFunction<Event> value) {
    return rows.stream().mapToLong(value).sum();
  }

  private static long[] ofAgent(List<Event> rows) {
    long agent = rows.getFirst().agent().length();
    String url = rows.stream().map(Event::url).max(Comparator.naturalOrder()).orElseThrow();
    return new long[] {rows.size(), sum(rows, Event::bytes) * agent, url.length() * agent};
  }

  private static long[] ofExchange(Events events) {
    long[] sums = total(events.stream(), FormAnswers::ofRow);
    long[] numbered =
        total(
            grouped(events, Event::id).stream(),
            // The copies of an event have the same bytes.
            same -> new long[] {same.size() * (same.size() + 1L) / 2 * same.getFirst().bytes()});
    long countries = events.stream().map(Event::country).distinct().count();
    return new long[] {countries, sums[0], numbered[1], sums[2], sums[3], sums[4]};
  }

  private static long[] ofOuterJoin(Events events) {
    long[] sums = {Dimension.PLANS.size(), 0, events.allRows(), 0};
    BitSet active = new BitSet();
    events.stream()
        .forEach(
            row -> {
              int account = row.account();
              int plan = Dimension.plan(account);
              active.set(account);
              sums[1] += Dimension.PLANS.get(plan).length();
              sums[3] +=
                  (long) Dimension.rate(account) * (plan == 0 ? row.durationMs() : row.bytes());
            });
    for (int account = 0; account < Dimension.BILLING.rows(); account++) {
      sums[1] += active.get(account) ? 0 : Dimension.PLANS.get(Dimension.plan(account)).length();
    }
    return sums;
  }

  private static Stream<long[]> sessions(List<Event> ofUser) {
    List<Event> rows = ofUser.stream().sorted(Comparator.comparingLong(Event::ts)).toList();
    List<long[]> sessions = new ArrayList<>();
    for (int from = 0, to = 1; from < rows.size(); to++) {
      if (to == rows.size() || rows.get(to).ts() - rows.get(to - 1).ts() > GAP_MS) {
        Event first = rows.get(from);
        sessions.add(
            new long[] {
              (to - from) * Math.min(sessions.size() + 1L, 3),
              sum(rows.subList(from, to), Event::bytes),
              rows.get(to - 1).ts() - first.ts(),
              first.user() % CYCLE * (first.ts() % Event.HOUR_MS)
            });
        from = to;
      }
    }
    return sessions.stream();
  }

  private static long[] ofCountry(List<Event> rows) {
    return Stream.<Function<Event, ?>>of(Event::user, Event::account, Event::url)
        .mapToLong(value -> rows.stream().map(value).distinct().count())
        .toArray();
  }

  private static long[] ofUser(List<Event> rows) {
    return new long[] {
      rows.size() * (rows.getFirst().user() % CYCLE),
      sum(rows, Event::bytes),
      rows.stream().mapToLong(Event::ts).max().orElseThrow() % Event.HOUR_MS
    };
  }

  private static long[] ofRow(Event row, long... more) {
    return LongStream.concat(
            LongStream.of(
                (long) Math.floorMod(row.id(), CYCLE) * row.bytes(),
                row.ts() % Event.HOUR_MS * row.url().length(),
                row.user() % CYCLE * row.durationMs(),
                (long) row.account() * row.agent().length()),
            LongStream.of(more))
        .toArray();
  }

  private static long widthOfMore(Event row) {
    return IntStream.range(0, Event.MORE_COLUMNS)
        .mapToLong(
            at ->
                switch (row.more(at)) {
                  case Long number -> number;
                  case String text -> text.length();
                  case null, default -> 0;
                })
        .sum();
  }
}
