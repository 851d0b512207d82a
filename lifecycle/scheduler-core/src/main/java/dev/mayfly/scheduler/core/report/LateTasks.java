package dev.mayfly.scheduler.core.report;

import static dev.mayfly.scheduler.api.times.Part.BLOCKED;
import static dev.mayfly.scheduler.api.times.Part.COLLECTING;
import static dev.mayfly.scheduler.api.times.Part.COMPILING;
import static dev.mayfly.scheduler.api.times.Part.COMPUTING;
import static dev.mayfly.scheduler.api.times.Part.LOG;
import static dev.mayfly.scheduler.api.times.Part.READING;
import static dev.mayfly.scheduler.api.times.Part.RESTORING;
import static dev.mayfly.scheduler.api.times.Part.STARTING;
import static dev.mayfly.scheduler.api.times.Part.STARVED;
import static dev.mayfly.scheduler.api.times.Part.TURN;
import static dev.mayfly.scheduler.api.times.Part.UNREPORTED;
import static dev.mayfly.scheduler.api.times.Part.WRITING;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes.Cause;
import dev.mayfly.scheduler.api.times.JobTimes.Late;
import dev.mayfly.scheduler.api.times.JobTimes.Marks;
import dev.mayfly.scheduler.api.times.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says why a stage's last tasks were last. Each possible cause is priced against the stage's
 * typical task, with that task's times scaled to the late one's work, and the dearest is named. A
 * task that was split off late is not to blame for that, so the one that it came from is judged.
 */
final class LateTasks {
  private static final int NAMED = 3;
  private static final int LONGEST_DESCENT = 20;
  private static final long LONG_WAIT_MS = 1000;
  private static final int NAMED_DECISIONS = 3;
  private static final int HOST_CHARACTERS = 60;

  /** Keys that are spread by a hash give no task of a stage so much more than the typical one. */
  private static final double HOT = 2;

  /** Fewer bytes or rows than these take no time, so their ratios mean nothing. */
  private static final long FEW_BYTES = 64 << 10;

  private static final long FEW_ROWS = 1000;

  private record Reason(Cause cause, long lostMs, String words) {}

  private final List<TaskStory> stories;
  private final List<TaskStory> peers;
  private final List<Decision> decisions;
  private final long submittedAtMs;

  /** A task is late by the time from here to its end. */
  private final long halfDoneMs;

  LateTasks(
      List<Span> ofTheStage, @Nullable Marks done, List<Decision> decisions, long submittedAtMs) {
    this.decisions = decisions;
    this.submittedAtMs = submittedAtMs;
    stories =
        ofTheStage.stream()
            .collect(groupingBy(span -> span.attempt().task(), TreeMap::new, toList()))
            .values()
            .stream()
            .map(TaskStory::of)
            .filter(TaskStory::wasAwaited)
            .toList();
    // Splits add many small tasks near the end, which are typical of nothing.
    long halfway =
        stories.stream().mapToLong(TaskStory::fromMs).min().orElse(0) / 2
            + stories.stream().mapToLong(TaskStory::toMs).max().orElse(0) / 2;
    List<TaskStory> early =
        stories.stream().filter(story -> story.finished() && story.fromMs() <= halfway).toList();
    peers = early.isEmpty() ? stories : early;
    halfDoneMs = done == null ? typical(TaskStory::toMs) : done.halfMs();
  }

  /** Those of the last few tasks that lost at least so much to one cause, the last first. */
  List<Late> lastThatLost(long leastMs) {
    List<Late> named = new ArrayList<>();
    stories.stream()
        .sorted(Comparator.comparingLong(TaskStory::toMs).reversed())
        .limit(NAMED)
        .map(this::explain)
        .filter(late -> late.lostMs() >= leastMs)
        .filter(late -> named.stream().noneMatch(earlier -> earlier.task() == late.task()))
        .forEachOrdered(named::add);
    return List.copyOf(named);
  }

