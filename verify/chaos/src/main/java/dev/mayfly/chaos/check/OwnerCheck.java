package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.ALL_OR_NOTHING;
import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Event.Changed;
import dev.mayfly.chaos.history.Event.Changing;
import dev.mayfly.chaos.history.History;
import java.util.ArrayList;
import java.util.List;

/** Checks the output that one analyst publishes and removes, one change after another. */
final class OwnerCheck {
  private final History history;
  private final Findings findings;
  private final List<Changing> begun;
  private final List<Changed> confirmed;

  OwnerCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    begun = history.all(Changing.class);
    confirmed = history.all(Changed.class);
  }

  void run() {
    findings.require(
        DURABLE_JOBS,
        begun.size() == confirmed.size(),
        "the owner's last change was never confirmed");
    versions();
    history.all(Event.Found.class).forEach(this::read);
    for (Event.Trespassed done : history.all(Event.Trespassed.class)) {
      findings.require(
          ALL_OR_NOTHING, false, "a stranger was allowed to %s %s", done.deed(), done.path());
    }
  }

  /** A manifest's key begins with its path and a version of fixed width. */
  private void versions() {
    String last = "";
    for (int i = 0; i < confirmed.size(); i++) {
      String manifest = confirmed.get(i).manifest();
      if (manifest == null) {
        findings.count("removals");
      } else if (begun.get(i).repeats()) {
        findings.require(
            DURABLE_JOBS, manifest.equals(last), "a retry published %s over its own", manifest);
      } else {
        findings.require(
            ALL_OR_NOTHING,
            withoutJob(manifest).compareTo(withoutJob(last)) > 0,
            "%s does not take a version above %s",
            manifest,
            last);
        last = manifest;
      }
    }
  }

  private static String withoutJob(String manifest) {
    return manifest.substring(0, manifest.lastIndexOf('-') + 1);
  }

  /** A read shows the last change that was confirmed before it, or one that it overlaps. */
  private void read(Event.Found found) {
    List<List<String>> possible = new ArrayList<>(List.of(List.of()));
    for (int i = 0; i < begun.size() && begun.get(i).at() <= found.span().answered(); i++) {
      if (i < confirmed.size() && confirmed.get(i).at() < found.span().sent()) {
        possible.clear();
      }
      possible.add(begun.get(i).entries());
    }
    findings.require(
        ALL_OR_NOTHING,
        possible.contains(found.entries()),
        "a read at %d found %s, when the output held one of %s",
        found.span().sent(),
        found.entries(),
        possible);
  }
}
