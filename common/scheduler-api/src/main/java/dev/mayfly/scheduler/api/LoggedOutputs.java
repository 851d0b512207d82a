package dev.mayfly.scheduler.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outputs under some prefix that the log knows to be published.
 *
 * @param paths schedulers up to 0.5.0 give none
 */
public record LoggedOutputs(@Nullable List<String> paths) {}
