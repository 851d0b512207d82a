package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.Errors;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Profile;
import dev.mayfly.client.bucket.Stamp;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.http.Durations;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.minio.StorageNodes;
import dev.mayfly.storage.s3.Versioning;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mayfly doctor}. */
@Command(
    description = "Check every part of the cluster, run a probe job, and explain what is wrong.")
public final class DoctorCommand extends ReportingCommand {
  private static final Duration ELECTION = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "How long the probe job may take (default: 30s).")
  private String timeout = "30s";

  private final List<Check> checks = new ArrayList<>();

  /** One thing that was looked at. */
  record Check(String name, boolean ok, String detail) {}

  /** Returns what it saw, or throws what is wrong. */
  private interface Examination {
    String run() throws IOException;
  }

  @Override
  protected boolean run() throws IOException {
    Duration limit = Durations.parse(timeout);
    Profile profile = profile();
    Optional<LocalCluster> local = LocalCluster.find(folder());
    if (local.isPresent()) {
      for (NodeStatus node : local.get().nodes()) {
        check(node.name(), () -> process(node, local.get().log(node.name())));
      }
    }
    try (MayflyClient client = MayflyClient.connect(profile, WaitLimits.BRIEF, _ -> {})) {
      for (URI url : profile.schedulers()) {
        check("api " + url.getAuthority(), () -> member(settled(client, url)));
      }
      check("clocks", () -> ClockCheck.of(client.api(), profile.schedulers()));
      StorageSettings bucket = StorageSettings.fromEnvironment(profile.environment());
      StoreTrial.costlyKind(bucket).ifPresent(terminal()::note);
      List<String> silent = StorageNodes.silent(bucket);
      if (bucket.kind() == StoreKind.MINIO && silent.isEmpty()) {
        check("storage disks", () -> disks(bucket));
      }
      boolean storage = check("storage", () -> storage(client, silent));
      if (storage) {
        check("bucket versions", () -> versions(bucket));
        if (bucket.kind() == StoreKind.MINIO) {
          check("storage syncs", () -> syncing(bucket));
        }
      }
      boolean leader = check("leader", () -> fleet(client.api().cluster()));
      if (storage && leader && check("log and bucket", () -> agreement(client))) {
        check(
            "scratch buckets",
            () -> ScratchCheck.of(bucket, client.api().cluster().speeds().scratchBuckets()));
        listLoops(client);
        TrialJob probe = new TrialJob(client);
        if (check("probe job", () -> probe.run(limit))) {
          check("worker JVM", probe::jvm);
        }
        check("functions", () -> functions(client.api().cluster().functions()));
        check("sizes of worker", () -> WorkerSizes.of(client.api().cluster()));
      }
    }
    report(checks, List.of());
    return checks.stream().allMatch(Check::ok);
  }

  private void listLoops(MayflyClient client) {
    List<String> lines = new ArrayList<>();
    check(
        "loops",
        () -> {
          lines.addAll(LoopText.of(client.api().loops()));
          return lines.removeFirst();
        });
    lines.forEach(line -> check("loop", () -> line));
  }

  private boolean check(String name, Examination examination) {
    Check check;
    try {
      check = new Check(name, true, examination.run());
    } catch (IOException e) {
      check = new Check(name, false, Errors.describe(e));
    }
    checks.add(check);
    if (!json()) {
      terminal()
          .print(
              Amounts.format("%-4s  %-20s  %s", check.ok() ? "ok" : "FAIL", name, check.detail()));
    }
    return check.ok();
  }

  private static String process(NodeStatus node, Path log) throws IOException {
    if (!node.up()) {
      throw new IOException(
          "not running; see " + log + ", then 'mayfly start " + node.name() + "'");
    }
    return "running as pid " + node.pid();
  }

  /** What a member says once it knows a leader, or has had the time of an election to. */
  private static MemberStatus settled(MayflyClient client, URI url) throws IOException {
    long deadline = System.nanoTime() + ELECTION.toNanos();
    MemberStatus member = client.api().member(url);
    while (member.waitingFor() == null
        && member.leaderUrl() == null
        && System.nanoTime() - deadline < 0) {
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException e) {
        throw Parallel.interrupted();
      }
      member = client.api().member(url);
    }
    return member;
  }

  private static String member(MemberStatus member) throws IOException {
    if (member.waitingFor() != null) {
      throw new IOException(member.name() + " takes no part yet: " + member.waitingFor());
    }
    if (member.leaderUrl() == null) {
      throw new IOException(
          member.name()
              + " knows of no leader; check that the others run, and that it reaches their Raft"
              + " ports");
    }
    String role = member.leader() ? "leads" : "follows";
    String past = member.handedOver() == null ? "" : "; " + member.handedOver();
    if (member.slowness() != null) {
      throw new IOException(
          member.name() + " " + role + ", and is slow: " + member.slowness() + past);
    }
    return Amounts.format(
        "%s %s in term %d, at entry %d%s",
        member.name(), role, member.term(), member.appliedIndex(), past);
  }

  private static String syncing(StorageSettings bucket) throws IOException {
    return StorageNodes.requireSyncing(bucket)
        ? "every MinIO node that runs has MINIO_FS_OSYNC=on"
        : "not checked: it needs MinIO";
  }

  private static String disks(StorageSettings bucket) throws IOException {
    return StorageNodes.requireSoundDisks(bucket)
        ? "none of MinIO's is away, healing or full"
        : "not checked: it needs MinIO, and a key with admin:StorageInfo";
  }

  private static String storage(MayflyClient client, List<String> silent) throws IOException {
    if (!silent.isEmpty()) {
      throw new IOException(
          "no answer from "
              + String.join(", ", silent)
              + "; wake or kill a frozen node, since MinIO's writes wait for it");
    }
    new StoreTrial(client.store(), TrialJob.newPath() + "/").run();
    return "its writes, reads, listings, uploads and deletes are as Mayfly needs";
  }

  private static String agreement(MayflyClient client) throws IOException {
    var _ = Stamp.take(client.store());
    return "neither has lost any history";
  }

  private static String versions(StorageSettings bucket) throws IOException {
    return switch (Versioning.of(bucket, RetryLimits.DEFAULT, Layout.ROOT)) {
      case OFF -> "deleted objects are not kept";
      case EXPIRING -> "a lifecycle rule removes the old versions of deleted objects";
      case UNKNOWN ->
          "not checked: it needs s3:GetBucketVersioning and s3:GetLifecycleConfiguration";
      case KEEPING ->
          throw new IOException(
              "the bucket is versioned, so every checkpoint and intermediate that is swept stays,"
                  + " and is billed; add a lifecycle rule with NoncurrentVersionExpiration for "
                  + Layout.ROOT);
    };
  }

  private static String functions(List<FunctionStatus> functions) throws IOException {
    List<String> broken =
        functions.stream().filter(FunctionStatus::broken).map(FunctionStatus::describe).toList();
    if (!broken.isEmpty()) {
      throw new IOException(
          String.join("; ", broken)
              + (broken.size() < functions.size()
                  ? ". The others are invoked instead, so a large fleet starts more slowly"
                  : ""));
    }
    return functions.stream()
        .map(each -> each.name() + (each.problem() == null ? "" : " (" + each.problem() + ")"))
        .collect(Collectors.joining(", "));
  }

  private static String fleet(ClusterStatus cluster) {
    return Amounts.format(
        "%s, %d of %d slots busy, %s queued",
        Amounts.count(cluster.activeJobs(), "active job"),
        cluster.busy(),
        cluster.slots(),
        Amounts.count(cluster.queuedTasks(), "task"));
  }
}
