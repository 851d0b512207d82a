package dev.mayfly.cli.text;

import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Failures in a user's words. */
public final class Errors {
  private Errors() {}

  /** One line that names the cause and the place. */
  public static String describe(Throwable failure) {
    String message = failure.getMessage();
    String text =
        switch (failure) {
          case UncheckedIOException e -> describe(Objects.requireNonNull(e.getCause()));
          // The JDK gives these only the path.
          case NoSuchFileException e -> e.getFile() + " does not exist";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case NotDirectoryException e -> e.getFile() + " is not a folder";
          case FileAlreadyExistsException e -> e.getFile() + " is in the way";
          case FileSystemLoopException e -> e.getFile() + " links to a folder that holds it";
          case OutOfMemoryError _ ->
              "out of memory; give this command more with MAYFLY_JAVA_OPTS=-Xmx8g";
          case IOException _, BadInputException _, IllegalArgumentException _ ->
              message == null ? failure.toString() : message;
          default -> failure + " (MAYFLY_DEBUG=1 shows where)";
        };
    return text.strip().replaceAll("\\s*\\n\\s*", " ");
  }

  /** The stack trace, for someone who asked. */
  public static String trace(Throwable failure) {
    StringWriter trace = new StringWriter();
    failure.printStackTrace(new PrintWriter(trace));
    return trace.toString();
  }
}
