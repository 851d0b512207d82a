package dev.mayfly.scheduler.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Tests of the page in a real browser. They are skipped unless chromium is on the PATH. */
public abstract class InBrowser {
  protected static Browser browser;

  @BeforeAll
  protected static void startBrowser(@TempDir Path profile) throws Exception {
    browser = null;
    assumeTrue(
        Browser.find().isPresent() || Boolean.getBoolean("mayfly.ci"),
        "chromium must be on the PATH");
    assertThat(Browser.find()).as("chromium must be on the PATH").isPresent();
    browser = new Browser(Browser.find().orElseThrow(), profile);
    browser.connect(profile);
  }

  @AfterAll
  protected static void stopBrowser() {
    if (browser != null) {
      browser.close();
    }
  }

  @AfterEach
  protected void nothingWasThrownOrBlocked() throws Exception {
    browser.call("Emulation.clearDeviceMetricsOverride", Map.of());
    browser.open("about:blank");
    assertThat(browser.errors).isEmpty();
  }

  protected static void resize(int width, int height) throws Exception {
    browser.call(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Sets a control's value as a user would. Headless Chromium opens no menus or calendars. */
  protected static void choose(String id, String value) throws Exception {
    browser.evaluate(
        """
        for (const type of ['input', 'change']) {
          Object.assign(document.getElementById('%s'), { value: '%s' }).dispatchEvent(new Event(type));
        }
        """
            .formatted(id, value));
  }
}
