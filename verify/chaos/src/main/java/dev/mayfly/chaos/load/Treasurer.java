package dev.mayfly.chaos.load;

import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.SchedulerApi;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;

/** Keeps raising a cap that no job reaches. A cap that was confirmed must never go back. */
final class Treasurer implements Crew.Round {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final SchedulerApi api;
  private double sent = 1_000_000;
  private double confirmed;

  Treasurer(SchedulerApi administrator) {
    api = administrator;
  }

  @Override
  public void run() throws IOException, InterruptedException {
    double read;
    try {
      api.setCap("", ++sent);
      confirmed = sent;
      Thread.sleep(PAUSE);
      read = Objects.requireNonNullElse(api.spending().defaultCap(), 0.0);
    } catch (UnavailableException unknown) {
      return;
    }
    if (read != confirmed) {
      throw new IOException("a cap of " + confirmed + " was confirmed, and then read as " + read);
    }
  }
}
