package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.load.ScriptedWorker;
import dev.mayfly.cluster.Role;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.protocol.Tickets;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/** Faults of workers, their hosts and the platform, besides those that the platform draws. */
public final class WorkerFaults {
  private static final Pattern ATTEMPT_START =
      Pattern.compile("mayfly attempt-start \\w+ \\d+ \\d+ (\\d+)");

  private WorkerFaults() {}

  /** Hits one worker that is in the middle of a task. */
  public static Rig.Fault hit(FaultKind kind) {
    return rig -> rig.await("a worker to " + kind.label(), () -> inject(rig, Injection.any(kind)));
  }

  /** Cuts every worker off for so long that leases end even if the leader changes meanwhile. */
  public static void cutOffAll(Rig rig) throws IOException, InterruptedException {
    Injection cut = Injection.all(FaultKind.CUT_RESET).lasting(Duration.ofSeconds(9));
    rig.await("workers to cut off", () -> inject(rig, cut));
  }

  static boolean inject(Rig rig, Injection injection) {
    try {
      return !rig.platform().inject(injection).isEmpty();
    } catch (IOException platformDownOrNoWorker) {
      return false;
    }
  }

  /** Has a scripted worker make each of its mistakes. */
  public static Rig.Fault scriptedMistakes() {
    Set<String> spared = ConcurrentHashMap.newKeySet();
    return rig -> {
      String secret = rig.cluster().environment().get("MAYFLY_CLUSTER_SECRET");
      Tickets tickets = new Tickets(Objects.requireNonNull(secret));
      for (ScriptedWorker.Mistake mistake : ScriptedWorker.Mistake.values()) {
        rig.await(
            "a task for the scripted worker",
            () ->
                ScriptedWorker.play(
                    rig.cluster().workerAddress(rig.cluster().leader()), tickets, mistake, spared));
      }
    };
  }

  public static void killPlatform(Rig rig) throws IOException, InterruptedException {
    rig.crash("platform killed", "platform");
  }

  public static void killHost(Rig rig) throws IOException, InterruptedException {
    rig.crash("host killed", rig.anyOf(rig.names(Role.HOST)));
  }

  /** Storage refuses the workers of one host. */
  public static void wrongKeyOnOneHost(Rig rig) throws IOException, InterruptedException {
    useWrongKey(rig, "host with a wrong key", List.of(rig.anyOf(rig.names(Role.HOST))));
  }

  /** Storage refuses every worker, as it does once their token has expired. */
  public static void wrongKeyEverywhere(Rig rig) throws IOException, InterruptedException {
    useWrongKey(rig, "every key refused", rig.names(Role.HOST));
  }

  private static void useWrongKey(Rig rig, String kind, List<String> hosts)
      throws IOException, InterruptedException {
    rig.strike(
        kind,
        String.join(", ", hosts),
        () -> restart(rig, hosts, Map.of("MAYFLY_STORAGE_SECRET_KEY", "wrong")));
    rig.await(
        "a job to say that storage refuses it",
        () ->
            rig.cluster().client().api().jobs().stream()
                .anyMatch(
                    job -> String.valueOf(job.waitingFor()).contains("SignatureDoesNotMatch")));
    rig.rest(5000, 8000);
    restart(rig, hosts, Map.of());
  }

  private static void restart(Rig rig, List<String> hosts, Map<String, String> variables)
      throws IOException {
    for (String host : hosts) {
      rig.cluster().stop(host);
      rig.cluster().start(host, variables);
    }
  }

  /** Records which grants reached their workers. */
  public static void recordAttempts(Rig rig) throws IOException {
    List<Long> tokens = new ArrayList<>();
    for (String host : rig.names(Role.HOST)) {
      try (var logs = Files.newDirectoryStream(rig.cluster().folder(host), "workers.log*")) {
        for (Path log : logs) {
          ATTEMPT_START
              .matcher(Files.readString(log, StandardCharsets.ISO_8859_1))
              .results()
              .forEach(start -> tokens.add(Long.valueOf(start.group(1))));
        }
      }
    }
    rig.history().add(new Event.Begun(tokens));
  }

  /** Stops the platform's own faults, and records those that fired, in all its runs. */
  public static void heal(Rig rig) throws IOException {
    PlatformClient platform = rig.platform();
    platform.changeProfile(Map.of("faults", "0%"));
    Path log = rig.cluster().folder("platform").resolve("faults.jsonl");
    if (Files.exists(log)) {
      for (String line : Files.readAllLines(log)) {
        String kind = JsonMapper.shared().readTree(line).required("kind").asString();
        rig.history().add(new Event.Counted("workers hit: " + kind, 1));
      }
    }
  }
}
