package dev.mayfly.manifest;

import java.io.IOException;

/** An object has a manifest's name, but this build cannot read it as that manifest. */
public final class NotAManifestException extends IOException {
  private static final long serialVersionUID = 1;

  NotAManifestException(String message) {
    super(message);
  }
}
