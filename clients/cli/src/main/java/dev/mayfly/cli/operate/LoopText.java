package dev.mayfly.cli.operate;

import dev.mayfly.scheduler.api.Loop;
import java.util.ArrayList;
import java.util.List;

/** What {@code doctor} says of the loops in the history: a summary, and a line for each. */
final class LoopText {
  private LoopText() {}

  static List<String> of(Loop.Listing listing) {
    List<String> lines = new ArrayList<>();
    lines.add(
        (listing.loops().isEmpty() ? "no output was" : "these outputs were")
            + " made from an earlier version by way of other paths"
            + (listing.whole() ? "" : ", as far back as was searched"));
    for (Loop loop : listing.loops()) {
      lines.add(
          "'%s' through '%s', last by job %s: %s"
              .formatted(
                  loop.output(),
                  String.join("', '", loop.through()),
                  loop.job(),
                  loop.problem() == null
                      ? "it runs with --retry"
                      : "with --retry it needs --allow-loop, since " + loop.problem()));
    }
    return lines;
  }
}
