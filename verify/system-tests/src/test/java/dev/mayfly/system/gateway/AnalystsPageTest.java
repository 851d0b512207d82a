package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.browser.InBrowser;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page's tables and SQL editor in a real browser, for a user who has only a token. */
class AnalystsPageTest extends InBrowser {
  private static final String THOUSAND = "UNNEST(sequence(0, 999))";

  private static TestCluster cluster;
  private static Analyst ana;

  @TempDir Path downloads;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    browser.waitUpTo(Eventually.DEADLINE);
    cluster = TestCluster.start(dir, spec -> spec.gateways(2).schedulers(1));
    ana = Analyst.untrusted(cluster, "ana");
    new Analyst(cluster, "admin", cluster.nodes().profile().token())
        .run(
            "CREATE SCHEMA s AUTHORIZATION ana",
            "CREATE SCHEMA pay",
            "CREATE TABLE pay.salaries AS SELECT 'bo' AS who, 123456 AS amount",
            "CREATE VIEW pay.staff AS SELECT who FROM pay.salaries",
            "GRANT SELECT ON pay.staff TO ana");
  }

  @AfterAll
  static void stop() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
  }

  /** The tests share a tab, and so would share its session. */
  @AfterEach
  void forgetTheSession() throws Exception {
    browser.evaluate("sessionStorage.clear()");
  }

  private static void open(String token, String view) throws Exception {
    browser.open(cluster.nodes().url(TestCluster.SCHEDULER) + "#token=" + token + "&" + view);
  }

  private static void openEditor() throws Exception {
    open(ana.token(), "view=sql");
    browser.awaitText("will appear here");
  }

  /** By the keyboard alone. */
  private static void run(String sql, String awaited) throws Exception {
    browser.evaluate("sql.focus(); sql.select()");
    browser.call("Input.insertText", Map.of("text", sql));
    browser.press("Enter", true);
    browser.awaitText(awaited);
  }

  private static void activate(String selector) throws Exception {
    browser.evaluate("document.querySelector('" + selector + "').focus()");
    browser.press("Enter", false);
  }

  private static String job() throws Exception {
    return browser.evaluate("document.getElementById('its-job').hash.slice(5)").asString();
  }

  private String download(String extension) throws Exception {
    browser.call(
        "Browser.setDownloadBehavior",
        Map.of("behavior", "allow", "downloadPath", downloads.toString()));
    activate("#download-" + extension);
    Path file = downloads.resolve("result-" + job() + "." + extension);
    Eventually.until("the download", () -> Files.exists(file) && Files.size(file) > 0);
    return Files.readString(file);
  }

  private static void assertFits() throws Exception {
    String tooWide =
        "[...document.querySelectorAll('html, .card, pre')].filter((e) => e.scrollWidth >"
            + " e.clientWidth).length";
    assertThat(browser.evaluate(tooWide).asInt()).isZero();
  }

  @Test
  void theBrowserShowsNothingBeyondTheUsersGrants() throws Exception {
    open(ana.token(), "view=tables&search=PAY.");
    browser.awaitText("pay.staff");
    assertThat(browser.text()).doesNotContain("salaries", "Workers");

    activate("#tables a");
    browser.awaitText("varchar");
    assertThat(browser.text()).contains("who", "no history").doesNotContain("amount");
    open(ana.token(), "schema=pay&table=salaries");
    browser.awaitText("There is no such table, or you may not see it");
    openEditor();
    run("SELECT * FROM pay.salaries", "failed");
    assertThat(browser.text()).doesNotContain("123456");
  }

  @Test
  void aTableHasItsColumnsHistoryAndRowsOnAPhone() throws Exception {
    ana.run(
        "CREATE TABLE s.\"order\" (n bigint COMMENT '<i>a count</i>', \"a\"\"b\" varchar)",
        "INSERT INTO s.\"order\" VALUES (4711, '" + "long".repeat(100) + "')");
    resize(390, 1200);
    open(ana.token(), "view=tables&search=it's");
    browser.awaitText("No table that you may see has such a name");
    choose("search", "ord");
    browser.awaitText("s.order");
    activate("#tables a");

    browser.awaitText("<i>a count</i>");
    browser.awaitText(ana.query("SELECT max(snapshot_id) FROM s.\"order$snapshots\"").getFirst());
    activate("#preview");
    browser.awaitText("longlong");
    assertFits();
    browser.screenshot("table-on-a-phone.png");
  }

  @Test
  void valuesStayExactTextOnThePageAndAreNoFormulasInADownload() throws Exception {
    openEditor();
    run(
        """
        SELECT 9007199254740993 AS "=n", -1.50 AS d, ARRAY[9007199254740993] AS a,
          '<img src=x>' AS h, '=1+1' AS f, ' @x' AS g, '-2' AS m, 'a;+b"' || chr(10) || '=c' AS i,
          '' AS e, CAST(NULL AS varchar) AS z;
        """,
        "1 row.");

    assertThat(browser.text()).contains("<img src=x>", "[9007199254740993]", "-1.50");
    assertThat(download("csv"))
        .isEqualTo(
            """
            \uFEFF"'=n","d","a","h","f","g","m","i","e","z"\r
            9007199254740993,-1.50,"[9007199254740993]","<img src=x>","'=1+1","' @x","'-2",\
            "a;'+b""
            '=c","",\r
            """);
    assertThat(download("jsonl")).contains("[9007199254740993,", ",\"=1+1\",", "\"\",null]");
    browser.awaitText("cost $");
  }

  @Test
  void aDownloadHasEveryRowOnceThoughItsGatewayHasDied() throws Exception {
    openEditor();
    run(
        "SELECT a * 1000 + b, '%s' FROM %s x(a) CROSS JOIN %s y(b) WHERE a < 100"
            .formatted("x".repeat(100), THOUSAND, THOUSAND),
        "The first 1,000 of at least");
    cluster.nodes().kill("gateway-1");
    try {
      var lines = download("csv").lines().skip(1).toList();
      assertThat(lines.size()).isEqualTo(100_000);
      assertThat(lines.stream().distinct().count()).isEqualTo(100_000);
    } finally {
      cluster.nodes().start("gateway-1");
    }

    resize(390, 1200);
    activate("#its-job");
    browser.awaitText("What it runs");
    assertFits();
  }

  @Test
  void aRunningStatementShowsItsProgressAndCanBeCancelled() throws Exception {
    ana.run("CREATE TABLE s.numbers AS SELECT n FROM " + THOUSAND + " x(n)");
    openEditor();
    run(
        "SELECT max(a.n * b.n % (c.n + d.n + e.n + 1))"
            + " FROM s.numbers a, s.numbers b, s.numbers c, s.numbers d, s.numbers e",
        "cost $");
    browser.awaitTrue("document.querySelector('#outcome .bar')");
    activate("#cancel-statement");

    browser.awaitText("cancelled");
    assertThat(cluster.client().api().status(job()).state()).isEqualTo(JobState.CANCELLED);

    // Before the gateway has answered at all.
    browser.evaluate(
        "sql.value = 'DROP TABLE s.numbers'; run.click();"
            + " document.getElementById('cancel-statement').click()");
    browser.awaitText("cancelled");
    assertThat(ana.query("SELECT count(*) FROM s.numbers")).containsExactly("1000");
  }

  /** Returns once its job runs, which it does until it is cancelled. */
  private static void startEndlessWrite(String table) throws Exception {
    openEditor();
    run(
        "CREATE TABLE s.%s AS SELECT max(a * b %% (c + d + 1)) AS n FROM %s w(a), %<s x(b), %<s y(c), %<s z(d)"
            .formatted(table, THOUSAND),
        "cost $");
  }

  private static AutoCloseable noGateway() throws Exception {
    cluster.nodes().kill("gateway-1");
    cluster.nodes().kill("gateway-2");
    return () -> {
      cluster.nodes().start("gateway-1");
      cluster.nodes().start("gateway-2");
    };
  }

  @Test
  void withNoGatewayAWriteIsUnknownForAnyTimeAndTheSchedulersCancelIt() throws Exception {
    startEndlessWrite("unreached");
    String job = job();
    try (var _ = noGateway()) {
      browser.awaitText("Still trying");
      browser.evaluate("window.hours = 0; performance.now = () => ++hours * 3600000; 0");
      browser.awaitTrue("hours > 3 || outcome.innerText.includes('failed')");
      assertThat(browser.text()).contains("unknown").doesNotContain("failed");

      activate("#cancel-statement");
      browser.awaitText("cancelled");
      assertThat(cluster.client().api().status(job).state()).isEqualTo(JobState.CANCELLED);
    } finally {
      var _ = cluster.client().api().cancel(job);
    }
    browser.awaitTrue("run.ariaDisabled === 'false'");
    assertThat(browser.text()).contains("cancelled");
  }

  @Test
  void aWriteIsFollowedAfterAReload() throws Exception {
    startEndlessWrite("reloaded");
    String job = job();
    try {
      browser.reloadDespiteItsQuestion();
      browser.awaitText("Ctrl+Enter");
      assertThat(browser.text()).contains("Its job");
      assertThat(job()).isEqualTo(job);
    } finally {
      var _ = cluster.client().api().cancel(job);
    }
    browser.awaitTrue("run.ariaDisabled === 'false'");
    assertThat(browser.text()).contains("cancelled");
  }

  @Test
  void aSecondPressAsksBeforeItRepeatsAWrite() throws Exception {
    ana.run("CREATE TABLE s.pressed (n bigint)");
    openEditor();
    run("INSERT INTO s.pressed VALUES 1", "INSERT: 1 row.");

    browser.press("Enter", true);
    assertThat(browser.text()).contains("Run it again");
    assertThat(ana.query("SELECT n FROM s.pressed")).hasSize(1);
    activate("#run-again");
    browser.awaitText("INSERT: 1 row.");
    assertThat(ana.query("SELECT n FROM s.pressed")).hasSize(2);
  }

  @Test
  void aReloadForgetsNeitherTheLastWriteNorItsKey() throws Exception {
    ana.run("CREATE TABLE s.twice (n bigint)");
    openEditor();
    run("SET SESSION mayfly.key = 'twice'", "mayfly.key = twice");
    run("INSERT INTO s.twice VALUES 1", "INSERT: 1 row.");

    browser.call("Page.reload", Map.of());
    browser.awaitText("will appear here");
    activate("#run");
    browser.awaitText("Run it again");
    activate("#run-again");
    browser.awaitText("already committed");
    assertThat(ana.query("SELECT n FROM s.twice")).hasSize(1);
  }

  @Test
  void aWriteThatIsFollowedAfterAReloadIsNotTakenForTheEditedText() throws Exception {
    startEndlessWrite("edited");
    String job = job();
    try {
      browser.evaluate("sql.focus(); sql.select()");
      browser.call("Input.insertText", Map.of("text", "CREATE TABLE s.other (n bigint)"));
      browser.reloadDespiteItsQuestion();
      browser.awaitText("Its job");
      assertThat(browser.text()).contains("that has not run", "s.edited");
    } finally {
      var _ = cluster.client().api().cancel(job);
    }
    browser.awaitTrue("run.ariaDisabled === 'false'");
    activate("#run");
    browser.awaitText("CREATE TABLE is done");
    assertThat(browser.text()).doesNotContain("that has not run");
  }

  @Test
  void aReloadKeepsAResultAndEarlierStatementsCanBeRecalled() throws Exception {
    openEditor();
    run("SELECT 'fir' || 'st' AS word", "first");
    run("SELECT 'sec' || 'ond' AS word", "second");
    String job = job();

    browser.call("Page.reload", Map.of());
    browser.awaitTrue("document.getElementById('rows')?.innerText.includes('second') === true");
    assertThat(job()).as("it has not run again").isEqualTo(job);

    browser.evaluate("earlier.open = true");
    activate("#earlier-1");
    assertThat(browser.evaluate("sql.value").asString()).isEqualTo("SELECT 'fir' || 'st' AS word");
    assertThat(browser.text()).contains("that has not run");
  }

  @Test
  void aDownloadReadsBackAsItsRows() throws Exception {
    openEditor();
    run("VALUES 1, NULL, -infinity()", "3 rows.");
    assertThat(download("csv").lines().skip(1)).containsExactly("1.0", "\"\"", "-Infinity");

    run("SELECT MAP(ARRAY['10', '#2', '2', 'a'], ARRAY['', '', '', ',\"1\":'])", "1 row.");
    assertThat(download("jsonl"))
        .endsWith("[{\"10\":\"\",\"#2\":\"\",\"2\":\"\",\"a\":\",\\\"1\\\":\"}]\n");
  }

  @Test
  void aLongTextIsCutBetweenCharacters() throws Exception {
    openEditor();
    run("SELECT lpad('', 499, 'x') || chr(128512)", "1 row.");

    assertThat(browser.text()).contains("xx… and");
  }

  @Test
  void theListOfTablesIsReadAgainOnReturn() throws Exception {
    open(ana.token(), "view=tables");
    browser.awaitText("pay.staff");
    activate("#to-sql");
    browser.awaitText("will appear here");
    run("CREATE TABLE s.newest (n bigint)", "CREATE TABLE is done");

    activate("#to-tables");
    browser.awaitText("pay.staff");
    assertThat(browser.text()).contains("s.newest");
  }

  @Test
  void theSessionLastsErrorsHaveAPlaceAndSigningOutLeavesNothing() throws Exception {
    openEditor();
    run("USE s", "schema = s");
    run("SET SESSION mayfly.key = 'once, only'", "mayfly.key = once, only");
    run("CREATE TABLE made AS SELECT 1 AS n", "CREATE TABLE: 1 row.");
    run("CREATE TABLE made AS SELECT 1 AS n", "Run it again");
    activate("#run-again");
    browser.awaitText("already committed under its key");
    run("RESET SESSION mayfly.key", "RESET SESSION is done");
    run("SELECT n FROM made WHERE n > 1", "No rows.");
    assertThat(browser.text()).doesNotContain("once, only");
    run("SELECT n,\n  nothing FROM made", "Go to line 2");
    activate("#go-to-error");
    assertThat(browser.evaluate("sql.value.slice(sql.selectionStart)").asString())
        .isEqualTo("nothing FROM made");

    activate("#sign-out");
    assertThat(
            browser
                .evaluate("JSON.stringify(sessionStorage) + document.body.textContent")
                .asString())
        .doesNotContain("nothing", ana.token());
  }

  @Test
  void aFailedJobSaysThatItCanBeResumedAndThenWhichJobDid() throws Exception {
    ana.run("CREATE TABLE s.texts AS SELECT 'x' AS t", "CREATE TABLE s.parsed (n bigint)");
    String insert =
        "INSERT INTO s.parsed SELECT CAST(max(t) AS bigint) FROM s.texts WHERE t IN (SELECT t FROM"
            + " s.texts)";
    openEditor();
    run("SET SESSION mayfly.key = 'parse'", "SET SESSION is done");
    run(insert, "failed");
    String failed = job();
    activate("#its-job");
    browser.awaitText("again under the same mayfly.key");
    assertThat(browser.text()).contains("resumable");

    activate("#to-sql");
    browser.awaitText("Its job");
    run(insert, "failed");
    activate("#its-job");
    browser.awaitText("It resumes " + failed);
    activate("#resumption a");
    browser.awaitText("It was resumed by");
  }

  @Test
  void aRunThatLacksItsInputIsInTheSummary() throws Exception {
    var statements = new Statements(cluster.client());
    var _ = statements.execute("DROP TABLE IF EXISTS pay.never", Session.DEFAULT);
    for (String sql :
        List.of(
            "CREATE EXTERNAL TABLE pay.clicks LOCATION 'clicks/monday/'",
            "CREATE TABLE pay.daily AS SELECT * FROM pay.tuesday")) {
      assertThatThrownBy(() -> statements.execute(sql, Session.DEFAULT))
          .hasMessageContaining("day");
    }
    open(cluster.nodes().profile().token(), "view=summary&period=day");

    browser.awaitText("clicks/monday");
    assertThat(browser.text()).contains("tuesday").doesNotContain("NothingToCommit", "submit key");
  }
}
