package dev.mayfly.alternatives.distinct;

import dev.mayfly.api.plan.Output;
import dev.mayfly.sql.Sql;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Compares one scan for all aggregates with the plan that it replaced, which had a grouping for
 * each distinct argument and joined them. That plan is written out here as SQL. The argument is the
 * number of clicks, in millions.
 */
public final class DistinctComparison {
  private static final int ACCOUNTS = 100_000;
  private static final int ROUNDS = 3;
  private static final String TABLES =
      """
      CREATE EXTERNAL TABLE clicks (day BIGINT, account BIGINT, visitor BIGINT, bytes BIGINT) LOCATION 'clicks/';
      CREATE EXTERNAL TABLE billing (account BIGINT, region VARCHAR) LOCATION 'billing/';
      """;

  private record Question(String name, String oneScan, String joinedGroupings) {}

  private static final List<Question> QUESTIONS =
      List.of(
          new Question(
              "A count, a distinct count and a sum, after a join",
              """
              SELECT region, count(*) AS n, sum(bytes) AS total, count(DISTINCT visitor) AS visitors
              FROM clicks JOIN billing USING (account) GROUP BY region\
              """,
              """
              WITH t AS (SELECT region, visitor, bytes FROM clicks JOIN billing USING (account))
              SELECT region, n, total, visitors
              FROM (SELECT region, count(*) AS n, sum(bytes) AS total FROM t GROUP BY region) a
              JOIN (SELECT region, count(visitor) AS visitors
                    FROM (SELECT DISTINCT region, visitor FROM t) d GROUP BY region) b USING (region)\
              """),
          new Question(
              "Two distinct counts and an average, with no join",
              """
              SELECT day, avg(bytes) AS mean, count(DISTINCT visitor) AS visitors,
                count(DISTINCT account) AS accounts
              FROM clicks GROUP BY day\
              """,
              """
              SELECT day, mean, visitors, accounts
              FROM (SELECT day, avg(bytes) AS mean FROM clicks GROUP BY day) a
              JOIN (SELECT day, count(visitor) AS visitors
                    FROM (SELECT DISTINCT day, visitor FROM clicks) d GROUP BY day) b USING (day)
              JOIN (SELECT day, count(account) AS accounts
                    FROM (SELECT DISTINCT day, account FROM clicks) d GROUP BY day) c USING (day)\
              """));

  private DistinctComparison() {}

  public static void main(String[] arguments) throws IOException {
    JobTester tester = tables(arguments.length == 0 ? 8 : Integer.parseInt(arguments[0]));
    for (Question question : QUESTIONS) {
      System.out.println(question.name());
      for (int round = 0; round < ROUNDS; round++) {
        List<String> answer = run(tester, "one scan", question.oneScan());
        if (!answer.equals(run(tester, "joined groupings", question.joinedGroupings()))) {
          throw new IllegalStateException("the two plans disagree");
        }
      }
    }
  }

  private static List<String> run(JobTester tester, String plan, String query) throws IOException {
    Output job = new Output(Sql.compile(TABLES + query), "csv");
    Duration before = cpuTime();
    JobOutput output = tester.run(job);
    System.out.printf(
        "  %-16s %5.1f s of CPU, scans of the clicks: %d%n",
        plan,
        (double) cpuTime().minus(before).toMillis() / 1000,
        output.stages().stream().filter(stage -> stage.contains("scan clicks/")).count());
    return output.lines().stream().distinct().sorted().toList();
  }

  private static Duration cpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Accounts are skewed, and nearly every click has a visitor of its own. */
  private static JobTester tables(int millions) throws IOException {
    JobTester tester = new JobTester();
    SplittableRandom random = new SplittableRandom(1);
    for (int file = 0; file < millions; file++) {
      StringBuilder clicks = new StringBuilder("day,account,visitor,bytes\n");
      for (int row = 0; row < 1_000_000; row++) {
        clicks.append(random.nextInt(7)).append(',');
        clicks.append((long) Math.pow(ACCOUNTS, random.nextDouble())).append(',');
        clicks.append(random.nextInt(50_000_000)).append(',');
        clicks.append(random.nextInt(200_000)).append('\n');
      }
      tester.put("clicks/" + file + ".csv", clicks.toString());
    }
    StringBuilder billing = new StringBuilder("account,region\n");
    for (int account = 1; account <= ACCOUNTS; account++) {
      billing.append(account).append(",region ").append(random.nextInt(16)).append('\n');
    }
    return tester.put("billing/all.csv", billing.toString());
  }
}
