package dev.mayfly.system.updates;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;

/**
 * A daily workflow around the table {@code total}, whose columns are {@code id}, {@code day},
 * {@code region}, {@code a} and {@code b}. In its text, {@code [PATH]} reads a table, {@code $D} is
 * the day, {@code $Y} the day before, and {@code $BIT} two to the power of the day.
 *
 * @param marks how each day shows in the table
 * @param chains the tasks of a day. Each chain runs in its order, and beside the others
 */
record Shape(String name, List<Mark> marks, List<List<Task>> chains) {
  record Task(String output, String query) {}

  /** How a chain's day shows. Account 1 gets a bit for each, so a doubled day shows as missing. */
  enum Mark {
    ROW,
    A,
    /** The higher bits of column {@code a}. */
    HIGH,
    B,
    NONE;

    /** Whether the day is in these rows once. */
    boolean shows(int day, List<String[]> rows) {
      return switch (this) {
        case ROW -> withId(100 + day, rows).count() == 1;
        case A -> hasBit(3, day, rows);
        case HIGH -> hasBit(3, 10 + day, rows);
        case B -> hasBit(4, day, rows);
        case NONE -> true;
      };
    }

    private static boolean hasBit(int column, int bit, List<String[]> rows) {
      return withId(1, rows).filter(row -> new BigInteger(row[column]).testBit(bit)).count() == 1;
    }

    private static Stream<String[]> withId(int id, List<String[]> rows) {
      return rows.stream().filter(row -> row[0].equals(Integer.toString(id)));
    }
  }

  static final String FIRST =
      "SELECT 1 AS id, 0 AS day, 'eu' AS region, 0 AS a, 0 AS b UNION ALL SELECT 2, 0, 'us', 0, 0";

  private static final String ALL = "id, day, region, a, b";
  private static final String NEW = "SELECT 100 + $D, $D, 'eu', 0, 0";
  private static final String RECENT = " WHERE day > $D - 30";
  private static final String FEED = "(SELECT 1 AS id, $BIT AS n) f";
  private static final String BLOCKED = " WHERE id NOT IN (SELECT id FROM [blocked])";

  private static final Task APPEND = total("SELECT * FROM [total] UNION ALL " + NEW);
  private static final Task STAGE = new Task("staged/$D", APPEND.query);
  private static final Task COPY = total("SELECT * FROM [staged/$D]");
  private static final Task BALANCES =
      new Task("staged/$D", "SELECT id, day, region, a + $BIT AS a, b FROM [total] WHERE id = 1");
  private static final Task JOINED_BALANCES =
      new Task(
          "staged/$D", "SELECT f.id, t.a + f.n AS a FROM " + FEED + " JOIN [total] t USING (id)");
  private static final Task UPDATE =
      total(
          "SELECT t.id, t.day, t.region, coalesce(s.a, t.a) AS a, t.b"
              + " FROM [total] t LEFT JOIN [staged/$D] s ON s.id = t.id");
  private static final Task REFRESH =
      new Task("blocked", "SELECT id FROM [total] WHERE a < 0 UNION ALL SELECT -1");

  /** Run on day 0, so that day 1 finds what it reads. */
  List<Task> setUp() {
    return chains.stream()
        .flatMap(List::stream)
        .filter(task -> task.equals(REFRESH) || task.output.startsWith("model"))
        .toList();
  }

  @Override
  public String toString() {
    return name;
  }

  /**
   * Whether a lookup that is made from the table goes back into it, by a path that all days write.
   */
  boolean sharesALookup() {
    return setUp().contains(REFRESH);
  }

  /** Every order of a day's chains is sound. */
  static Stream<Shape> sound() {
    return Stream.of(appends(), updates(), lookups()).flatMap(shapes -> shapes);
  }

