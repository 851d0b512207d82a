package dev.mayfly.client.submit;

import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How a submit goes on from a failed job, and how a later one can go on from it.
 *
 * @param job the id of the failed job. Without one, a retry resumes the last job of its key
 * @param required whether the submit is refused, and not run anew, if that job's work is gone, or
 *     if it would undo what has been written since
 * @param repeatable declares that the code in its JAR reads no clock, no chance and nothing but its
 *     inputs. A job with code of its own inherits nothing without that
 * @param origin what its {@link Submission.Work} can be made from again, or nothing if only the
 *     program that submits it can do that
 * @param drawnKey the random submit key of a job that has no other, if its sender has drawn that
 */
public record Resumption(
    @Nullable String job,
    boolean required,
    boolean repeatable,
    Map<String, String> origin,
    @Nullable String drawnKey) {
  static final Resumption NONE = new Resumption(null, false, false, Map.of(), null);

  public Resumption {
    origin = Map.copyOf(origin);
  }

  String drawKey() {
    return drawnKey == null ? UUID.randomUUID().toString() : drawnKey;
  }
}
