package dev.mayfly.platform.server;

import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.http.Tls;
import java.nio.file.Path;
import java.time.Duration;

/**
 * What is fixed when a platform starts. A port of 0 is any free one.
 *
 * @param linkPort where hosts connect; they learn it through {@code port}
 * @param hostTimeout how long a host may be silent before it is dropped
 */
public record PlatformSettings(
    Path folder,
    String bind,
    int port,
    int linkPort,
    Duration hostTimeout,
    Credentials credentials,
    Tls tls) {

  public PlatformSettings {
    if (hostTimeout.toMillis() < 100) {
      throw new IllegalArgumentException("the host timeout must be at least 100ms");
    }
  }
}
