package dev.mayfly.scheduler.server;

import dev.mayfly.http.Durations;
import dev.mayfly.replication.LogTuning;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.server.http.LimitPolicy;
import dev.mayfly.scheduler.server.members.MemberAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The scheduler's command line. */
@Command(
    name = "mayfly scheduler",
    description = "Runs one member of a cluster's scheduler.",
    sortOptions = false,
    showDefaultValues = true,
    abbreviateSynopsis = true,
    footer =
        "%nIt needs MAYFLY_CLUSTER_SECRET, MAYFLY_PLATFORM_ACCESS_KEY, MAYFLY_PLATFORM_SECRET_KEY"
            + " and MAYFLY_STORAGE_* in its environment. MAYFLY_TLS_* turn on TLS.")
final class SchedulerOptions {
  /** Lambda's names for its two ways to invoke. */
  enum InvocationType {
    REQUESTRESPONSE,
    EVENT
  }

  @Option(names = "--dir", required = true, description = "This member's folder, for its log.")
  Path dir;

  @Option(names = "--id", required = true, description = "Which of the members this is.")
  String id;

  @Option(
      names = "--member",
      required = true,
      paramLabel = "NAME=HOST:RAFTPORT:WORKERPORT:HTTPPORT",
      description = "Once for each of the 1, 3 or 5 members, the same on all of them.")
  List<MemberAddress> members;

  @Option(names = "--bind", description = "The address to listen on.")
  String bind = "127.0.0.1";

  @Option(
      names = "--dial",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where workers reach each member, in order, if not at its own address.")
  @Nullable List<String> dial;

  @Option(names = "--users", required = true, description = "The users file.")
  Path users;

  @Option(names = "--platform", required = true, description = "The URL of the Lambda API.")
  URI platform;

  @Option(names = "--platform-region", description = "The region to sign invocations for.")
  String platformRegion = "us-east-1";

  @Option(
      names = "--invocation-type",
      defaultValue = "RequestResponse",
      description = "RequestResponse, or Event, which seldom holds a connection for a worker.")
  InvocationType invocationType;

  @Option(names = "--audit", description = "Append a JSON line here for every applied record.")
  @Nullable Path audit;

  @Mixin SettingsOptions settings;

  @Option(names = "--no-remedies", description = "Never move or back up a slow attempt.")
  boolean noRemedies;

  @Option(names = "--default-deadline", description = "For a job that sets no --deadline.")
  Duration defaultDeadline = Duration.ofHours(6);

  @Option(names = "--default-max-cost", description = "Dollars, for a job that sets no --max-cost.")
  double defaultMaxCost = 100;

  @Option(names = "--default-priority", description = "For a job that sets no --priority.")
  int defaultPriority;

  @Option(names = "--deadline-ceiling", description = "Only an administrator's job may set more.")
  Duration deadlineCeiling = Duration.ofDays(7);

  @Option(
      names = "--cost-ceiling",
      description = "Dollars. Only an administrator's job may set more.")
  double costCeiling = 1000;

  @Option(
      names = "--keep-failed",
      description = "How long a failed job can be resumed. 0s keeps no work.")
  Duration keepFailed = Duration.ofHours(24);

  @Option(
      names = "--shared-folders",
      split = ",",
      paramLabel = "FOLDER",
      description = "Folders that belong to nobody, so that any analyst may add outputs to them.")
  List<String> sharedFolders = List.of();

  @Option(names = "--hello-timeout", description = "How long a connection has to show a ticket.")
  Duration helloTimeout = Duration.ofSeconds(30);

  @Option(
      names = "--silence-timeout",
      description = "When a silent worker's connection is closed; at least three leases.")
  Duration silenceTimeout = Duration.ofMinutes(2);

  @Option(
      names = "--client-timeout",
      description = "When a gateway's query that no client asks about is cancelled.")
  Duration clientTimeout = Duration.ofMinutes(5);

  @Option(
      names = "--gateways",
      split = ",",
      paramLabel = "URL",
      description = "Where browsers reach the gateways, for the web page's tables and SQL.")
  List<String> gateways = new ArrayList<>();

  @Option(names = "--election-timeout", description = "The silence that starts an election.")
  Duration electionTimeout = LogTuning.DEFAULT.electionTimeout();

  @Option(names = "--snapshot-entries", description = "Log entries between snapshots.")
  long snapshotEntries = LogTuning.DEFAULT.snapshotEntries();

  @Option(names = "--snapshot-bytes", description = "Bytes of log between snapshots.")
  long snapshotBytes = LogTuning.DEFAULT.snapshotBytes();

  @Option(
      names = "--disk-reserve-bytes",
      description = "Free space on the log's disk below which new jobs are refused.")
  long diskReserveBytes = LogTuning.DEFAULT.reserveBytes();

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  /** Returns a parser that fills in these options. */
  CommandLine parser() {
    CommandLine parser =
        new CommandLine(this)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOverwrittenOptionsAllowed(true)
            .registerConverter(Duration.class, converter(Durations::parse))
            .registerConverter(MemberAddress.class, converter(MemberAddress::parse));
    // Help would otherwise show a default as PT10M.
    return parser.setDefaultValueProvider(
        option ->
            option.initialValue() instanceof Duration duration ? Durations.format(duration) : null);
  }

  private static <T> CommandLine.ITypeConverter<T> converter(Function<String, T> parse) {
    return text -> {
      try {
        return parse.apply(text);
      } catch (IllegalArgumentException e) {
        throw new CommandLine.TypeConversionException(e.getMessage());
      }
    };
  }

  MemberAddress self() {
    return members.stream()
        .filter(member -> member.name().equals(id))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("no --member is named " + id));
  }

  List<String> dialAddresses() {
    if (dial == null) {
      return List.of();
    }
    if (dial.size() != members.size()
        || !dial.stream().allMatch(address -> address.matches("[\\w.:\\[\\]-]+:\\d{1,5}"))) {
      throw new IllegalArgumentException("--dial needs one HOST:PORT for each --member");
    }
    return dial;
  }

  Set<Action> actions() {
    return noRemedies ? Action.WITHOUT_REMEDIES : Action.ALL;
  }

  LimitPolicy limits() {
    return new LimitPolicy(
        new JobLimits(defaultDeadline.toMillis(), defaultMaxCost, defaultPriority),
        deadlineCeiling,
        costCeiling,
        keepFailed);
  }

  Set<String> sharedFolders() {
    return Set.copyOf(sharedFolders.stream().map(OutputPaths::normalise).toList());
  }

  LogTuning logTuning() {
    return new LogTuning(electionTimeout, snapshotEntries, snapshotBytes, diskReserveBytes);
  }

  /** They go into the page's security policy, so each must be no more than an origin. */
  List<String> gatewayOrigins() {
    for (String url : gateways) {
      if (!url.matches("https?://[\\w.-]+(:\\d+)?/?")) {
        throw new IllegalArgumentException(
            "--gateways takes addresses like https://HOST:PORT, not '" + url + "'");
      }
    }
    return gateways.stream().map(url -> url.replaceFirst("/$", "")).toList();
  }
}