  private Late explain(TaskStory last) {
    TaskStory blamed = last;
    Reason main = mainReason(last);
    long lostMs = Math.min(main.lostMs(), Math.max(last.toMs() - halfDoneMs, last.wastedMs()));
    TaskStory parent = main.equals(lateStart(last)) ? parentOf(last).orElse(null) : null;
    for (int step = 0; parent != null && step < LONGEST_DESCENT; step++) {
      Reason own = mainReason(parent);
      if (!own.equals(lateStart(parent))) {
        // Unless it was held up too, the split only evened out the stage's end.
        if (2 * own.lostMs() >= lostMs) {
          blamed = parent;
          main = own;
        }
        break;
      }
      parent = parentOf(parent).orElse(null);
    }
    String split =
        blamed.equals(last)
            ? ""
            : " The last of its work was split off only at " + seconds(last.fromMs()) + ".";
    return new Late(
        blamed.task(), last.toMs(), main.cause(), lostMs, main.words() + split + remedies(blamed));
  }

  /**
   * Of the parts of its planned task that began before it, the one whose range precedes its own.
   */
  private Optional<TaskStory> parentOf(TaskStory child) {
    return stories.stream()
        .filter(each -> each.origin() == child.origin() && each.origin() >= 0)
        .filter(each -> each.fromMs() < child.fromMs())
        .filter(each -> each.startPosition() < child.startPosition())
        .max(Comparator.comparingLong(TaskStory::startPosition));
  }

  private Reason mainReason(TaskStory story) {
    double work = workOf(story);
    String host = hostOf(story.longest());
    return Stream.of(
            moreWork(story, work),
            setback(story),
            lateStart(story),
            excess(story, work, Cause.STORE, "It waited %s for reads", READING),
            excess(story, work, Cause.STORE, "It waited %s for its writes", WRITING),
            excess(
                story,
                1,
                Cause.STORE,
                "It waited %s for its code, state and tables",
                STARTING,
                RESTORING),
            excess(story, work, Cause.STORE, "It waited %s for a turn to write", TURN),
            excess(story, 1, Cause.OTHERS, "It waited %s for the scheduler's log", LOG),
            excess(
                story, work, Cause.SLOW_HOST, "On " + host + " it waited %s for a core", STARVED),
            excess(
                story,
                work,
                Cause.SLOW_HOST,
                "Its host, " + host + ", was slower or its rows were dearer: it computed for %s",
                COMPUTING,
                COLLECTING),
            excess(
                story, 1, Cause.SLOW_HOST, "Its worker was cold, and compiled for %s", COMPILING),
            excess(story, work, Cause.OWN_CODE, "The job's code waited for %s", BLOCKED),
            excess(story, 1, Cause.UNKNOWN, "Its workers gave no account of %s", UNREPORTED))
        .max(Comparator.comparingLong(Reason::lostMs))
        .orElseThrow();
  }

  /** Its work as a multiple of the typical task's, by bytes or by rows, whichever is more. */
  private double workOf(TaskStory story) {
    return Math.max(
        ratio(story, TaskStory::bytes, FEW_BYTES), ratio(story, TaskStory::rows, FEW_ROWS));
  }

  private double ratio(TaskStory story, ToLongFunction<TaskStory> amount, long few) {
    return (double) Math.max(few, amount.applyAsLong(story))
        / (double) Math.max(few, typical(amount));
  }

  private Reason moreWork(TaskStory story, double work) {
    long usualMs = typical(peer -> peer.useful().wholeMicros()) / 1000;
    long ownMs = story.useful().wholeMicros() / 1000;
    boolean hot =
        work >= HOT
            && story.origin() >= 0
            && story.useful().fileBytes() == 0
            && story.useful().rowsIn() > 0;
    return new Reason(
        hot ? Cause.HOT_KEY : Cause.MORE_WORK,
        Math.min(ownMs - usualMs, (long) ((work - 1) * (double) usualMs)),
        String.format(
            Locale.ROOT,
            "It had %.2f times the typical task's work: %,d rows and %,.1f MB in, %,d rows out.",
            work,
            story.useful().rowsIn(),
            (double) story.useful().bytesIn() / 1e6,
            story.useful().rowsOut()));
  }

