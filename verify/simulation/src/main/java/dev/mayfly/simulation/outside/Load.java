package dev.mayfly.simulation.outside;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.world.World;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client of one statement. Under a key it is sent again and again, as a workflow's retries are.
 */
final class Load {
  static final NameSpec CATALOG = NameSpec.newBuilder().setCatalog("lake").build();
  static final String PREFIX = "s3://lake/";

  private static final int PAUSE_MS = 1500;

  /** The last word on each job of any load. */
  private final Map<String, JobStatus> told;

  private final World world;
  private final Leadership leader;
  private final String name;
  private final boolean keyed;
  private @Nullable String job;
  private int tries;
  private int repeats;
  private boolean done;

  Load(World world, Leadership leader, String name, Map<String, JobStatus> told) {
    this.world = world;
    this.leader = leader;
    this.name = name;
    this.told = told;
    keyed = world.chance(0.75);
    repeats = keyed ? world.between(0, 3) : 0;
  }

  boolean isDone() {
    return done;
  }

  /** Looks at its job, and starts another if that is due. */
  void poll() {
    if (leader.isCurrent()) {
      Optional<JobStatus> status =
          Optional.ofNullable(job)
              .flatMap(leader.core()::job)
              .filter(each -> each.state() != JobState.RESERVED);
      status.filter(each -> each.state().ended()).ifPresent(each -> told.put(each.id(), each));
      if (status.filter(each -> each.state() == JobState.SUCCEEDED).isPresent() && repeats-- == 0) {
        done = true;
        return;
      } else if (status.filter(each -> !each.state().ended()).isEmpty()) {
        submit();
      } else if (world.isStormy() && world.chance(0.02)) {
        leader.ask(
            number -> new Event.Cancel(number, Leadership.ADMIN, status.orElseThrow().id()),
            _ -> {});
      } else if (keyed && world.isStormy() && world.chance(0.03)) {
        submit();
      }
    }
    world.after(world.between(PAUSE_MS, 3 * PAUSE_MS), this::poll);
  }

  /** With no key, each job is a load of its own. */
  private void submit() {
    String submitKey = name + "#" + ++tries;
    CatalogRecord catalog = leader.core().state().catalog().served().byName(CATALOG);
    TransactionSpec.Builder transaction =
        TransactionSpec.newBuilder()
            .addWrites(
                WriteSpec.newBuilder()
                    .setAction(WriteSpec.Action.COMMIT)
                    .setName(CATALOG)
                    .setId(Objects.requireNonNull(catalog).getId())
                    .setStaged(true)
                    .addPrivileges(Right.INSERT)
                    .setOutside(
                        OutsideSpec.newBuilder()
                            .setName(CATALOG.toBuilder().setSchema("db").setName("t"))
                            .setUuid(OtherCatalog.UUID)
                            .setFolder(PREFIX + "t/")));
    if (keyed) {
      transaction.setKey(name).setStatementHash("hash");
    }
    TaskSpec.Builder task =
        TaskSpec.newBuilder()
            .setEnd(1)
            .setPayload(
                Blob.newBuilder().setInline(ByteString.copyFromUtf8(keyed ? name : submitKey)));
    JobSpec spec =
        JobSpec.newBuilder()
            .setName(name)
            .setTransaction(transaction)
            .addStages(StageSpec.newBuilder().setName("write").addTasks(task).addTasks(task))
            .addStages(
                StageSpec.newBuilder()
                    .setName("commit")
                    .setCommits(true)
                    .addInputs(0)
                    .addTasks(task))
            .build();
    job = null;
    start(leader, submitKey, spec, id -> job = id);
  }

  static void start(Leadership leader, String submitKey, JobSpec spec, Consumer<String> reserved) {
    ReserveRequest body =
        ReserveRequest.of(submitKey, "hash", leader.now().toEpochMilli(), "").build();
    leader.ask(
        number ->
            new Event.Reserve(
                number, Leadership.ADMIN, body, PublishedVersion.getDefaultInstance()),
        reply -> {
          if (reply instanceof Effect.Answer(_, JobStatus status)) {
            reserved.accept(status.id());
            leader.ask(
                number -> new Event.Submit(number, Leadership.ADMIN, status.id(), spec), _ -> {});
          }
        });
  }
}
