package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.Incidents;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.scheduler.browser.InBrowser;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page does not read as all clear when something is wrong that no job's state tells. */
class PageIncidentsTest extends InBrowser {
  private static final String ROUTE = "/v1/incidents";

  @TempDir Path dir;
  private Rig rig;
  private ApiClient ana;

  private void start(int members) throws Exception {
    rig = Rig.started(dir, members);
    ana = rig.api(0);
  }

  @AfterEach
  void stop() throws Exception {
    rig.close();
  }

  private void open(String view) throws Exception {
    browser.open(ana.url() + "/#token=" + Rig.ANA + "&" + view);
  }

  private static int report(ApiClient user, String name, String... headers) {
    var report = new Incidents.Report(name, "out", "no files for " + name);
    return user.send("POST", ROUTE, report, headers).statusCode();
  }

  @Test
  void theSummaryHasEveryMembersRefusalsOrSaysThatOneIsSilent() throws Exception {
    start(3);
    report(rig.api(1), "<b>daily</b>");
    open("view=summary&period=day");
    browser.awaitText("no files for <b>daily</b>");

    rig.stop(1);
    browser.awaitText("no answer from 1 of the schedulers");
    rig.start(1);
    browser.awaitText("no files for <b>daily</b>");
  }

  @Test
  void anUntrustedUserSeesOnlyTheirOwnRefusalsAndNoCause() throws Exception {
    start(1);
    rig.addUser("uma", "token-of-uma", Trust.UNTRUSTED);
    ApiClient uma = ana.as("token-of-uma");
    report(ana, "of-ana");
    report(uma, "of-uma", SignedIn.GATEWAY_HEADER, new Tickets(Rig.SECRET).gatewaySecret());

    assertThat(report(uma, "forged")).isEqualTo(403);
    for (String query : List.of("", "?own=true")) {
      assertThat(uma.get(ROUTE + query, Incidents.class).refused().toString())
          .contains("of-uma")
          .doesNotContain("of-ana", "no files");
    }
    assertThat(ana.get(ROUTE, Incidents.class).refused()).hasSize(2);
  }

  @Test
  void theTimelineMarksOutagesAndGivesDetailsToKeys() throws Exception {
    start(1);
    String job = ana.submit("out", 1);
    rig.welcomedWorker(0).awaitGrant();
    resize(390, 1600);
    open("job=" + job);
    rig.storageAnswers = false;
    browser.awaitText("Storage was down for");
    rig.storageAnswers = true;
    rig.stop(0);
    rig.startAll();
    browser.awaitText("No scheduler led for");
    assertThat(browser.text()).contains("Storage was down for");

    browser.evaluate("document.querySelector('canvas').focus()");
    browser.press("Escape", false);
    assertThat(browser.text()).doesNotContain("task 0, token");
    browser.press("ArrowRight", false);
    browser.awaitText("task 0, token");
  }

  @Test
  void aTapLeavesABarsDetailsOnAPhone() throws Exception {
    start(1);
    resize(390, 1600);
    open("job=" + publish("out"));
    browser.awaitText("1 finished");

    // The bar's place depends on how long each step took.
    for (double x = 0; x < 1 && !browser.text().contains("task 0, token"); x += 0.04) {
      browser.tap("canvas", x, 0.6);
      browser.evaluate("new Promise(requestAnimationFrame)");
    }
    assertThat(browser.text()).contains("task 0, token");
  }

  private String publish(String output) throws Exception {
    String job = ana.submit(ApiClient.reservation(output, true), ApiClient.plan("daily", 1));
    try (ScriptedWorker worker = rig.welcomedWorker(0)) {
      worker.awaitGrant();
      worker.finish(rig.store, "n\n".getBytes(UTF_8));
      ana.awaitEnd(job);
    }
    return job;
  }

  @Test
  void aJobSaysThatItsResultWasReplaced() throws Exception {
    start(1);
    String first = publish("out");
    String second = publish("out");
    publish("outer");
    open("job=" + first);
    browser.awaitText("This result was replaced");
    assertThat(browser.text()).doesNotContain("It is published");

    browser.evaluate("successor.click()");
    browser.awaitText("It is published");
    assertThat(browser.text()).contains(second, "100% done").doesNotContain("replaced");
  }

  @Test
  void aJobIsQueuedUntilAWorkerBeginsIt() throws Exception {
    start(1);
    open("job=" + ana.submit("out", 1));
    browser.awaitTrue("document.querySelector('.title .badge.queued')");
    rig.welcomedWorker(0).awaitGrant();
    browser.awaitTrue("document.querySelector('.title .badge.running')");
  }

  @Test
  void aReversedPeriodShowsAnErrorAndNoResults() throws Exception {
    start(1);
    for (String view : List.of("view=summary&", "")) {
      open(view + "period=between&from=2020-01-01T00:00&to=2020-01-02T00:00");
      browser.awaitText(view.isEmpty() ? "No such job" : "No job of this period");
      choose("from", "2020-01-03T00:00");

      browser.awaitText("Its end must be after its start");
      assertThat(browser.text()).doesNotContain("No job", "No such job");
    }
  }

  @Test
  void theSignInCardSaysHowToGetAToken() throws Exception {
    start(1);
    browser.open(ana.url() + "/#token=unknown");
    browser.awaitText("mayfly user add NAME");
  }
}
