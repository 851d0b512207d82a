package dev.mayfly.worker.lambda;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.amazonaws.services.lambda.runtime.Context;
import com.amazonaws.services.lambda.runtime.RequestStreamHandler;
import dev.mayfly.worker.session.InvocationEnd.Sequel;
import dev.mayfly.worker.session.Worker;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;

/** The worker as a function for AWS's Java runtime, which makes one of these for each sandbox. */
public final class Handler implements RequestStreamHandler {
  private final Worker worker;

  public Handler() throws IOException {
    Scratch.clear();
    worker = Worker.ofProcess(System.getenv(), JobPrograms::track);
  }

  @Override
  public void handleRequest(InputStream input, OutputStream output, Context context)
      throws IOException {
    String payload = new String(input.readNBytes(RuntimeLoop.PAYLOAD_BYTES), UTF_8);
    InvocationReply reply;
    try {
      reply =
          InvocationReply.to(
              payload, Duration.ofMillis(context.getRemainingTimeInMillis()), worker);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the invocation was interrupted");
    }
    if (reply.sequel() != Sequel.STAYS) {
      // A sandbox is frozen once it has replied, so this is the only moment to leave.
      context.getLogger().log(reply.toJson() + "\n");
      Exit.now(0);
    }
    if (reply.errorType() != null) {
      throw new IOException(reply.errorType() + ": " + reply.text());
    }
    output.write(reply.text().getBytes(UTF_8));
  }
}