  /** The copy reads every day's path, and picks its own by a stored column. */
  static Shape picked(String columns, boolean withRetention) {
    return one(
        "picked",
        Mark.ROW,
        batch(columns, withRetention ? RECENT : "", "$D"),
        total("SELECT " + ALL + " FROM [staged] WHERE batch = $D"));
  }

  static Shape yesterdaysModel() {
    return beside(
        "yesterday's model",
        new Task("model/$D", "SELECT 1 AS k, max(b) AS s FROM [total]"),
        new Task(
            "staged/$D",
            "SELECT * FROM [total] UNION ALL SELECT 100 + $D, $D, 'eu', n.k, m.s"
                + " FROM (SELECT 1 AS k) n JOIN [model/$Y] m USING (k)"),
        total(COPY.query + RECENT));
  }

  /** Each day sets a value that does not depend on the one before. */
  static Shape settingAValue() {
    return one(
        "set",
        Mark.NONE,
        new Task("staged/$D", "SELECT id, $D AS a FROM [total] WHERE id = 1"),
        UPDATE);
  }

  /** Two results of one version belong to each day, and a range picks them. */
  static Shape twoPostings() {
    String posting = "SELECT id, %s AS n, $D AS day FROM [total] GROUP BY id";
    return one(
        "two postings",
        Mark.A,
        new Task("post/$D-fee", posting.formatted("0 * sum(a)")),
        new Task("post/$D-pay", posting.formatted("$BIT")),
        total(
            "SELECT id, 0 AS day, 'eu' AS region, sum(a) AS a, 0 AS b FROM (SELECT id, a FROM"
                + " [total] WHERE a <> 0 UNION ALL SELECT id, n FROM [post] WHERE day > $Y) GROUP"
                + " BY id"));
  }

  private static Stream<Shape> appends() {
    String check = "SELECT * FROM [staged/$D] s WHERE ";
    return Stream.of(
        one("copy", Mark.ROW, STAGE, COPY),
        one("copy with a retention", Mark.ROW, STAGE, total(COPY.query + RECENT)),
        one(
            "copy with IN under OR",
            Mark.ROW,
            STAGE,
            total(check + "day >= 0 OR id IN (SELECT id FROM [total])")),
        one(
            "middle step that consults",
            Mark.ROW,
            STAGE,
            new Task("checked/$D", check + "EXISTS (SELECT 1 FROM [total])"),
            total("SELECT * FROM [checked/$D]")),
        one(
            "joined copy beside a part of the total",
            Mark.ROW,
            new Task(
                "staged/$D",
                "SELECT id, day, r.region, a, b FROM [total] t JOIN (SELECT 'eu' AS region) r USING"
                    + " (region) UNION ALL "
                    + NEW),
            total(
                "SELECT * FROM [total] WHERE region <> 'eu' UNION ALL SELECT * FROM [staged/$D]")));
  }

  private static Stream<Shape> updates() {
    String union = "SELECT *, 0 AS fresh FROM [total] UNION ALL SELECT *, 1 FROM [staged/$D]";
    String others = "SELECT * FROM [total] WHERE id NOT IN (SELECT id FROM [staged/$D])";
    return Stream.of(
        one("left join", Mark.A, BALANCES, UPDATE),
        one("left join of joined values", Mark.A, JOINED_BALANCES, UPDATE),
        one("upsert", Mark.A, BALANCES, total(COPY.query + " UNION ALL " + others)),
        one(
            "upsert in two steps",
            Mark.A,
            JOINED_BALANCES,
            new Task("rest/$D", others),
            total("SELECT * FROM [rest/$D] UNION ALL SELECT id, 0, 'eu', a, 0 FROM [staged/$D]")),
        one(
            "greatest",
            Mark.A,
            JOINED_BALANCES,
            total(UPDATE.query.replace("coalesce(s.a, t.a)", "greatest(coalesce(s.a, 0), t.a)"))),
        one(
            "merge in two steps",
            Mark.A,
            BALANCES,
            new Task("merged/$D", union),
            total(
                "SELECT "
                    + ALL
                    + " FROM [merged/$D] QUALIFY row_number() OVER (PARTITION BY id ORDER BY fresh"
                    + " DESC) = 1")),
        one(
            "inner join with sums",
            Mark.ROW,
            new Task("staged/$D", "SELECT id, count(*) AS n FROM [total] GROUP BY id"),
            total(
                "SELECT id, day, region, a, n AS b FROM [total] JOIN [staged/$D] USING (id) UNION"
                    + " ALL "
                    + NEW)),
        two("update and sign-ups", Mark.A, List.of(BALANCES, UPDATE), Mark.ROW, List.of(APPEND)),
        two(
            "update and a purge",
            Mark.A,
            List.of(JOINED_BALANCES, UPDATE),
            Mark.NONE,
            List.of(total("SELECT * FROM [total]" + RECENT))),
        two(
            "update and another column in place",
            Mark.A,
            List.of(BALANCES, UPDATE),
            Mark.B,
            List.of(total("SELECT id, day, region, a, b + $BIT AS b FROM [total]"))));
  }

