package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.ToWorker.MessageCase;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.PruneRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.api.times.JobTimes.Cause;
import dev.mayfly.scheduler.api.times.JobTimes.Late;
import dev.mayfly.scheduler.api.times.JobTimes.Limit;
import dev.mayfly.scheduler.api.times.JobTimes.Marks;
import dev.mayfly.scheduler.api.times.JobTimes.Requests;
import dev.mayfly.scheduler.api.times.Part;
import dev.mayfly.scheduler.browser.InBrowser;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The page, opened on a follower. */
class WebPageTest extends InBrowser {
  private static final String MARKUP = "<img src=x><b>bold</b> & é";
  private static Rig rig;
  private static int leader;
  private static String page;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    rig = Rig.started(dir, 3, "--election-timeout=2s");
    leader = rig.leader();
    page = rig.api((leader + 1) % 3).url() + "/";
  }

  @AfterAll
  static void stop() throws Exception {
    if (rig != null) {
      rig.close();
    }
  }

  @AfterEach
  void closeWorkers() throws Exception {
    rig.closeWorkers();
  }

  @Test
  void aWrongTokenIsExplainedAndTheFormTakesARightOne() throws Exception {
    browser.open(page + "#token=wrong");
    browser.awaitText("the token is not a known user's");

    browser.click("#token");
    browser.call("Input.insertText", Map.of("text", Rig.ANA));
    browser.click("#sign-in button");
    browser.awaitText("History");
    browser.awaitText("follower");
    browser.click("#sign-out");
    assertThat(browser.text()).contains("Your API token").doesNotContain("History");
  }

  @Test
  void followsAJobThroughAHandOffAZombieAndAFailureWithUsersTextAsText() throws Exception {
    String job =
        rig.api(leader).submit(ApiClient.reservation("<i>out", false), ApiClient.plan(MARKUP, 2));
    browser.open(page + "#token=" + Rig.ANA);
    browser.awaitText(MARKUP);
    assertThat(browser.evaluate("location.href").asString()).doesNotContain(Rig.ANA);

    ScriptedWorker retiring = rig.worker();
    retiring.hello.setHost("<b>host</b>");
    retiring.greet(rig.dial(leader));
    retiring.awaitGrant();
    retiring.finish(rig.store, "n\n".getBytes(UTF_8));
    retiring.awaitGrant();
    browser.click("#to-workers");
    browser.awaitText("<b>host</b>");
    browser.click("td a");
    browser.awaitText("1 of 2");
    retiring.commit(Commit.Kind.HANDOFF, 30);
    retiring.await(MessageCase.COMMITTED);
    ScriptedWorker zombie = rig.welcomedWorker(leader);
    zombie.awaitGrant();
    zombie.commit(Commit.Kind.PERIODIC, 60);
    zombie.await(MessageCase.COMMITTED);
    zombie.close();
    browser.awaitText("1 lost\n");
    ScriptedWorker last = rig.welcomedWorker(leader);
    Failure.Builder failure = Failure.newBuilder().setLease(last.awaitGrant().getLease());
    zombie.greet(rig.dial(leader));
    zombie.commit(Commit.Kind.FINISHED, 100);
    browser.awaitText("1 zombie fenced");
    failure.setCause(Failure.Cause.BAD_INPUT).setPosition(77);
    last.send(
        FromWorker.newBuilder().setFailure(failure.setMessage(MARKUP).setStackTrace("<b>at")));

    browser.awaitText("1 failed");
    browser.awaitText("Why the last tasks were last");
    assertThat(browser.text()).doesNotContain("<b>at");
    browser.click("#failure summary");
    awaitRefreshes(1);
    assertThat(browser.text())
        .contains(job, "1 finished", "1 handed off", "1 lost", "input position 77", "<b>at");
    browser.evaluate("document.querySelector('canvas').scrollIntoView()");
    browser.mouse("mouseMoved", "canvas", 0.97, 0.65);
    browser.awaitText("worker " + last.id());
    assertThat(browser.evaluate("document.querySelectorAll('main img, main b').length").asInt())
        .isZero();
    browser.screenshot("job-page.png");
  }

  /** Runs a job of one task to its end. */
  private static String publish(String name, String output) throws Exception {
    SubmitRequest plain = ApiClient.plan(name, 1);
    SubmitRequest plan =
        new SubmitRequest(
            name, null, plain.stages(), "csv", plain.columns(), "SELECT '" + MARKUP + "'", null);
    String job = rig.api(leader).submit(ApiClient.reservation(output, true), plan);
    try (ScriptedWorker worker = rig.welcomedWorker(leader)) {
      worker.awaitGrant();
      worker.finish(rig.store, "n\n".getBytes(UTF_8));
      rig.api(leader).awaitEnd(job);
    }
    return job;
  }

  private static void cancel(String job) {
    rig.api(leader).as(Rig.ADMIN).send("POST", "/v1/jobs/" + job + "/cancel", "");
  }

  private static void awaitRefreshes(int count) throws Exception {
    browser.evaluate(
        """
        new Promise((done) => {
          let left = %d;
          new PerformanceObserver((list) => {
            left -= list.getEntries().filter((entry) => entry.name.endsWith('/v1/me')).length;
            if (left < 0) done();
          }).observe({ type: 'resource' });
        })
        """
            .formatted(count));
  }

  @Test
  void aJobsPageSaysWhatItRanAndHowToGetItsResultUntilThatIsPruned() throws Exception {
    String job = publish("first", "it's daily");
    browser.open(page + "#token=" + Rig.ANA + "&job=" + job);
    browser.awaitText(
        "mayfly get 'it'\\''s daily/manifest-0000000001-" + job + ".json' result-" + job);
    assertThat(browser.text())
        .contains("SELECT '" + MARKUP + "'", "deadline 6 h", "2 B")
        .doesNotContain("Cancel");

    publish("second", "it's daily");
    rig.api(leader).send("POST", "/v1/outputs/prune", new PruneRequest("it's daily", 2));
    browser.awaitText("This result was pruned");
    assertThat(browser.text()).doesNotContain("mayfly get", "published");
    browser.click("#to-jobs");
    browser.awaitText("it's daily (pruned)");
  }

  @Test
  void onlyItsOwnerCanCancelAJob() throws Exception {
    String job = rig.api(leader).submit("to-cancel", 1);
    browser.open(page + "#token=" + Rig.BEN + "&job=" + job);
    browser.awaitText("left, about");
    assertThat(browser.text()).doesNotContain("Cancel job");

    browser.open(page + "#token=" + Rig.ANA + "&job=" + job);
    browser.awaitText("Cancel job");
    confirmCancel();
    browser.awaitText("cancelled");
    Rig.eventually("the cancel's answer", () -> !browser.text().contains("Cancelling"));
    assertThat(rig.api(leader).awaitEnd(job).state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void aCancelWithNoLeaderOutlastsAnotherViewAReloadAndASignOut(@TempDir Path dir)
      throws Exception {
    try (Rig own = Rig.started(dir, 3, "--election-timeout=2s")) {
      int first = own.leader();
      List<String> jobs = List.of(own.api(first).submit("a", 1), own.api(first).submit("b", 1));
      String follower = own.api((first + 1) % 3).url();
      browser.open(follower + "/#token=" + Rig.ANA + "&job=" + jobs.getFirst());
      browser.awaitText("Cancel job");
      List<Integer> stopped = List.of(first, (first + 2) % 3);
      stopped.forEach(own::stop);
      Rig.eventually("the outage", () -> !browser.evaluate("problem.hidden").asBoolean());
      assertThat(browser.text()).doesNotContain("java.", "Exception");

      confirmCancel();
      browser.awaitText("Cancelling test");
      browser.click("#to-workers");
      browser.reloadDespiteItsQuestion();
      browser.awaitText("Cancelling test");
      browser.click("#sign-out");
      browser.awaitText("Your API token");
      for (int member : stopped) {
        own.start(member);
      }

      Rig.eventually("the cancel's answer", () -> !browser.text().contains("Cancelling"));
      ApiClient api = own.api(own.leader());
      assertThat(jobs.stream().map(job -> api.get("/v1/jobs/" + job, JobStatus.class).state()))
          .containsExactly(JobState.CANCELLED, JobState.RUNNING);
    }
  }

  @Test
  void aCancelThatCameTooLateSaysSoUntilItIsDismissed() throws Exception {
    String job = rig.api(leader).submit("too-late", 1);
    browser.open(page + "#token=" + Rig.ANA + "&job=" + job);
    browser.awaitText("Cancel job");
    browser.call("Network.enable", Map.of());
    browser.call("Network.setBlockedURLs", Map.of("urls", List.of("*/cancel")));
    confirmCancel();
    browser.awaitText("Cancelling test");
    ScriptedWorker worker = rig.welcomedWorker(leader);
    worker.awaitGrant();
    worker.finish(rig.store, "n\n".getBytes(UTF_8));
    browser.awaitText("succeeded");
    browser.call("Network.disable", Map.of());

    browser.awaitText("The cancel of test was refused: too late to cancel");
    browser.click("#to-jobs");
    browser.awaitText("History");
    browser.click("#dismiss-" + job);
    Rig.eventually("the notice to go", () -> !browser.text().contains("refused"));
  }

  private static void confirmCancel() throws Exception {
    browser.click("#cancel");
    browser.awaitText("Yes, cancel it");
    browser.click("#confirm-cancel");
  }

  @Test
  void theListIsSearchedAndNarrowedToOnesOwnJobs() throws Exception {
    String own = rig.api(leader).submit("search-mine", 1);
    String other = rig.api(leader).as(Rig.BEN).submit("search-theirs", 1);
    String elsewhere = rig.api(leader).submit("elsewhere", 1);
    List.of(own, other, elsewhere).forEach(WebPageTest::cancel);
    browser.open(page + "#token=" + Rig.ANA);
    browser.awaitText(elsewhere);

    browser.click("#search");
    browser.call("Input.insertText", Map.of("text", "SEARCH-"));
    Rig.eventually("the search", () -> !browser.text().contains(elsewhere));
    assertThat(browser.text()).contains(own, other, "search-theirs");
    choose("analyst", "ana");
    Rig.eventually("one's own jobs", () -> !browser.text().contains(other));
    assertThat(browser.text()).contains(own);
  }

  @Test
  void refreshingKeepsFocusSelectionScrollAndAClickThatHasBegun() throws Exception {
    String job = rig.api(leader).submit("kept", 1);
    resize(1280, 260);
    browser.open(page + "#token=" + Rig.ANA);
    browser.awaitText(job);
    String link = "#link-" + job;
    browser.evaluate(
        """
        document.querySelector('%s').focus();
        getSelection().selectAllChildren(document.querySelector('#row-%s code'));
        scrollTo(0, 150);
        """
            .formatted(link, job));
    String newer = rig.api(leader).submit("kept-too", 1);
    browser.awaitText(newer);
    awaitRefreshes(1);
    assertThat(browser.evaluate("document.activeElement.id").asString()).isEqualTo("link-" + job);
    assertThat(browser.evaluate("String(getSelection())").asString()).isEqualTo(job);
    assertThat(browser.evaluate("scrollY").asInt()).isGreaterThanOrEqualTo(150);

    // The row above goes away while the button is down.
    browser.call("Emulation.clearDeviceMetricsOverride", Map.of());
    browser.mouse("mousePressed", link, 0.5, 0.5);
    String top = "document.querySelector('" + link + "').getBoundingClientRect().top";
    double pressedAt = browser.evaluate(top).asDouble();
    cancel(newer);
    awaitRefreshes(1);
    assertThat(browser.evaluate(top).asDouble()).isEqualTo(pressedAt);
    browser.mouse("mouseReleased", link, 0.5, 0.5);
    browser.awaitText("Cancel job");
    cancel(job);
  }

  @Test
  void thePageOutlivesTheLeaderThatServedItAndATimelineOutlivesEveryMember(@TempDir Path dir)
      throws Exception {
    try (Rig own = Rig.started(dir, 3, "--election-timeout=2s", "--snapshot-entries=2")) {
      int first = own.leader();
      String job = own.api(first).submit("out", 1);
      browser.open(own.api(first).url() + "/#token=" + Rig.ANA + "&job=" + job);
      browser.awaitText("ana on s" + first);
      own.stop(first);

      int second = own.leader();
      ScriptedWorker worker = own.welcomedWorker(second);
      worker.awaitGrant();
      worker.finish(own.store, "n\n".getBytes(UTF_8));
      browser.awaitText("succeeded");

      Rig.eventually(
          "the timeline to be stored", () -> own.store.head(Layout.timelineKey(job)).isPresent());
      for (int i = 0; i < 5; i++) {
        own.api(second).reserve(ApiClient.reservation("later" + i, false));
      }
      browser.open("about:blank");
      IntStream.range(0, 3).filter(member -> member != first).forEach(own::stop);
      own.startAll();
      // Whoever leads now has either loaded a snapshot or was sent one.
      assertThat(own.audit(own.leader(), "restored")).isNotEmpty();
      browser.open(own.api(first).url() + "/#token=" + Rig.ANA + "&job=" + job);
      browser.awaitText("1 finished");
    }
  }

  @Test
  void theTimesShowEachStagesMarksAndPartsAndWhyItsLastTaskWasLast() throws Exception {
    browser.open(page + "#token=" + Rig.ANA + "&workers");
    browser.awaitText("Sign out");
    Map<Part, Long> evenly = Stream.of(Part.values()).collect(toMap(part -> part, _ -> 1000L));
    List<Late> late =
        Stream.of(Cause.values()).map(cause -> new Late(7, 9000, cause, 2500, MARKUP)).toList();
    var stage =
        new JobTimes.Stage(
            2,
            MARKUP,
            9000,
            25_000,
            1000,
            new Marks(4000, 5500, 9000),
            new Account(evenly, 0, 0, 0, 0, 0, 0),
            Map.of("1 Filter", 1234L),
            Map.of(),
            late);
    Requests none = Requests.NONE;
    var times =
        new JobTimes(
            true, 10_000, 25_000, 3, new Limit(0, 1, 1), null, List.of(stage), null, none, none);

    browser.evaluate(
        "import('./times.js').then(({ whereTheTimeWent }) =>"
            + " document.querySelector('main').prepend(whereTheTimeWent(%s)))"
                .formatted(JsonMapper.shared().writeValueAsString(times)));

    browser.click("#times summary");
    assertThat(browser.text())
        .contains(
            "2. " + MARKUP, "4 s", "5.5 s", "9 s", "1 Filter: 1,234", "25,000 of the job's 25,003")
        .contains("A hot key made task 7 of stage 2 late by 2.5 s. " + MARKUP)
        .contains(Stream.of(Part.values()).map(part -> part.words() + " 8%").toList());
    for (Cause cause : EnumSet.complementOf(EnumSet.of(Cause.UNKNOWN))) {
      assertThat(browser.text()).containsIgnoringCase(cause.words() + " made");
    }
    String tail = "document.querySelector('#times-2 [title=\"the tail\"]').style.width";
    assertThat(browser.evaluate(tail).asString()).isEqualTo("35%");
    browser.screenshot("times.png");
  }

  @Test
  void theTimelineDrawsAndZoomsIntoTwentyFiveThousandAttempts() throws Exception {
    browser.open(page + "#token=" + Rig.ANA + "&workers");
    browser.awaitText("Sign out");
    browser.evaluate(
        """
        (async () => {
          const { Timeline } = await import('./timeline.js');
          const freeAt = Array.from({ length: 3000 }, (_, worker) => 1000 + worker * 3);
          const attempts = Array.from({ length: 25000 }, (_, task) => {
            const startedAt = freeAt[task % 3000];
            const endedAt = (freeAt[task % 3000] += 26000 + (task * 7919) % 20000);
            const ending = task % 97 === 0 ? 'EXPIRED' : task % 89 === 0 ? 'HANDED_OFF' : 'FINISHED';
            return { stage: 0, task, token: task + 1, worker: 'w', host: 'h', startPosition: 0,
              startedAt, endedAt, ending, checkpoints: [startedAt + 15000],
              fencedAt: task % 485 === 0 ? endedAt + 9000 : 0 };
          });
          const timeline = new Timeline();
          document.querySelector('main').prepend(timeline.element);
          timeline.show({ submittedAt: 1, endedAt: Math.max(...freeAt), stages: [{ name: 'scan' }] },
            attempts);
        })()
        """);
    assertThat(browser.text()).contains("258 lost", "25,000 checkpoints", "52 zombies fenced");
    String height = "document.querySelector('canvas').clientHeight";
    assertThat(browser.evaluate(height).asInt()).isBetween(400, 520);
    browser.screenshot("timeline-whole.png");

    browser.mouse("mousePressed", "canvas", 0.1, 0.5);
    browser.mouse("mouseMoved", "canvas", 0.6, 0.512);
    browser.mouse("mouseReleased", "canvas", 0.6, 0.512);
    browser.mouse("mouseMoved", "canvas", 0.5, 0.5);
    browser.awaitText("scan, task ");
    browser.screenshot("timeline-zoomed.png");
  }
}
