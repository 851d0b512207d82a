package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.browser.InBrowser;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page shows what is so now, and says when it shows only a part. */
class PageTruthTest extends InBrowser {
  private static final String SHIFT_CLOCK =
      """
      { const real = Date; const shifted = () => real.now() + %d;
        window.Date = class extends real {
          constructor(...given) { super(...(given.length ? given : [shifted()])); }
          static now = shifted;
        }; }
      """;

  @TempDir Path dir;
  private Rig rig;
  private ApiClient ana;

  private void start(String... options) throws Exception {
    rig = Rig.started(dir, 1, options);
    ana = rig.api(0);
  }

  @AfterEach
  void stop() throws Exception {
    rig.close();
  }

  private void open(String view) throws Exception {
    browser.open(ana.url() + "/#token=" + Rig.ANA + "&" + view);
  }

  private static String submit(ApiClient user, String name) {
    return user.submit(ApiClient.reservation(name, false), ApiClient.plan(name, 1));
  }

  private void cancel(String job) {
    ana.send("POST", "/v1/jobs/" + job + "/cancel", "");
  }

  private static void awaitNo(String text) throws Exception {
    Rig.eventually(text + " to go", () -> !browser.text().contains(text));
  }

  /** A browser's own list of choices swallows the release of the button that opened it. */
  @Test
  void aFilterThatIsClosedWithTheKeyboardStillRedraws() throws Exception {
    start();
    submit(ana, "goes-on");
    open("");
    browser.awaitText("goes-on");
    browser.evaluate("state.dispatchEvent(new PointerEvent('pointerdown', { bubbles: true }))");
    choose("state", "FAILED");

    awaitNo("goes-on");
  }

  @Test
  void aListThatIsCutAmongActiveJobsDoesNotSayThatNoneHasEnded() throws Exception {
    start();
    cancel(submit(ana, "ended"));
    submit(ana, "one");
    submit(ana, "two");
    open("limit=1");

    browser.awaitText("The list is cut");
    assertThat(browser.text()).doesNotContain("has ended");
  }

  @Test
  void aRemovalOffersNothingToDownload() throws Exception {
    start();
    String job = submit(ana, "out");
    ScriptedWorker worker = rig.welcomedWorker(0);
    worker.awaitGrant();
    worker.finish(rig.store, "n\n".getBytes(UTF_8));
    ana.awaitEnd(job);
    open("job=" + ana.reserve(ReserveRequest.removal("rm", System.currentTimeMillis(), "out", 1)));

    browser.awaitText("This job removed the output at out.");
    assertThat(browser.text()).doesNotContain("mayfly get");
  }

  @Test
  void myJobsAreThoseOfWhoeverSignedInLast() throws Exception {
    start();
    submit(ana, "of-ana");
    submit(ana.as(Rig.BEN), "of-ben");
    browser.open(ana.url() + "/#token=" + Rig.ANA);
    browser.awaitText("of-ana");
    browser.open(ana.url() + "/#token=" + Rig.BEN);
    browser.awaitText("ben on");

    String mine = "[...analyst.options].find((each) => each.text === 'Only my jobs')?.value ?? ''";
    Rig.eventually("ben's choice", () -> browser.evaluate(mine).asString().equals("ben"));
  }

  @Test
  void lastNightsDatesFollowTheClock() throws Exception {
    start();
    open("view=summary");
    browser.awaitText("total cost");
    String dates =
        browser.evaluate("document.querySelector('.filters .quiet').innerText").asString();
    browser.evaluate(SHIFT_CLOCK.formatted(2 * 86_400_000));

    awaitNo(dates);
  }

  @Test
  void aSlowClockDoesNotStopAJobsTime() throws Exception {
    start();
    open("job=" + submit(ana, "runs"));
    browser.awaitText("since submit");
    browser.evaluate(SHIFT_CLOCK.formatted(-3_600_000));
    browser.evaluate("document.querySelector('.tile strong').innerText = 'stale'");
    awaitNo("stale");

    assertThat(browser.text()).doesNotContain("\n0 s\nsince submit");
  }

  @Test
  void totalsSayWhenTheHistoryNoLongerCoversTheirPeriod() throws Exception {
    start("--max-history=1", "--worker-lifetime=1s");
    cancel(submit(ana, "forgotten"));
    cancel(submit(ana, "kept"));
    open("view=summary&period=day");

    browser.awaitText("have left the history");
  }

  @Test
  void aTimelineSaysWhenItLacksAttempts() throws Exception {
    start("--snapshot-entries=2");
    String job = submit(ana, "long");
    ScriptedWorker worker = rig.welcomedWorker(0);
    fail(worker, Failure.Cause.STORAGE, "slow");
    Rig.eventually(
        "the attempt to end",
        () -> ana.get("/v1/jobs/" + job, JobStatus.class).counts().failures() == 1);
    // Snapshots are taken in the background. The first of these may have begun before the failure.
    for (int round = 0; round < 2; round++) {
      long before = rig.newestSnapshot();
      for (int i = 0; i < 3; i++) {
        ana.reserve(ApiClient.reservation("later" + round + i, false));
      }
      Rig.eventually("a newer snapshot", () -> rig.newestSnapshot() > before);
    }
    rig.stop(0);
    ana = rig.startAll().api(0);
    open("job=" + job);

    browser.awaitText("The timeline has only");
  }

  private static void fail(ScriptedWorker worker, Failure.Cause cause, String message)
      throws Exception {
    Failure.Builder failure = Failure.newBuilder().setLease(worker.awaitGrant().getLease());
    worker.send(FromWorker.newBuilder().setFailure(failure.setCause(cause).setMessage(message)));
  }

  @Test
  void aCauseThatStartsWithALineBreakIsShown() throws Exception {
    start();
    submit(ana, "bad");
    fail(rig.welcomedWorker(0), Failure.Cause.BAD_INPUT, "\nthe second line");
    open("view=summary&period=day");

    browser.awaitText("the second line");
  }

  @Test
  void aSelectedBadgeStillChanges() throws Exception {
    start();
    String job = submit(ana, "selected");
    open("job=" + job);
    browser.awaitText("Stages");
    browser.evaluate(
        "getSelection().setBaseAndExtent(document.querySelector('.badge').firstChild, 0,"
            + " document.querySelector('.badge').firstChild, 3)");
    cancel(job);

    Rig.eventually(
        "the new state",
        () ->
            browser
                .evaluate("document.querySelector('.badge').textContent")
                .asString()
                .equals("cancelled"));
  }

  @Test
  void aSearchWithASpaceSurvivesAReload() throws Exception {
    start();
    open("search=two%20words");
    browser.awaitText("History");
    String address = browser.evaluate("location.href").asString();
    browser.open("about:blank");
    browser.open(address);
    browser.awaitText("History");

    assertThat(browser.evaluate("search.value").asString()).isEqualTo("two words");
  }

  @Test
  void theSignInScreenNamesABadTokenAndDropsOldTrouble() throws Exception {
    start();
    browser.open(ana.url() + "/#token=%E2%80%9Cabc%E2%80%9D");
    browser.awaitText("the token has a character");

    open("");
    browser.awaitText("History");
    rig.stop(0);
    browser.awaitText("no scheduler");
    browser.click("#sign-out");
    awaitNo("no scheduler");
  }
}
