package dev.mayfly.testports;

/**
 * Marks a test as expected to fail. The test asserts the right behaviour, and passes only while the
 * bug breaks it in the stated way. Set-up belongs outside the marked part.
 *
 * <pre>{@code
 * KnownBug.shows("slow-put-is-cut-off", "was sent twice", () -> assertThat(...));
 * }</pre>
 *
 * A module gets this class with a test dependency on {@code mayfly-test-ports}.
 */
public final class KnownBug {
  /** Assertions of the right behaviour. */
  public interface Check {
    void run() throws Exception;
  }

  private KnownBug() {}

  /**
   * Fails if the check passes, or fails for another reason.
   *
   * @param entry the name of the bug's file in {@code journal/bugs}
   * @param symptom a part of the failure's message, or of a cause's, or of their classes' names
   */
  public static void shows(String entry, String symptom, Check check) {
    try {
      check.run();
    } catch (Exception | AssertionError failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (cause.toString().contains(symptom)) {
          return;
        }
      }
      throw new AssertionError(entry + " did not fail with '" + symptom + "'", failure);
    }
    throw new AssertionError(
        entry + " no longer shows; remove this mark, and its line in docs/known-issues.md");
  }
}
