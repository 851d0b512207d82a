package dev.mayfly.platform.link;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.mayfly.platform.admin.Ending;
import java.time.Duration;
import java.util.List;

/** A host's reports. They carry no times: the platform stamps them with its own clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToPlatform {
  /**
   * A link's first message. {@code instance} is new with each start of the host's process. A host
   * with no aliases serves all.
   */
  record Hello(String name, String instance, int slots, List<String> aliases)
      implements ToPlatform {}

  /** A run that outlived an earlier link, or an earlier platform. */
  record StillRunning(ToHost.Invoke invoke) implements ToPlatform {}

  /** An idle sandbox's process has ended. */
  record SandboxGone(String sandbox) implements ToPlatform {}

  /** News of one run. */
  record Progress(String run, Step step) implements ToPlatform {}

  /** What can happen to a run. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Step {}

  record Started(long pid, boolean cold) implements Step {}

  record Delivered() implements Step {}

  record AttemptStarted(String job, String stage, String task, String token) implements Step {}

  record AttemptRunning() implements Step {}

  record AttemptEnded() implements Step {}

  record Fired(Fault fault, boolean midTask) implements Step {}

  record Missed(Fault fault) implements Step {}

  /** The worker has responded. It holds its sandbox, and is billed, until the run has finished. */
  record Answered(Ending ending, byte[] payload) implements Step {}

  /** {@code worked} is the time that the run spent inside tasks. */
  record Finished(Ending ending, byte[] payload, Duration worked) implements Step {}
}
