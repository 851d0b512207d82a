package dev.mayfly.cli;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import java.io.IOException;
import picocli.CommandLine.Option;

/** A command that answers from the bucket, once a leader has vouched that it is current. */
public abstract class ReadingCommand extends ReportingCommand {
  @Option(
      names = "--unchecked",
      description = "Ask no scheduler, and read the bucket even if it has gone back in time.")
  private boolean unchecked;

  protected final <T> T read(MayflyClient client, Parallel.Call<T> read) throws IOException {
    return unchecked ? read.run() : client.reading(read);
  }

  protected final boolean isUnchecked() {
    return unchecked;
  }
}
