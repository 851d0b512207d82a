package dev.mayfly.client.times;

import static java.lang.String.format;
import static java.util.Locale.ROOT;

import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.api.times.JobTimes.Marks;
import dev.mayfly.scheduler.api.times.Part;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where a job's time went, as Markdown that also reads well in a terminal. */
public final class TimeTable {
  private static final int NAME_CHARACTERS = 40;
  private static final int NAMED_PARTS = 3;

  /**
   * What only the one who started the job knows.
   *
   * @param seconds from the command's launch to its result
   * @param limitSeconds the least that the hardware could need
   * @param counted how that limit was counted
   */
  public record Launch(double seconds, double limitSeconds, String counted) {}

  private final JobTimes times;
  private final List<String> lines = new ArrayList<>();

  private TimeTable(JobTimes times) {
    this.times = times;
  }

  /** From the job's submit, with the limit that its links set. */
  public static List<String> of(JobTimes times) {
    TimeTable table = new TimeTable(times);
    JobTimes.Limit limit = times.limit();
    String took = table.seconds(times.wholeMs());
    table.lines.add(
        times.ended()
            ? "The job took " + took + " s from its submit."
            : "The job has run for " + took + " s since its submit.");
    if (times.ended() && limit.seconds() >= 0.005) {
      table.addLimit(
          (double) times.wholeMs() / 1000,
          limit.seconds(),
          format(
              ROOT,
              "%s of input over %,d links of %d Mbit/s",
              bytes(limit.bytes()),
              limit.slots(),
              limit.linkMbit()));
    }
    return table.withTheRest();
  }

  /** From the launch of the command that started the job. */
  public static List<String> of(JobTimes times, Launch launch) {
    TimeTable table = new TimeTable(times);
    table.lines.add(
        format(
            ROOT,
            "The job took %.1f s from the command's launch, of which %.1f s came before its"
                + " submit.",
            launch.seconds(),
            launch.seconds() - (double) times.wholeMs() / 1000));
    table.addLimit(launch.seconds(), launch.limitSeconds(), launch.counted());
    return table.withTheRest();
  }

  private void addLimit(double seconds, double limitSeconds, String counted) {
    lines.add(
        format(
            ROOT,
            "That is %.2f times its limit of %.2f s: %s.",
            seconds / limitSeconds,
            limitSeconds,
            counted));
  }

  private List<String> withTheRest() {
    if (times.missingAttempts() > 0) {
      lines.add(
          format(
              ROOT,
              "What follows has only %,d of its %,d attempts, since the leader no longer knew the"
                  + " others.",
              times.attempts(),
              times.attempts() + times.missingAttempts()));
    }
    if (times.stages().isEmpty()) {
      lines.add("There is no attempt to show.");
      return lines;
    }
    addPhases();
    if (times.slots() != null && times.slots().untilMs() > 0) {
      addSlots(times.slots());
    }
    addStages();
    addOperators();
    addRequests();
    addLateTasks();
    return lines;
  }

