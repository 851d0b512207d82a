package dev.mayfly.scheduler.server.http;

import static java.lang.String.CASE_INSENSITIVE_ORDER;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Totals;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses, sorts and adds up jobs as a request's query says. */
final class JobSearch {
  private static final int MOST_FAILURES = 100;
  private static final Comparator<JobStatus> OLDEST_FIRST = comparingLong(JobStatus::reservedAt);

  /**
   * Jobs, and how to make an answer of them once they are concealed. An order tells of costs too.
   */
  record Found(List<JobStatus> jobs, Function<List<JobStatus>, Object> digest) {
    Object answer() {
      return digest.apply(jobs);
    }
  }

  private JobSearch() {}

  /** Those that have not ended come first, whatever the order. */
  static List<JobStatus> list(Call call, List<JobStatus> jobs, long nowMs) {
    String sort = Objects.requireNonNullElse(call.exchange().query("sort"), "-started");
    Comparator<JobStatus> order = order(sort.replaceFirst("^-", ""), nowMs);
    return chosen(call, jobs, JobState.FAILED.name().equals(call.exchange().query("state")))
        .sorted(
            comparing((JobStatus job) -> job.state().ended())
                .thenComparing(sort.startsWith("-") ? order.reversed() : order)
                .thenComparing(OLDEST_FIRST.reversed()))
        .limit(call.number("limit", Long.MAX_VALUE))
        .toList();
  }

  private static Comparator<JobStatus> order(String key, long nowMs) {
    return switch (key) {
      case "started" -> OLDEST_FIRST;
      case "name" -> comparing(JobStatus::name, CASE_INSENSITIVE_ORDER);
      case "analyst" -> comparing(JobStatus::analyst, CASE_INSENSITIVE_ORDER);
      case "output" -> comparing(JobStatus::output, CASE_INSENSITIVE_ORDER);
      case "state" -> comparing(job -> job.state().name());
      case "cost" -> comparingDouble(job -> job.cost().dollars());
      case "time" ->
          comparingLong(
              job ->
                  job.submittedAt() == 0
                      ? 0
                      : (job.endedAt() == 0 ? nowMs : job.endedAt()) - job.submittedAt());
      default ->
          throw Json.invalid("sort must be started, name, analyst, output, state, cost or time");
    };
  }

  /**
   * A job belongs to the period in which it began, so that periods' costs add up. Among failures it
   * is also in the one in which it ended.
   */
  private static Stream<JobStatus> chosen(Call call, List<JobStatus> jobs, boolean amongFailures) {
    String analyst = call.exchange().query("analyst");
    String output = call.exchange().query("output");
    String state = call.exchange().query("state");
    Json.check(
        state == null || Stream.of(JobState.values()).anyMatch(each -> each.name().equals(state)),
        "state must be one of " + Arrays.toString(JobState.values()));
    long from = call.number("from", 0);
    long to = call.number("to", Long.MAX_VALUE);
    LongPredicate isInPeriod = time -> from <= time && time < to;
    String search = Objects.requireNonNullElse(call.exchange().query("search"), "");
    List<String> words = List.of(search.toLowerCase(Locale.ROOT).strip().split("\\s+", -1));
    return jobs.stream()
        .filter(
            job ->
                isInPeriod.test(job.reservedAt())
                    || (amongFailures && isInPeriod.test(job.endedAt())))
        .filter(job -> analyst == null || job.analyst().equals(analyst))
        .filter(job -> output == null || job.output().equals(output))
        .filter(job -> state == null || job.state().name().equals(state))
        .filter(job -> words.stream().allMatch(searchable(job)::contains));
  }

  private static String searchable(JobStatus job) {
    return String.join(" ", job.id(), job.name(), job.analyst(), job.output(), job.state().name())
        .toLowerCase(Locale.ROOT);
  }

  static Totals totals(Call call, List<JobStatus> all, long forgottenUntil) {
    List<JobStatus> jobs = chosen(call, all, false).toList();
    List<Totals.Analyst> analysts =
        jobs.stream()
            .collect(Collectors.groupingBy(JobStatus::analyst, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(
                own ->
                    new Totals.Analyst(
                        own.getFirst().analyst(), own.size(), failed(own).size(), dollars(own)))
            .sorted(comparingDouble(Totals.Analyst::dollars).reversed())
            .toList();
    List<JobStatus> failed = failed(chosen(call, all, true).toList());
    return new Totals(
        jobs.size(),
        (int) jobs.stream().filter(job -> !job.state().ended()).count(),
        failed.size(),
        dollars(jobs),
        analysts,
        failed.stream()
            .sorted(comparingLong(JobStatus::endedAt).reversed())
            .limit(MOST_FAILURES)
            .map(JobSearch::describe)
            .toList(),
        forgottenUntil >= call.number("from", 0) ? forgottenUntil : 0);
  }

  private static List<JobStatus> failed(List<JobStatus> jobs) {
    return jobs.stream().filter(job -> job.state() == JobState.FAILED).toList();
  }

  private static double dollars(List<JobStatus> jobs) {
    return jobs.stream().mapToDouble(job -> job.cost().dollars()).sum();
  }

  private static Totals.FailedJob describe(JobStatus job) {
    String cause =
        Objects.requireNonNull(job.failure()).message().strip().lines().findFirst().orElse("");
    return new Totals.FailedJob(job.id(), job.name(), job.analyst(), job.endedAt(), cause);
  }
}
