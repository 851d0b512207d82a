package dev.mayfly.manifest;

import java.io.IOException;

/** An object has a manifest's name, but this build cannot read it as that manifest. */
public final class NotAManifestException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isDamage;

  NotAManifestException(String message) {
    this(message, false);
  }

  private NotAManifestException(String message, boolean isDamage) {
    super(message);
    this.isDamage = isDamage;
  }

  /** For bytes that are no manifest of any path or format. */
  static NotAManifestException damage(String message) {
    return new NotAManifestException(message, true);
  }

  boolean isDamage() {
    return isDamage;
  }
}
