package dev.mayfly.api.task;

/** Opens the input of a task that a worker expects to run next, but may never be granted. */
@FunctionalInterface
public interface InputOpener {
  /**
   * Starts the first reads, of a few megabytes, and returns what holds them. If this throws, the
   * task opens its input as usual.
   *
   * @param next can read but not write. It stays valid if the task takes the result over.
   */
  AutoCloseable open(TaskContext next) throws Exception;
}
