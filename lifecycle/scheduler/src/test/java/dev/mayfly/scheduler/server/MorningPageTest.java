package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.Totals;
import dev.mayfly.scheduler.browser.InBrowser;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the page tells someone who wants to know how the night went. The cluster has one slot. */
class MorningPageTest extends InBrowser {
  private Rig rig;
  private ApiClient ana;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    rig = Rig.started(dir, 1, "--slots=1", "--head-start=0s", "--snapshot-entries=2");
    ana = rig.api(0);
  }

  @AfterEach
  void stop() throws Exception {
    rig.close();
  }

  private void open(String view) throws Exception {
    browser.open(ana.url() + "/#token=" + Rig.ANA + "&" + view);
  }

  private JobStatus status(String job) {
    return ana.get("/v1/jobs/" + job, JobStatus.class);
  }

  private static String submit(ApiClient user, String name, String output) {
    return user.submit(ApiClient.reservation(output, false), ApiClient.plan(name, 1));
  }

  /** Runs a job, which fails if there is a cause. Its worker takes this long. */
  private String run(ApiClient user, String name, String cause, long millis) throws Exception {
    String job = submit(user, name, name);
    try (ScriptedWorker worker = rig.welcomedWorker(0)) {
      Failure.Builder failure = Failure.newBuilder().setLease(worker.awaitGrant().getLease());
      Thread.sleep(millis);
      if (cause == null) {
        worker.finish(rig.store, "n\n".getBytes(UTF_8));
      } else {
        failure.setCause(Failure.Cause.BAD_INPUT).setMessage(cause);
        worker.send(FromWorker.newBuilder().setFailure(failure));
      }
      user.awaitEnd(job);
    }
    return job;
  }

  private static List<String> texts(String selector) throws Exception {
    return browser
        .evaluate("[...document.querySelectorAll('" + selector + "')].map((e) => e.innerText)")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  private static void awaitRows(String... names) throws Exception {
    Rig.eventually(List.of(names).toString(), () -> texts("td a").equals(List.of(names)));
  }

  @Test
  void aPeriodHasItsCostByAnalystAndItsFailuresWithTheirCauses() throws Exception {
    run(ana, "good", null, 10);
    String failed = run(ana.as(Rig.BEN), "bad", "<b>line 3</b> is no number", 10);
    open("view=summary&period=day");
    browser.awaitText("<b>line 3</b> is no number");
    assertThat(texts("#failures td a")).containsExactly("bad");
    assertThat(texts("#analysts td a")).containsExactlyInAnyOrder("ana", "ben");
    assertThat(browser.text()).contains("2\njobs started", "1\nfailed");
    Rig.eventually(
        "the total, to two digits",
        () -> {
          double total = 0;
          for (JobStatus job : ana.get("/v1/jobs", JobStatus[].class)) {
            total += job.cost().dollars();
          }
          BigDecimal shown = new BigDecimal(texts(".tile strong").getFirst().substring(1));
          return total > 0 && shown.compareTo(new BigDecimal(total, new MathContext(2))) == 0;
        });
    assertThat(
            browser
                .evaluate(
                    "import('./dom.js').then((dom) => [0, 0.0000123, 0.5,"
                        + " 17].map(dom.dollars).join())")
                .asString())
        .isEqualTo("$0.00,$0.000012,$0.50,$17.00");
    browser.screenshot("summary.png");

    long boundary = status(failed).reservedAt();
    assertThat(ana.get("/v1/totals?to=" + boundary, Totals.class).analysts())
        .extracting(Totals.Analyst::name)
        .containsExactly("ana");
    assertThat(ana.get("/v1/totals?from=" + boundary, Totals.class).failures())
        .extracting(Totals.FailedJob::id)
        .containsExactly(failed);
    Totals later = ana.get("/v1/totals?from=" + (boundary + 1), Totals.class);
    assertThat(later.failures())
        .as("it began before this period, and failed in it")
        .extracting(Totals.FailedJob::id)
        .containsExactly(failed);
    assertThat(later.analysts()).extracting(Totals.Analyst::name).doesNotContain("ben");

    browser.click("#analyst-ben a");
    browser.awaitText("History");
    awaitRows("bad");
  }

  @Test
  void lastNightRunsFromYesterdayEveningToThisMorning() throws Exception {
    open("view=summary");
    browser.awaitText("total cost");
    String asked =
        """
        [...new URL(performance.getEntriesByType('resource').find((each) => each.name.includes('totals')).name)
          .searchParams.values()].map((ms) => new Date(Number(ms)))
          .map((at) => `${new Date().toDateString() === at.toDateString()} ${at.getHours()}`).join()
        """;
    assertThat(browser.evaluate(asked).asString()).isEqualTo("false 18,true 8");
  }

  @Test
  void theListIsFilteredAndSortedAndItsAddressKeepsThat() throws Exception {
    run(ana, "b-dear", null, 1500);
    run(ana.as(Rig.BEN), "c-failed", "no", 0);
    run(ana, "a-failed", "no", 0);
    open("");
    awaitRows("a-failed", "c-failed", "b-dear");
    browser.click("#history .by-cost");
    Rig.eventually("the dearest first", () -> texts("td a").getFirst().equals("b-dear"));
    browser.click("#history .by-name");
    awaitRows("a-failed", "b-dear", "c-failed");
    browser.click("#history .by-name");
    awaitRows("c-failed", "b-dear", "a-failed");
    browser.screenshot("list.png");
    choose("state", "FAILED");
    awaitRows("c-failed", "a-failed");
    choose("analyst", "ben");
    awaitRows("c-failed");

    LocalDateTime now = LocalDateTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MINUTES);
    choose("period", "between");
    choose("to", now.minusHours(3).toString());
    browser.awaitText("No such job has ended");
    choose("to", now.plusHours(3).toString());
    String address = browser.evaluate("location.href").asString();
    browser.open("about:blank");
    browser.open(address);
    awaitRows("c-failed");
    assertThat(browser.evaluate("analyst.value + state.value").asString()).isEqualTo("benFAILED");
    assertThat(ana.refused("GET", "/v1/jobs?sort=size", "").message()).contains("cost");
    assertThat(ana.refused("GET", "/v1/jobs?state=dead", "").message()).contains("FAILED");
  }

  @Test
  void goingBackFindsTheSamePlaceInALongList() throws Exception {
    String oldest = submit(ana, "oldest", "oldest");
    ana.send("POST", "/v1/jobs/" + oldest + "/cancel", "");
    for (int i = 0; i < 101; i++) {
      ana.send("POST", "/v1/jobs/" + submit(ana, "newer", "newer") + "/cancel", "");
    }
    open("");
    browser.awaitText("Show more");
    browser.evaluate("document.getElementById('show-more').scrollIntoView()");
    browser.click("#show-more");
    browser.awaitText(oldest);
    String link = "document.getElementById('link-" + oldest + "')";
    browser.evaluate(link + ".scrollIntoView()");
    double top = browser.evaluate(link + ".getBoundingClientRect().top").asDouble();
    for (String back : List.of("history.back()", "document.getElementById('to-jobs').click()")) {
      browser.click("#link-" + oldest);
      browser.awaitText("Stages");
      browser.evaluate(back);
      browser.awaitText("History");
      assertThat(browser.evaluate(link + ".getBoundingClientRect().top").asDouble()).isEqualTo(top);
    }
  }

  @Test
  void longTextHidesNoColumnOnAnyScreen() throws Exception {
    String name = "a_name_with_no_break".repeat(8);
    String job = run(ana, name, "cause".repeat(200), 0);
    submit(ana, name, "folder/" + name);
    Map<String, String> views =
        Map.of(
            "jobs",
            "waits for",
            "view=summary&period=all",
            "causecause",
            "workers",
            "Live workers",
            "job=" + job,
            "1 failed");
    for (var view : views.entrySet()) {
      open(view.getKey());
      browser.awaitText(view.getValue());
      for (int width : List.of(390, 961, 1280)) {
        resize(width, 1000);
        String overflowing =
            "[...document.querySelectorAll('html, .card, td')].filter((e) => e.scrollWidth >"
                + " e.clientWidth).length";
        Rig.eventually(
            view.getKey() + " to fit " + width, () -> browser.evaluate(overflowing).asInt() == 0);
        browser.screenshot(width + "-" + view.getKey().replaceFirst("=.*", "") + ".png");
      }
    }
  }

  @Test
  void aJobSaysHowLongItWaitedAndForWhatAndWhoCancelledIt() throws Exception {
    submit(ana, "first", "first");
    ScriptedWorker holder = rig.welcomedWorker(0);
    holder.awaitGrant();
    String job = submit(ana, "second", "second");
    open("job=" + job);
    browser.awaitText("waited for a free slot");
    assertThat(browser.text()).contains("Waiting: a slot: all 1 are in use", "–\nleft, about");
    browser.screenshot("waiting.png");

    ana.as(Rig.ADMIN).send("POST", "/v1/jobs/" + job + "/cancel", "");
    browser.awaitText("Cancelled by root on ");
    assertThat(browser.text()).contains("waited for a free slot");
  }

  @Test
  void whileStorageIsDownEveryViewSaysSoAndNoneBlamesTheSchedulers() throws Exception {
    String past = run(ana, "past", null, 0);
    Rig.eventually("its timeline", () -> rig.store.head(Layout.timelineKey(past)).isPresent());
    String job = submit(ana, "running", "running");
    for (int i = 0; i < 5; i++) {
      ana.reserve(ApiClient.reservation("later" + i, false));
    }
    // After a snapshot and a restart, only storage has the past job's attempts.
    rig.stop(0);
    ana = rig.startAll().api(0);
    rig.welcomedWorker(0).awaitGrant();

    rig.storageAnswers = false;
    Rig.eventually(
        "the status", () -> String.valueOf(status(job).waitingFor()).startsWith("storage: "));
    open("job=" + past);
    browser.awaitText("The attempts can't be shown: the timeline is in storage");
    assertThat(browser.text()).contains("Storage is down", "succeeded").doesNotContain("scheduler");
    browser.screenshot("storage-down.png");
    open("job=" + job);
    browser.awaitText("waited for storage");

    open("job=" + past);
    rig.storageAnswers = true;
    browser.awaitText("1 finished");
    Rig.eventually("the notices to go", () -> !browser.text().contains("torage"));
  }

  @Test
  void aQueryThatIsCutSaysSo() throws Exception {
    SubmitRequest plain = ApiClient.plan("long", 1);
    String source = "x".repeat(Limits.JOB_SOURCE - 1) + "…";
    var plan =
        new SubmitRequest("long", null, plain.stages(), "csv", plain.columns(), source, null);
    open("job=" + ana.submit(ApiClient.reservation("long", false), plan));
    browser.awaitText("This is cut. The job ran all of it");
  }
}
