package dev.mayfly.scheduler.api;

import java.util.List;
import java.util.Map;

/**
 * The level of the cluster's formats.
 *
 * @param highest the highest that the leader's release supports
 * @param members each member's release by its URL, or "no answer"
 * @param jobs how many unfinished jobs were planned at each level
 * @param obstacles why the level can't be raised to {@code highest} now
 */
public record LevelStatus(
    int level,
    int highest,
    Map<String, String> members,
    Map<Integer, Integer> jobs,
    List<String> obstacles) {
  /** Asks for a higher level. */
  public record Raise(int level) {}
}
