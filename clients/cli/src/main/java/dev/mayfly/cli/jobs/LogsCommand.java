package dev.mayfly.cli.jobs;

import dev.mayfly.cli.ReadingCommand;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.files.JobLogs;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly logs}. */
@Command(description = "Show what the code of a job printed.")
public final class LogsCommand extends ReadingCommand {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  private String id;

  private long lastToken = -1;

  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      // The pieces are printed as they come, so the check is made first.
      ObjectStore store = read(client, client::store);
      List<JobLogs.Piece> pieces = new ArrayList<>();
      JobLogs.read(store, id, json() ? pieces::add : this::print);
      if (pieces.isEmpty() && lastToken < 0) {
        // Tells a quiet job from one that does not exist.
        terminal().note("nothing was printed by job " + client.api().status(id).id());
      }
      report(pieces, List.of());
      return true;
    }
  }

  private void print(JobLogs.Piece piece) {
    if (piece.token() != lastToken) {
      terminal().print("--- attempt " + piece.token() + " ---");
      lastToken = piece.token();
    }
    terminal().printLines(piece.text());
  }
}
