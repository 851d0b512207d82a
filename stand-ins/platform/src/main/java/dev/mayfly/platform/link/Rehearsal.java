package dev.mayfly.platform.link;

import dev.mayfly.platform.profile.PlatformJson;
import java.time.Duration;
import java.util.List;

/** Converts a run's messages once, since the first of each kind takes tens of milliseconds. */
public final class Rehearsal {
  private Rehearsal() {}

  public static void run() {
    var spec = new SandboxSpec("", 1, 1, 1, false, 1);
    convert(
        new ToHost.Invoke("", "", "", new byte[1], Duration.ZERO, "", spec, Duration.ZERO),
        ToHost.class);
    for (ToPlatform.Step step :
        List.of(
            new ToPlatform.Started(1, true),
            new ToPlatform.Delivered(),
            new ToPlatform.AttemptStarted("", "", "", ""))) {
      convert(new ToPlatform.Progress("", step), ToPlatform.class);
    }
  }

  private static <T> void convert(T message, Class<T> type) {
    var _ = PlatformJson.ofAnyRelease(PlatformJson.MAPPER.writeValueAsBytes(message), type);
  }
}
