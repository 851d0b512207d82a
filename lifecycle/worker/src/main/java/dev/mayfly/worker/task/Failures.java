package dev.mayfly.worker.task;

import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.JobCodeException;
import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.protocol.Limits;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import java.io.InvalidClassException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;

/** Says whose fault an exception is, however deeply job code has wrapped it. */
public final class Failures {
  private static final int DEEPEST_CAUSE = 32;

  /** When causes disagree, the first wins: a lost object explains the bad input that it led to. */
  private static final List<Cause> PRECEDENCE =
      List.of(
          Cause.OUT_OF_MEMORY,
          Cause.LOST_OBJECT,
          Cause.STORAGE,
          Cause.INPUT_DENIED,
          Cause.BAD_INPUT,
          Cause.HOST);

  private Failures() {}

  /** Returns the cause, message and trace of a failure. */
  public static Failure.Builder describe(Throwable thrown) {
    StringWriter trace = new StringWriter();
    thrown.printStackTrace(new PrintWriter(trace));
    Failure.Builder failure = Failure.newBuilder().setStackTrace(cut(trace.toString()));
    List<Throwable> chain = new ArrayList<>();
    for (Throwable t = thrown; t != null && chain.size() < DEEPEST_CAUSE; t = t.getCause()) {
      chain.add(t);
    }
    for (Cause cause : PRECEDENCE) {
      for (Throwable link : chain) {
        if (causeOf(link) == cause) {
          if (link instanceof BadInputException || cause == Cause.INPUT_DENIED) {
            // The message names the place in the user's data, and the engine's frames add nothing.
            failure.clearStackTrace();
          }
          if (link instanceof LostObjectException lost) {
            failure.setLostKey(lost.key());
            if (lost.key().endsWith(PartKeeper.SUFFIX)) {
              // An earlier job wrote it, so only a new plan can do without it.
              failure.setErrorName("DAMAGED_PART");
            }
          }
          Reason.behind(link).ifPresent(reason -> failure.setErrorName(reason.name()));
          failure.setInputGone(
              cause == Cause.BAD_INPUT && chain.stream().anyMatch(Failures::isGone));
          return failure.setCause(cause).setMessage(cut(messageOf(link)));
        }
      }
    }
    if (thrown instanceof JobCodeException && thrown.getCause() == null) {
      // The engine threw it, and its frames add nothing.
      failure.clearStackTrace();
    }
    Reason.behind(thrown).ifPresent(reason -> failure.setErrorName(reason.name()));
    String message = thrown instanceof JobCodeException ? messageOf(thrown) : thrown.toString();
    return failure.setCause(Cause.JOB_CODE).setMessage(cut(message));
  }

  private static boolean isGone(Throwable thrown) {
    return thrown instanceof NoSuchObjectException || thrown instanceof ObjectChangedException;
  }

  private static Cause causeOf(Throwable thrown) {
    return switch (thrown) {
      case OutOfMemoryError _ -> Cause.OUT_OF_MEMORY;
      case HostException _ -> Cause.HOST;
      case LostObjectException _ -> Cause.LOST_OBJECT;
      case StorageException storage -> storage.deniesInput ? Cause.INPUT_DENIED : Cause.STORAGE;
      case BadInputException _,
          ClassNotFoundException _,
          InvalidClassException _,
          UnsupportedClassVersionError _ ->
          Cause.BAD_INPUT;
      default -> Cause.JOB_CODE;
    };
  }

  private static String messageOf(Throwable thrown) {
    return switch (thrown) {
      case InvalidClassException other ->
          "the job was planned with other classes than the workers have, so check that the client"
              + " and the cluster have the same version of Mayfly: "
              + other.getMessage();
      case ClassNotFoundException missing ->
          "the class " + missing.getMessage() + " is not in the job's JAR";
      case OutOfMemoryError error -> "the task ran out of memory: " + error.getMessage();
      default -> String.valueOf(thrown.getMessage());
    };
  }

  /** Keeps both ends, since a trace's root cause comes last. */
  private static String cut(String text) {
    String gap = "\n...\n";
    int half = (Limits.FAILURE_TEXT - gap.length()) / 2;
    return text.length() <= Limits.FAILURE_TEXT
        ? text
        : text.substring(0, half) + gap + text.substring(text.length() - half);
  }
}
