package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.ToWorker.MessageCase;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page in a real browser, opened on a follower. Skipped unless chromium is on the PATH. */
class WebPageTest {
  private static final String MARKUP = "<img src=x><b>bold</b> & é";
  private static Browser browser;
  private static Rig rig;
  private static int leader;
  private static String page;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    assumeTrue(
        Browser.find().isPresent() || Boolean.getBoolean("mayfly.ci"),
        "chromium must be on the PATH");
    assertThat(Browser.find()).as("chromium must be on the PATH").isPresent();
    browser = new Browser(Browser.find().orElseThrow(), dir.resolve("profile"));
    rig = Rig.started(dir, 3, "--election-timeout=2s");
    leader = rig.leader();
    page = rig.api((leader + 1) % 3).url() + "/";
    browser.connect(dir.resolve("profile"));
  }

  @AfterAll
  static void stop() throws Exception {
    if (browser != null) {
      browser.close();
    }
    if (rig != null) {
      rig.close();
    }
  }

  @AfterEach
  void nothingWasThrownOrBlocked() throws Exception {
    assertThat(browser.errors).isEmpty();
    browser.open("about:blank");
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
    ScriptedWorker zombie = rig.welcomedWorker(leader);
    zombie.awaitGrant();
    zombie.commit(Commit.Kind.PERIODIC, 60);
    zombie.await(MessageCase.COMMITTED);
    zombie.close();
    ScriptedWorker last = rig.welcomedWorker(leader);
    Failure.Builder failure = Failure.newBuilder().setLease(last.awaitGrant().getLease());
    zombie.greet(rig.dial(leader));
    zombie.commit(Commit.Kind.FINISHED, 100);
    browser.awaitText("1 zombie fenced");
    failure.setCause(Failure.Cause.BAD_INPUT).setPosition(77);
    last.send(
        FromWorker.newBuilder().setFailure(failure.setMessage(MARKUP).setStackTrace("<b>at")));

    browser.awaitText("1 failed");
    assertThat(browser.text())
        .contains(job, "1 finished", "1 handed off", "1 lost", "input position 77", "<b>at");
    browser.mouse("mouseMoved", "canvas", 0.97, 0.65);
    browser.awaitText("worker " + last.id());
    assertThat(browser.evaluate("document.querySelectorAll('main img, main b').length").asInt())
        .isZero();
    browser.screenshot("job-page.png");
  }

  @Test
  void theTimelineDrawsAndZoomsIntoFifteenThousandAttempts() throws Exception {
    browser.open(page + "#token=" + Rig.ANA + "&workers");
    browser.awaitText("Sign out");
    browser.evaluate(
        """
        (async () => {
          const { Timeline } = await import('./timeline.js');
          const freeAt = Array.from({ length: 3000 }, (_, worker) => 1000 + worker * 3);
          const attempts = Array.from({ length: 15000 }, (_, task) => {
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
    assertThat(browser.text()).contains("155 lost", "15,000 checkpoints", "31 zombies fenced");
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