  private void addPhases() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Seconds from the submit", "Began", "Half done", "90%", "Last"));
    long firstMs = times.stages().stream().mapToLong(JobTimes.Stage::startedMs).min().orElseThrow();
    rows.add(phase("Workers have a task", firstMs, times.firstTasks()));
    times
        .stages()
        .forEach(stage -> rows.add(phase(nameOf(stage), stage.startedMs(), stage.done())));
    if (times.ended()) {
      rows.add(List.of("The job has ended", "", "", "", seconds(times.wholeMs())));
    }
    addTable(rows);
  }

  private List<String> phase(String name, long beganMs, @Nullable Marks marks) {
    return marks == null
        ? List.of(name, seconds(beganMs), "", "", "")
        : List.of(
            name,
            seconds(beganMs),
            seconds(marks.halfMs()),
            seconds(marks.ninetyMs()),
            seconds(marks.lastMs()));
  }

  private void addSlots(JobTimes.Slots slots) {
    Account account = slots.account();
    double whole =
        Math.max(1000.0 * slots.width() * (double) slots.untilMs(), (double) account.wholeMicros());
    boolean reached =
        times.stages().stream()
            .anyMatch(each -> each.number() == slots.stage() && each.done() != null);
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            format(
                ROOT,
                "%,d %s, until %s s%s",
                slots.width(),
                slots.width() == 1 ? "slot" : "slots",
                seconds(slots.untilMs()),
                reached ? " (stage " + slots.stage() + "'s 90%)" : ""),
            "Share",
            "Seconds a slot"));
    account
        .micros()
        .forEach((part, micros) -> addShare(rows, part.words(), (double) micros, whole, slots));
    addShare(rows, "with no task", whole - (double) account.wholeMicros(), whole, slots);
    addTable(rows);
    double linkBytes = times.limit().linkBytesPerSecond() * whole / 1e6;
    lines.add("");
    if (account.bytesIn() + account.bytesOut() > 0) {
      lines.add(
          format(
              ROOT,
              "Meanwhile they received %s and sent %s of what their links can carry, and used %.2f"
                  + " more cores each.",
              percent((double) account.bytesIn() / linkBytes),
              percent((double) account.bytesOut() / linkBytes),
              (double) account.otherCoresMicros() / whole));
    }
    if (reached && times.ended()) {
      lines.add(
          "From that 90% to the job's end took "
              + seconds(times.wholeMs() - slots.untilMs())
              + " s.");
    }
  }

  private void addShare(
      List<List<String>> rows, String words, double micros, double whole, JobTimes.Slots slots) {
    if (micros / whole >= 0.0005) {
      rows.add(
          List.of(
              capitalized(words),
              percent(micros / whole),
              format(ROOT, "%.2f", micros / whole * (double) slots.untilMs() / 1000)));
    }
  }

  private void addStages() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Stage", "Tasks", "Attempts", "In", "Out", "Slot-seconds", "Spent mostly"));
    for (JobTimes.Stage stage : times.stages()) {
      Account account = stage.account();
      rows.add(
          List.of(
              "" + stage.number(),
              format(ROOT, "%,d", stage.tasks()),
              format(ROOT, "%,d", stage.attempts()),
              format(ROOT, "%s, %,d rows", bytes(account.bytesIn()), account.rowsIn()),
              format(ROOT, "%s, %,d rows", bytes(account.bytesOut()), account.rowsOut()),
              format(ROOT, "%,.2f", (double) account.wholeMicros() / 1e6),
              mainParts(account)));
    }
    addTable(rows);
  }

  private void addOperators() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Stage", "Operator", "Rows that it gave"));
    for (JobTimes.Stage stage : times.stages()) {
      stage
          .operators()
          .forEach(
              (name, count) ->
                  rows.add(List.of("" + stage.number(), cell(name), format(ROOT, "%,d", count))));
    }
    if (rows.size() > 1) {
      addTable(rows);
    }
  }

  private static String mainParts(Account account) {
    return account.micros().entrySet().stream()
        .sorted(Map.Entry.<Part, Long>comparingByValue().reversed())
        .limit(NAMED_PARTS)
        .filter(part -> 20 * part.getValue() >= account.wholeMicros())
        .map(
            part ->
                format(
                    ROOT,
                    "%s %.0f%%",
                    part.getKey().words(),
                    100.0 * (double) part.getValue() / (double) account.wholeMicros()))
        .collect(Collectors.joining(", "));
  }

  private void addRequests() {
    if (times.reads().count() + times.writes().count() > 0) {
      addTable(
          List.of(
              List.of("Requests to storage", "Count", "Typical, ms", "Slowest 1%, ms"),
              requests("Reads, to the first byte", times.reads()),
              requests("Writes, to the answer", times.writes())));
    }
  }

  private static List<String> requests(String name, JobTimes.Requests requests) {
    return List.of(
        name,
        format(ROOT, "%,d", requests.count()),
        format(ROOT, "%,.0f", requests.medianMs()),
        format(ROOT, "%,.0f", requests.p99Ms()));
  }

  private void addLateTasks() {
    lines.add("");
    boolean anyLate = times.stages().stream().anyMatch(stage -> !stage.late().isEmpty());
    lines.add(anyLate ? "Why the last were last:" : "No task was notably later than its peers.");
    for (JobTimes.Stage stage : times.stages()) {
      for (JobTimes.Late late : stage.late()) {
        lines.add(
            format(
                ROOT,
                "- Stage %d, task %d, until %s s: %s, %s s. %s",
                stage.number(),
                late.task(),
                seconds(late.endedMs()),
                late.cause().words(),
                seconds(late.lostMs()),
                late.why()));
      }
    }
    if (times.stages().stream().anyMatch(stage -> !stage.decisions().isEmpty())) {
      lines.addAll(List.of("", "What the leader ordered, and why:"));
    }
    for (JobTimes.Stage stage : times.stages()) {
      stage
          .decisions()
          .forEach(
              (action, reasons) ->
                  lines.add("- Stage " + stage.number() + ", " + action + ": " + counted(reasons)));
    }
  }

  private static String counted(Map<String, Integer> reasons) {
    return reasons.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(reason -> format(ROOT, "%s (%,d)", reason.getKey(), reason.getValue()))
        .collect(Collectors.joining(", "));
  }

  private void addTable(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    lines.add("");
    int head = lines.size();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder("|");
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        line.append(' ').append(cell).repeat(' ', widths[column] - cell.length()).append(" |");
      }
      lines.add(line.toString());
    }
    lines.add(
        head + 1,
        Arrays.stream(widths)
            .mapToObj(width -> "-".repeat(width + 2))
            .collect(Collectors.joining("|", "|", "|")));
  }

  private static String nameOf(JobTimes.Stage stage) {
    return "Stage " + stage.number() + ": " + cell(stage.name());
  }

  /** A name is its user's text, which must stay within its cell. */
  private static String cell(String text) {
    String name = text.replaceAll("[\\p{Cc}\\s]+", " ");
    if (name.codePointCount(0, name.length()) > NAME_CHARACTERS) {
      name = name.substring(0, name.offsetByCodePoints(0, NAME_CHARACTERS - 1)) + "…";
    }
    return name.replaceAll("[\\\\|<]", "\\\\$0");
  }

  private String seconds(long millis) {
    double seconds = (double) millis / 1000;
    return times.wholeMs() < 10_000 ? format(ROOT, "%.2f", seconds) : format(ROOT, "%.1f", seconds);
  }

  private static String percent(double share) {
    return format(ROOT, "%.1f%%", 100 * share);
  }

  private static String bytes(long count) {
    List<String> units = List.of("kB", "MB", "GB", "TB");
    int unit =
        Math.clamp((int) Math.log10((double) Math.max(1, count)) / 3 - 1, 0, units.size() - 1);
    return format(ROOT, "%.1f %s", (double) count / Math.pow(1000, unit + 1), units.get(unit));
  }

  private static String capitalized(String words) {
    return Character.toUpperCase(words.charAt(0)) + words.substring(1);
  }
}
