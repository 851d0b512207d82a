package dev.mayfly.fleetmodel;

import dev.mayfly.fleetmodel.job.PlannedJob;
import dev.mayfly.fleetmodel.job.Workload;
import dev.mayfly.fleetmodel.leader.LeaderProcess;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.client.Statement;
import dev.mayfly.simulation.job.TableHead;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** The command, which is launched at time zero. Its times are inputs of the model, as measured. */
final class Client {

  /** From the reservation to the submit. It was 0.4, 0.5 and 1.3 s. */
  private static final long UPLOADING_MS = 500;

  private static final Event.Caller ANALYST = new Event.Caller("analyst", true);

  private final World world;
  private final LeaderProcess leader;
  private final Bucket bucket;
  private final boolean writesATable;
  private final List<StageSpec> stages;
  private String job = "";

  Client(World world, LeaderProcess leader, Bucket bucket, Workload workload, PlannedJob planned) {
    this.world = world;
    this.leader = leader;
    this.bucket = bucket;
    writesATable = workload.form().isAView();
    stages = planned.firstStages();
  }

  /** The id of its job, once that is reserved. */
  String job() {
    return job;
  }

  void launch(Duration planning) {
    world.after(planning.toMillis(), this::reserve);
  }

  private void reserve() {
    StageSpec widest =
        stages.stream().max(Comparator.comparingInt(StageSpec::getTasksCount)).orElseThrow();
    ReserveRequest request =
        ReserveRequest.of("key", "hash", leader.now().toEpochMilli(), writesATable ? "" : "out")
            .workers(stages.stream().mapToInt(StageSpec::getTasksCount).sum())
            .workerMemoryMb(widest.getMemoryMb())
            .build();
    ask(
        number ->
            new Event.Reserve(number, ANALYST, request, PublishedVersion.getDefaultInstance()),
        answer -> {
          job = answer.status().id();
          world.after(UPLOADING_MS, this::submit);
        });
  }

  private void submit() {
    JobSpec.Builder spec = JobSpec.newBuilder().setName("nightly").addAllStages(stages);
    if (writesATable) {
      bucket.put(Layout.jobFolder(job) + Statement.emptyHead().getName(), TableHead.EMPTY.encode());
      NameSpec.Builder schema = NameSpec.newBuilder().setSchema("nights");
      spec.setTransaction(
          TransactionSpec.newBuilder()
              .addWrites(WriteSpec.newBuilder().setName(schema).setKind(WriteSpec.Kind.SCHEMA))
              .addWrites(
                  WriteSpec.newBuilder()
                      .setName(schema.setName("usage"))
                      .setHead(Statement.emptyHead())
                      .setStaged(true)));
    }
    ask(number -> new Event.Submit(number, ANALYST, job, spec.build()), _ -> {});
  }

  private void ask(LongFunction<Event> request, Consumer<Effect.Answer> then) {
    leader.ask(
        request,
        reply -> {
          if (!(reply instanceof Effect.Answer answer)) {
            throw new IllegalStateException("the leader refused: " + reply);
          }
          then.accept(answer);
        });
  }
}
