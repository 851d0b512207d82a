package dev.mayfly.cli.jobs;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.statements.PreparedJob;
import dev.mayfly.statements.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly submit}. */
@Command(description = "Run a Java job.")
public final class SubmitCommand extends SubmittingCommand {
  @Parameters(index = "0", paramLabel = "JAR", description = "The job's classes and libraries.")
  private Path jar;

  @Parameters(
      index = "1",
      paramLabel = "CLASS",
      description = "A Job, TableJob or TaskJob in the JAR.")
  private String className;

  @Parameters(index = "2..*", paramLabel = "ARGS", description = "For the job, after '--'.")
  private List<String> arguments = new ArrayList<>();

  @Option(names = "--repeatable", description = ResumeCommand.REPEATABLE)
  private boolean repeatable;

  @Override
  protected boolean run() throws IOException {
    if (!Submission.usesTables(jar, className)) {
      return submit(Submission.of(jar, className, arguments, output()).repeatable(repeatable));
    }
    try (MayflyClient client = connectPatiently()) {
      Session session = Session.DEFAULT.withKey(key()).limitedTo(limits());
      var job = new PreparedJob(client, jar, className, arguments, session);
      return hasOutput()
          ? submit(client, job.publishingAt(output()).repeatable(repeatable))
          : change(
              client,
              job.appending().repeatable(repeatable),
              className.substring(className.lastIndexOf('.') + 1));
    }
  }
}
