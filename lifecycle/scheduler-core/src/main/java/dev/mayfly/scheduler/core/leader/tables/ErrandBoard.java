package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands each errand to one gateway that waits for work, and to another if no word comes. That only
 * saves work, since an errand is safe to run twice.
 */
final class ErrandBoard {
  /** A gateway's question is answered by then, if only with nothing. */
  private static final long POLL_MS = 2000;

  private static final long SILENCE_MS = 2000;
  private static final long FIRST_PAUSE_MS = 250;
  private static final long LONGEST_PAUSE_MS = 10_000;

  /** With the largest requests, one answer then takes a few megabytes. */
  private static final int AT_ONCE = 32;

  /** Makes an errand as it is handed out. */
  interface Maker {
    Errand make(boolean firstTime);
  }

  private record Question(long request, long sinceMs) {}

  private static final class Posting {
    long dueAtMs = LeaderContext.NEVER;
    long pauseMs = FIRST_PAUSE_MS;
    boolean handedOut;
    String news = "no gateway has asked for it yet";
  }

  private final LeaderContext context;
  private final Deque<Question> questions = new ArrayDeque<>();
  private final Map<String, Posting> postings = new HashMap<>();

  ErrandBoard(LeaderContext context) {
    this.context = context;
  }

  void await(long request) {
    questions.add(new Question(request, context.nowMs()));
  }

  /** Takes all errands by their ids. */
  void show(Map<String, Maker> errands) {
    postings.keySet().retainAll(errands.keySet());
    List<Errand> due = new ArrayList<>();
    errands.forEach(
        (id, maker) -> {
          Posting posting = postings.computeIfAbsent(id, _ -> new Posting());
          if (!questions.isEmpty() && due.size() < AT_ONCE && posting.dueAtMs <= context.nowMs()) {
            due.add(maker.make(!posting.handedOut));
            posting.news = posting.handedOut ? posting.news : "a gateway is asking the catalog";
            posting.handedOut = true;
            posting.dueAtMs = context.nowMs() + SILENCE_MS;
          }
        });
    if (!due.isEmpty()) {
      // The oldest question is taken, so that a gateway which can't run an errand does not get it
      // each time.
      context.emit(new Effect.Errands(questions.remove().request(), due));
    }
    while (!questions.isEmpty() && context.since(questions.element().sinceMs()) >= POLL_MS) {
      context.emit(new Effect.Errands(questions.remove().request(), List.of()));
    }
  }

  void note(ErrandReport report) {
    Posting posting = postings.get(report.id());
    boolean hidden = report.finding() == ErrandReport.Finding.HIDDEN;
    if (posting != null && (hidden || report.finding() == ErrandReport.Finding.TROUBLE)) {
      posting.news =
          hidden
              ? "%s, so an administrator must decide, with `mayfly settle --applied %s` or `--not-applied`"
                  .formatted(report.detail(), report.id())
              : report.detail();
      posting.dueAtMs = context.nowMs() + posting.pauseMs;
      posting.pauseMs = Math.min(LONGEST_PAUSE_MS, 2 * posting.pauseMs);
    }
  }

  String newsOf(String id) {
    Posting posting = postings.get(id);
    return posting == null ? "it is being copied to the bucket" : posting.news;
  }
}
