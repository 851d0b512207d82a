package dev.mayfly.operators.planner.stages;

import dev.mayfly.operators.aggregate.Grouping;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to send rows on.
 *
 * @param keys the columns to partition by; none brings all rows to one task
 * @param estimate the guessed size of the rows
 * @param grouping how to aggregate them first, if at all
 */
public record Shuffle(List<Integer> keys, long estimate, @Nullable Grouping grouping) {}
