package dev.mayfly.statements;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How one try of a statement is submitted.
 *
 * @param name what lists of jobs call it
 * @param submitKey null for a random one. Another start under it gives the same job, unplanned
 * @param firstTriedAt when that key was first tried, or null for now
 * @param reserved hears the job's id before the job can start
 */
public record Launch(
    String name,
    @Nullable String submitKey,
    @Nullable Long firstTriedAt,
    QueryOutput output,
    Consumer<String> reserved) {}
