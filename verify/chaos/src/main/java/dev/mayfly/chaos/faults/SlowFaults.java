package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.load.Crew;
import dev.mayfly.cluster.Role;
import dev.mayfly.scheduler.api.MemberStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Schedulers that are alive but slow. It needs a C compiler, for a library that delays calls. */
public final class SlowFaults {
  public static final String SLOW_CORES = "leader's cores slow";
  public static final String ALL_SLOW = "all disks slow";

  /** The promised time from a leader's slowing down to its handing over. */
  private static final Duration HAND_OVER = Duration.ofSeconds(10);

  /** Members judge themselves by their last 5 s, and one that has handed over by the next 5. */
  private static final Duration SETTLING = Duration.ofSeconds(7);

  /** What the library can delay. */
  public enum Delay {
    DISK("disk", 500, 2000, "leader's disk slow", "its disk"),
    SENDING("out", 200, 300, "leader's sending slow", "a round trip"),
    RECEIVING("in", 200, 300, "leader's receiving slow", "a round trip");

    private final String flag;
    private final int leastMs;
    private final int mostMs;
    public final String kind;
    private final String cause;

    Delay(String flag, int leastMs, int mostMs, String kind, String cause) {
      this.flag = flag;
      this.leastMs = leastMs;
      this.mostMs = mostMs;
      this.kind = kind;
      this.cause = cause;
    }
  }

  private final Path folder;
  private boolean loaded;

  public SlowFaults(Path folder) {
    this.folder = folder;
  }

  public Rig.Fault leader(Delay delay) {
    return rig -> {
      prepare(rig);
      String leader = rig.cluster().leader();
      int millis = rig.random().nextInt(delay.leastMs, delay.mostMs);
      Path flag = flag(rig, leader, delay);
      rig.strike(
          delay.kind, leader + ", " + millis + " ms", () -> Files.writeString(flag, "" + millis));
      try {
        awaitHandOver(rig, leader, delay.cause, () -> {});
      } finally {
        Files.delete(flag);
      }
    };
  }

  /** The leader runs for a sixth of the time, in turns too short for an election. */
  public void starveLeader(Rig rig) throws IOException, InterruptedException {
    prepare(rig);
    String leader = rig.cluster().leader();
    rig.strike(SLOW_CORES, leader, () -> {});
    awaitHandOver(
        rig,
        leader,
        "for a core",
        () -> {
          rig.cluster().pause(leader);
          try {
            Thread.sleep(300);
          } finally {
            rig.cluster().resume(leader);
          }
          Thread.sleep(40);
        });
  }

  /** No member is any better, so the lead must stay where it is. */
  public void allDisks(Rig rig) throws IOException, InterruptedException {
    prepare(rig);
    List<String> members = rig.names(Role.SCHEDULER);
    String leader = rig.cluster().leader();
    long term = status(rig, leader).term();
    rig.strike(
        ALL_SLOW,
        "500 ms",
        () -> Rig.together(members, each -> Files.writeString(flag(rig, each, Delay.DISK), "500")));
    try {
      Thread.sleep(HAND_OVER.multipliedBy(3).dividedBy(2));
      MemberStatus now = status(rig, leader);
      if (now.term() != term || now.slowness() == null) {
        throw new IOException("with all disks slow, the leader of term " + term + " says " + now);
      }
    } finally {
      Rig.together(members, each -> Files.delete(flag(rig, each, Delay.DISK)));
    }
  }

  /** The fault lasts until the member has seen that it is also slow as a follower. */
  private static void awaitHandOver(Rig rig, String leader, String cause, Crew.Round meanwhile)
      throws IOException, InterruptedException {
    long began = rig.history().now();
    String other =
        rig.names(Role.SCHEDULER).stream().filter(m -> !m.equals(leader)).findAny().orElseThrow();
    long term = status(rig, other).term();
    rig.await(
        leader + " to hand over",
        () -> {
          meanwhile.run();
          return status(rig, other).term() > term;
        });
    long handedOver = rig.history().now();
    rig.progress().accept(leader + " lost the lead after " + (handedOver - began) + " ms");
    rig.await(
        "the members to settle",
        () -> {
          meanwhile.run();
          return rig.history().now() > handedOver + SETTLING.toMillis();
        });
    MemberStatus old = status(rig, leader);
    if (handedOver - began > HAND_OVER.toMillis()
        || old.term() != term + 1
        || !String.valueOf(old.handedOver()).contains(cause)) {
      throw new IOException(
          "%d ms after it became slow, the leader of term %d lost the lead, and now says %s"
              .formatted(handedOver - began, term, old));
    }
  }

  private static MemberStatus status(Rig rig, String member) throws IOException {
    return rig.cluster().client().api().member(rig.cluster().url(member));
  }

  private Path flag(Rig rig, String member, Delay delay) throws IOException {
    return folder.resolve(rig.node(member).pid() + "-" + delay.flag);
  }

  private void prepare(Rig rig) throws IOException, InterruptedException {
    if (!loaded) {
      List<String> members = rig.names(Role.SCHEDULER);
      String ports =
          members.stream()
              .map(member -> Integer.toString(rig.cluster().logPort(member)))
              .collect(Collectors.joining(",", ",", ","));
      Map<String, String> variables =
          Map.of("LD_PRELOAD", "" + compile(), "SLOW_FOLDER", "" + folder, "SLOW_PORTS", ports);
      Rig.together(members, rig.cluster()::kill);
      Rig.together(members, member -> rig.cluster().start(member, variables));
      loaded = true;
      // A new process keeps a core busy with compiling, and is excused meanwhile.
      Thread.sleep(SETTLING);
    }
    Thread.sleep(SETTLING);
  }

  private Path compile() throws IOException, InterruptedException {
    Path source = Files.createDirectories(folder).resolve("slow.c");
    try (InputStream text = Objects.requireNonNull(getClass().getResourceAsStream("slow.c"))) {
      Files.write(source, text.readAllBytes());
    }
    Path library = folder.resolve("slow.so");
    ProcessBuilder compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", "" + library, "" + source, "-ldl");
    if (compiler.inheritIO().start().waitFor() != 0) {
      throw new IOException("cc could not compile " + source);
    }
    return library;
  }
}
