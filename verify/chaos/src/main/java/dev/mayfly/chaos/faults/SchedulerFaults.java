package dev.mayfly.chaos.faults;

import static dev.mayfly.chaos.faults.Rig.together;

import dev.mayfly.chaos.check.Checker;
import dev.mayfly.chaos.faults.Rig.NodeAction;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import dev.mayfly.cluster.Role;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.WorkerStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;

/** Faults of the schedulers' processes and disks. Each ends with all members caught up. */
public final class SchedulerFaults {
  private SchedulerFaults() {}

  public static void killLeader(Rig rig) throws IOException, InterruptedException {
    String leader = rig.cluster().leader();
    depose(rig, Checker.LEADER_KILLED, leader, rig.cluster()::kill);
    rig.cluster().start(leader);
    awaitCaughtUp(rig);
  }

  public static void pauseLeader(Rig rig) throws IOException, InterruptedException {
    String leader = rig.cluster().leader();
    try {
      depose(rig, Checker.LEADER_PAUSED, leader, rig.cluster()::pause);
    } finally {
      rig.cluster().resume(leader);
    }
    awaitCaughtUp(rig);
  }

  /** Times the workers' return, and lets the next leader get ahead of the old one. */
  private static void depose(Rig rig, String kind, String leader, NodeAction blow)
      throws IOException, InterruptedException {
    Profile admin = rig.cluster().profile();
    long sent = rig.history().now();
    rig.strike(kind, leader, () -> blow.apply(leader));
    List<String> others =
        rig.names(Role.SCHEDULER).stream().filter(member -> !member.equals(leader)).toList();
    rig.await(
        "the workers to reach a new leader",
        () -> {
          for (String member : others) {
            if (describe(rig, member).filter(MemberStatus::leader).isPresent()) {
              List<URI> url = List.of(rig.cluster().url(member));
              Profile direct = new Profile(url, admin.token(), admin.environment());
              return new SchedulerApi(direct, WaitLimits.DEFAULT, _ -> {})
                  .workers().stream().allMatch(WorkerStatus::connected);
            }
          }
          return false;
        });
    rig.history().add(new Event.Rejoined(rig.history().since(sent), kind));
    rig.rest(1000, 2500);
  }

  public static void restartAll(Rig rig) throws IOException, InterruptedException {
    rig.strike(
        "all members killed",
        "at once",
        () -> together(rig.names(Role.SCHEDULER), rig.cluster()::kill));
    together(rig.names(Role.SCHEDULER), rig.cluster()::start);
    awaitCaughtUp(rig);
  }

  /** A member comes back with the disk that it had some seconds ago. */
  public static void oldDisk(Rig rig) throws IOException, InterruptedException {
    String member = rig.anyOf(rig.names(Role.SCHEDULER));
    Path copy = copyDisk(rig, member);
    rig.rest(2000, 4000);
    rig.strike("old disk", member, () -> rig.cluster().kill(member));
    Folders.copy(copy, rig.cluster().folder(member));
    rig.cluster().start(member);
    awaitCaughtUp(rig);
  }

  public static void emptyDisk(Rig rig) throws IOException, InterruptedException {
    String member = rig.anyOf(rig.names(Role.SCHEDULER));
    rig.strike("empty disk", member, () -> rig.cluster().kill(member));
    Folders.empty(rig.cluster().folder(member));
    rig.cluster().start(member);
    awaitCaughtUp(rig);
  }

  /**
   * A job is acknowledged by A and B alone, B's disk is rolled back, and A stops. B and C are then
   * a majority that has never heard of the job: first before A has spoken to them, then after.
   */
  public static void forgetfulMajority(Rig rig) throws IOException, InterruptedException {
    LocalCluster cluster = rig.cluster();
    List<String> followers = followers(rig);
    Path copy = copyDisk(rig, followers.getFirst());
    String b = followers.getFirst();
    String c = followers.getLast();
    String a =
        rig.names(Role.SCHEDULER).stream()
            .filter(m -> !followers.contains(m))
            .findFirst()
            .orElseThrow();
    cluster.kill(c);
    rig.await("a job to be acknowledged without " + c, submit(rig)::isDone);
    rig.strike(
        "forgetful majority",
        "%s stopped, %s rolled back, %s behind".formatted(a, b, c),
        () -> together(List.of(a, b), cluster::kill));
    Folders.copy(copy, cluster.folder(b));
    together(followers, cluster::start);
    rig.rest(4000, 4500);
    cluster.start(a);
    rig.await(
        "the members to hear from " + a,
        () -> followers.stream().allMatch(member -> takesPart(rig, member)));
    rig.freeze("only current member paused", a);
    awaitCaughtUp(rig);
  }

  /** Three members grow to five, unless they have, and then meet {@code next}. */
  public static Rig.Fault amongFive(Rig.Fault next) {
    return rig -> {
      if (rig.cluster().spec().schedulers() == 3) {
        rig.rest(3000, 5000);
        Path copy = copyDisk(rig, "scheduler-1");
        rig.strike("grown to five", "all members", rig.cluster()::grow);
        rig.strike(
            "disk from before the growth", "scheduler-1", () -> rig.cluster().kill("scheduler-1"));
        Folders.copy(copy, rig.cluster().folder("scheduler-1"));
        rig.cluster().start("scheduler-1");
        awaitCaughtUp(rig);
      }
      next.inject(rig);
    };
  }

