package dev.mayfly.fleetmodel.job;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.MergeSource;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.SpeedProfile;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.worker.task.StageSpecs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The stages that the real planner has made. The leader gets only the lengths of their payloads,
 * and a stage's code is its number here.
 */
public final class PlannedJob {
  final Segments segments;
  private final Workload workload;
  private final Speeds speeds;
  private final Bucket bucket;
  private final List<TaskGraph.Stage> planned = new ArrayList<>();
  private final List<TaskGraph.Stage> first;

  /** Plans as far as a client does. The bucket has the lists of segments that the leader stores. */
  public PlannedJob(Workload workload, int slots, Speeds speeds, Bucket bucket) {
    this.workload = workload;
    this.speeds = speeds;
    this.bucket = bucket;
    segments =
        new Segments(
            new Keys(workload.skew(), workload.accounts()), !workload.form().exchangesAll());
    try {
      first = new FirstPlan(workload, segments, slots, speeds).plan().stages();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The stages to submit. */
  public List<StageSpec> firstStages() {
    return specsOf(first);
  }

  List<StageSpec> specsOf(List<TaskGraph.Stage> stages) {
    List<StageSpec> specs = new ArrayList<>();
    for (TaskGraph.Stage stage : stages) {
      Blob code = Blob.newBuilder().setInline(ByteString.copyFromUtf8("" + planned.size())).build();
      planned.add(stage);
      StageSpec.Builder spec =
          StageSpecs.withoutTasks(stage, code)
              .setCommits(stage.code() instanceof CommitWork.Marker);
      if (stage.merges() != null && !workload.mergesEarly()) {
        // Later stages go by their numbers, so an empty one keeps its place.
        spec.clearMerges().addTasks(TaskSpec.newBuilder().setEnd(1));
      }
      for (TaskGraph.Task task : stage.tasks()) {
        spec.addTasks(
            TaskSpec.newBuilder()
                .setStart(task.start())
                .setEnd(task.end())
                .setWeight(task.weight())
                .setPayload(blankOf(task.payload()))
                .addAllUncut(task.uncut()));
      }
      specs.add(spec.build());
    }
    return specs;
  }

  private static Blob.Builder blankOf(byte[] payload) {
    int length = Math.min(payload.length, Limits.INLINE_BLOB);
    return Blob.newBuilder().setInline(ByteString.copyFrom(new byte[length]));
  }

  /** What a grant asks of a worker with this much memory. */
  public Work workOf(Grant grant, int memoryMb) {
    TaskGraph.Stage stage =
        planned.get(Integer.parseInt(grant.getCode().getInline().toStringUtf8()));
    try {
      List<List<StoredObject>> inputs = new ArrayList<>();
      for (Blob list : grant.getInputsList()) {
        inputs.add(listed(grant, list));
      }
      List<StoredObject> all = inputs.stream().flatMap(List::stream).toList();
      return switch (stage.code()) {
        case PlanningTask _ -> new PlanningWork(this, stage, inputs, speedsOf(grant), memoryMb);
        case PipelineTask _ when workload.form().exchangesAll() ->
            new RowsWork(workload, segments, stage, grant, PlanningWork.budgetOf(memoryMb), speeds);
        case PipelineTask task when readsAnExchange(task) ->
            new ExchangeWork(workload, segments, stage, grant, all);
        case PipelineTask task ->
            new ScanWork(
                workload,
                stage,
                grant.getOrigin(),
                ExchangeSink.of(task.sink(), segments).orElseThrow(),
                speeds);
        default -> new CommitWork(grant, all);
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Speeds speedsOf(Grant grant) {
    SpeedProfile told = grant.getSpeeds();
    return new Speeds(
        told.getLinkBytesPerSecond(),
        told.getStoreBytesPerSecond(),
        told.getReadsPerSecond(),
        told.getWritesPerSecond(),
        Duration.ofMillis(told.getLatencyMs()),
        told.getShare(),
        told.getScratchBuckets());
  }

  private static boolean readsAnExchange(PipelineTask task) {
    return task.source() instanceof ExchangeSource.Spec
        || task.source() instanceof MergeSource.ListedSpec
        || task.source() instanceof MergeSource.PartSpec;
  }

  private List<StoredObject> listed(Grant grant, Blob list) throws IOException {
    ByteString bytes = list.getInline();
    if (list.hasStored()) {
      int offset = Math.toIntExact(list.getStored().getOffset());
      bytes =
          bucket
              .get(Layout.jobFolder(grant.getLease().getJob()) + list.getStored().getName())
              .orElseThrow()
              .substring(offset, offset + Math.toIntExact(list.getStored().getLength()));
    }
    return SegmentList.parseFrom(bytes).getSegmentsList().stream()
        .map(each -> objectOf(each.getObject()))
        .toList();
  }

  static StoredObject objectOf(ObjectRef ref) {
    return new StoredObject(ref.getKey(), ref.getSize(), ref.getCrc32C(), ref.getRows());
  }

  static Object copyOf(Object code) throws IOException, ClassNotFoundException {
    return Objects.requireNonNull(
        Closures.deserialize(
            Closures.serialize(code, "A stage's code"), PlannedJob.class.getClassLoader()));
  }
}
