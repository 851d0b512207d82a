package dev.mayfly.platform.admin;

import dev.mayfly.platform.profile.FaultKind;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A fault to carry out now. A drop or a delay goes to the next invocation, whatever the target.
 *
 * @param target {@code any} for one worker that is mid-task, waiting for one if need be; {@code
 *     all} for every running invocation; or a sandbox's id
 * @param duration null to draw it from the profile's range
 */
public record Injection(FaultKind kind, String target, @Nullable Duration duration) {
  public static final String ANY = "any";
  public static final String ALL = "all";

  public Injection {
    if (kind == null || target == null) {
      throw new IllegalArgumentException("an injection needs a kind and a target");
    }
  }

  public static Injection any(FaultKind kind) {
    return new Injection(kind, ANY, null);
  }

  public static Injection all(FaultKind kind) {
    return new Injection(kind, ALL, null);
  }

  public static Injection into(String sandbox, FaultKind kind) {
    return new Injection(kind, sandbox, null);
  }

  public Injection lasting(Duration time) {
    return new Injection(kind, target, time);
  }
}