  /**
   * The leader of five and another die. A job is acknowledged, and both come back with bad disks.
   */
  public static void loseTwo(Rig rig) throws IOException, InterruptedException {
    String old = followers(rig).getFirst();
    Path copy = copyDisk(rig, old);
    String emptied = leaderOrOtherThan(rig, old);
    List<String> both = List.of(old, emptied);
    rig.rest(1000, 2000);
    rig.strike("two members killed", both.toString(), () -> together(both, rig.cluster()::kill));
    rig.await("a job to be acknowledged without " + both, submit(rig)::isDone);
    Folders.copy(copy, rig.cluster().folder(old));
    Folders.empty(rig.cluster().folder(emptied));
    together(both, rig.cluster()::start);
    awaitCaughtUp(rig);
  }

  /**
   * While the leader of five is paused, another comes back with an old disk, and then an empty one.
   */
  public static void badDisksBesideASilentMember(Rig rig) throws IOException, InterruptedException {
    String member = followers(rig).getFirst();
    Path copy = copyDisk(rig, member);
    String silent = leaderOrOtherThan(rig, member);
    rig.rest(1000, 2000);
    try {
      rig.strike(
          "old disk beside a silent member",
          member + " beside " + silent,
          () -> {
            rig.cluster().pause(silent);
            rig.cluster().kill(member);
          });
      Folders.copy(copy, rig.cluster().folder(member));
      rejoin(rig, member);
      rig.strike("empty disk beside a silent member", member, () -> rig.cluster().kill(member));
      Folders.empty(rig.cluster().folder(member));
      rejoin(rig, member);
    } finally {
      rig.cluster().resume(silent);
    }
    awaitCaughtUp(rig);
  }

  private static void rejoin(Rig rig, String member) throws IOException, InterruptedException {
    rig.cluster().start(member);
    rig.await(member + " to take part", () -> takesPart(rig, member));
    rig.await("a job to be acknowledged", submit(rig)::isDone);
  }

  private static String leaderOrOtherThan(Rig rig, String member) throws IOException {
    String leader = rig.cluster().leader();
    return leader.equals(member)
        ? rig.anyOf(
            rig.names(Role.SCHEDULER).stream().filter(name -> !name.equals(member)).toList())
        : leader;
  }

  /** Every write to a member's files fails, as on a full disk, until it is restarted. */
  public static void failingDisk(Rig rig) throws IOException, InterruptedException {
    String member = rig.cluster().leader();
    ProcessBuilder limit =
        new ProcessBuilder("prlimit", "--pid=" + rig.node(member).pid(), "--fsize=0").inheritIO();
    rig.strike("writes failing", member, () -> limit.start().waitFor());
    rig.await(member + " to stop, as it cannot write", () -> !rig.node(member).up());
    rig.cluster().start(member);
    awaitCaughtUp(rig);
  }

  /**
   * Every process is killed, and the cluster comes back with less free space than its reserve. The
   * reserve is raised instead of the disk being filled, which others share.
   */
  public static void diskUnderReserve(Rig rig, ClusterSpec withHugeReserve)
      throws IOException, InterruptedException {
    rig.strike("disks under their reserve", "all members", () -> restartWith(rig, withHugeReserve));
    Future<?> job = submit(rig);
    rig.rest(4000, 5000);
    if (job.isDone()) {
      throw new IOException("a job was accepted on a disk that is under its reserve");
    }
    restartWith(rig, rig.cluster().spec());
    rig.await("the job that was put off", job::isDone);
    awaitCaughtUp(rig);
  }

  private static Future<?> submit(Rig rig) {
    return rig.load().order(Work.Kind.SHUFFLE, rig.random().nextLong());
  }

  private static void restartWith(Rig rig, ClusterSpec spec) throws IOException {
    together(rig.cluster().nodes().stream().map(NodeStatus::name).toList(), rig.cluster()::kill);
    LocalCluster.up(rig.folder(), spec).detach();
  }

  private static Path copyDisk(Rig rig, String member) throws IOException, InterruptedException {
    Path copy = rig.folder().resolveSibling("old-disk");
    rig.copyDisk(member, copy);
    return copy;
  }

  private static List<String> followers(Rig rig) throws IOException {
    List<String> followers = new ArrayList<>(rig.names(Role.SCHEDULER));
    followers.remove(rig.cluster().leader());
    Collections.shuffle(followers, rig.random());
    return followers;
  }

  /** The promises cover one bad disk at a time, so the next fault waits for this. */
  private static void awaitCaughtUp(Rig rig) throws IOException, InterruptedException {
    long applied = describe(rig, rig.cluster().leader()).map(MemberStatus::appliedIndex).orElse(0L);
    for (String member : rig.names(Role.SCHEDULER)) {
      rig.await(
          member + " to catch up",
          () ->
              describe(rig, member)
                  .filter(status -> status.waitingFor() == null && status.appliedIndex() >= applied)
                  .isPresent());
    }
  }

  private static boolean takesPart(Rig rig, String member) {
    return describe(rig, member).filter(status -> status.waitingFor() == null).isPresent();
  }

  private static Optional<MemberStatus> describe(Rig rig, String member) {
    try {
      return Optional.of(rig.cluster().client().api().member(rig.cluster().url(member)));
    } catch (IOException down) {
      return Optional.empty();
    }
  }
}