  private static Reason setback(TaskStory story) {
    Span mishap = story.worstMishap().orElse(null);
    long lostMs = story.wastedMs();
    if (mishap == null) {
      return new Reason(
          Cause.OTHERS,
          lostMs,
          "It was given back, and waited " + seconds(lostMs) + " for a slot.");
    }
    String awaited = mishap.attempt().stalledOn();
    String at = " at " + seconds(mishap.toMs());
    String cost = ", which cost " + seconds(lostMs) + "." + waitAfter(mishap, story);
    String worker = "Its worker on " + hostOf(mishap);
    if (mishap.endedAs(Ending.FAILED, Ending.INVALID)) {
      return new Reason(Cause.FAILURE, lostMs, "An attempt failed" + at + cost);
    } else if (mishap.endedAs(Ending.ROLLED_BACK)) {
      return new Reason(
          Cause.STORE, lostMs, "Storage lost an object, so it began again" + at + cost);
    } else if (mishap.endedAs(Ending.EVICTED, Ending.RETURNED)) {
      return new Reason(Cause.OTHERS, lostMs, "It had to give up its slot" + at + cost);
    } else if (awaited != null && mishap.endedAs(Ending.STUCK, Ending.OVERTAKEN)) {
      return new Reason(
          Cause.STORE,
          lostMs,
          "It stood still for a " + awaited + ", and was replaced" + at + cost);
    }
    String fate =
        mishap.endedAs(Ending.OVERTAKEN)
            ? " fell behind, and a backup took over"
            : mishap.endedAs(Ending.STUCK) ? " stood still, and was replaced" : " was lost";
    return new Reason(Cause.LOST_WORKER, lostMs, worker + fate + at + cost);
  }

  /** Says so if the task then went without a worker for long. */
  private static String waitAfter(Span mishap, TaskStory story) {
    long nextMs =
        story.spans().stream()
            .filter(span -> !span.equals(mishap) && span.toMs() >= mishap.toMs())
            .mapToLong(Span::fromMs)
            .min()
            .orElse(mishap.toMs());
    long waitedMs = nextMs - mishap.toMs();
    return waitedMs > LONG_WAIT_MS
        ? " Of that, it waited " + seconds(waitedMs) + " for a slot."
        : "";
  }

  private Reason lateStart(TaskStory story) {
    long inTimeMs = halfDoneMs - typical(peer -> peer.toMs() - peer.fromMs());
    // The child of a split has less to do.
    return new Reason(
        Cause.OTHERS,
        Math.min(story.fromMs() - inTimeMs, story.toMs() - halfDoneMs),
        "It began only at %s, and then took %s."
            .formatted(seconds(story.fromMs()), seconds(story.toMs() - story.fromMs())));
  }

  private Reason excess(TaskStory story, double work, Cause cause, String words, Part... parts) {
    long ownMs = story.useful().microsIn(parts) / 1000;
    long usualMs = (long) (work * (double) typical(peer -> peer.useful().microsIn(parts)) / 1000);
    // Time that only moved from one part to another, as from reads to computing, is not lost.
    long beyondMs =
        (story.useful().wholeMicros()
                - (long) (work * (double) typical(peer -> peer.useful().wholeMicros())))
            / 1000;
    // The words hold a host's name, so they are no format.
    int slot = words.lastIndexOf("%s");
    return new Reason(
        cause,
        Math.min(ownMs - usualMs, beyondMs),
        words.substring(0, slot)
            + seconds(ownMs)
            + words.substring(slot + 2)
            + ", where "
            + seconds(usualMs)
            + " was usual.");
  }

  private String remedies(TaskStory story) {
    List<Decision> own = decisions.stream().filter(each -> each.task() == story.task()).toList();
    return own.isEmpty()
        ? ""
        : own.subList(Math.max(0, own.size() - NAMED_DECISIONS), own.size()).stream()
            .map(
                each ->
                    "%s at %s (%s)"
                        .formatted(
                            each.action(), seconds(each.at() - submittedAtMs), each.reason()))
            .collect(joining(", ", " The leader ordered: ", "."));
  }

  /** The lower median, so that of two tasks the slower is compared with the other. */
  private long typical(ToLongFunction<TaskStory> figure) {
    long[] sorted = peers.stream().mapToLong(figure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private static String hostOf(Span span) {
    String host = span.attempt().host();
    return host.isEmpty() ? "a host" : host.substring(0, Math.min(host.length(), HOST_CHARACTERS));
  }

  private static String seconds(long millis) {
    return String.format(Locale.ROOT, millis < 1000 ? "%.2f s" : "%.1f s", (double) millis / 1000);
  }
}