  /** Facts that take a column from the table, and then go into it. */
  static Stream<Shape> feeds() {
    String merge =
        "SELECT id, max(day) AS day, max(region) AS region, sum(a) AS a, sum(b) AS b FROM (SELECT *"
            + " FROM [total] UNION ALL SELECT id, 0, region, %s FROM [%s/$D]) GROUP BY id";
    List<Task> orders = feed("orders", "t.a + coalesce(f.n, 0) AS a, t.b");
    return Stream.of(
        two(
            "orders and returns",
            Mark.A,
            orders,
            Mark.B,
            feed("returns", "t.a, t.b + coalesce(f.n, 0) AS b")),
        two(
            "two feeds of one column",
            Mark.A,
            orders,
            Mark.HIGH,
            feed("returns", "CASE WHEN f.n IS NULL THEN t.a ELSE t.a + 1024 * f.n END AS a, t.b")),
        two(
            "two feeds that are grouped in",
            Mark.A,
            List.of(load("orders"), total(merge.formatted("n, 0", "orders"))),
            Mark.B,
            List.of(load("returns"), total(merge.formatted("0, n", "returns")))));
  }

  private static Stream<Shape> lookups() {
    return Stream.of(
        beside("blocked in the copy", REFRESH, STAGE, total(COPY.query + BLOCKED)),
        beside(
            "blocked in a middle step",
            REFRESH,
            STAGE,
            new Task("clean/$D", COPY.query + BLOCKED),
            total("SELECT * FROM [clean/$D]")));
  }

  private static Task total(String query) {
    return new Task("total", query);
  }

  private static Task batch(String columns, String rest, String batch) {
    return new Task(
        "staged/$D",
        "SELECT %s, %s AS batch FROM [total] t%s UNION ALL %s, %2$s"
            .formatted(columns, batch, rest, NEW));
  }

  private static Task load(String facts) {
    return new Task(
        facts + "/$D",
        "SELECT f.id, t.region, f.n FROM " + FEED + " JOIN [total] t ON t.id = f.id");
  }

  private static List<Task> feed(String facts, String columns) {
    return List.of(
        load(facts),
        total(
            "SELECT t.id, t.day, t.region, %s FROM [total] t LEFT JOIN [%s/$D] f ON f.id = t.id"
                .formatted(columns, facts)));
  }

  private static Shape one(String name, Mark mark, Task... tasks) {
    return new Shape(name, List.of(mark), List.of(List.of(tasks)));
  }

  private static Shape two(String name, Mark mark, List<Task> one, Mark its, List<Task> other) {
    return new Shape(name, List.of(mark, its), List.of(one, other));
  }

  private static Shape beside(String name, Task lookup, Task... tasks) {
    return two(name, Mark.ROW, List.of(tasks), Mark.NONE, List.of(lookup));
  }
}
