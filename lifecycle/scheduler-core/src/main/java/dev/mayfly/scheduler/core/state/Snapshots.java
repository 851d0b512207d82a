package dev.mayfly.scheduler.core.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.Parser;
import dev.mayfly.proto.SavedJob;
import dev.mayfly.proto.SavedKeptStage;
import dev.mayfly.proto.SavedLease;
import dev.mayfly.proto.SavedStage;
import dev.mayfly.proto.SavedState;
import dev.mayfly.proto.SavedTask;
import dev.mayfly.proto.SavedWork;
import dev.mayfly.proto.SubmitTry;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.KeptStage;
import dev.mayfly.scheduler.core.state.jobs.KeptWork;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.keys.ForgottenStatements;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The state as bytes, laid out as snapshot.proto says. Equal states give equal bytes. */
public final class Snapshots {

  private Snapshots() {}

  /** Encodes a state. */
  public static void write(State state, OutputStream out) {
    SavedState.Builder saved = SavedState.newBuilder();
    if (state.level >= ForgottenStatements.LEVEL) {
      saved.setForgottenStatements(state.forgotten.save());
    }
    try {
      state
          .spentKeys()
          .save(saved)
          .setFormatVersion(state.level)
          .setLastToken(state.lastToken)
          .setForgottenUntilMs(state.forgottenUntilMs)
          .setJobs(state.jobs().size())
          .setMarkers(state.markers().save())
          .setStamp(state.stamp)
          .setPastMs(state.pastMs)
          .setSpending(state.spending().save())
          .setCatalog(state.catalog.save())
          .addAllDeparted(state.departed().save())
          .addAllDrains(state.drains().all())
          .addAllUsers(state.users.all())
          .addAllPuts(state.puts().save())
          .addAllResults(state.lineage.save())
          .addAllClosedTries(state.closedTries.all())
          .build()
          .writeDelimitedTo(out);
      for (Job job : state.jobs()) {
        save(job).writeDelimitedTo(out);
        for (Stage stage : job.stages) {
          for (Task task : stage.tasks) {
            task.save().writeDelimitedTo(out);
          }
        }
        if (job.kept != null) {
          writeTasks(job.kept, out);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decodes what {@link #write} wrote. */
  public static State read(InputStream bytes, Release reader) {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    SavedState saved = next(in, SavedState.parser());
    reader.requireReadable(saved.getFormatVersion());
    State state = new State(saved.getFormatVersion());
    state.lastToken = saved.getLastToken();
    state.markers().load(saved.getMarkers());
    state.stamp = saved.getStamp();
    state.pastMs = saved.getPastMs();
    state.spending().load(saved.getSpending());
    state.catalog = new Catalog(saved.getCatalog());
    state.departed().load(saved.getDepartedList());
    saved.getDrainsList().forEach(state.drains()::add);
    state.users = UserDirectory.EMPTY.with(saved.getUsersList());
    state.puts().load(saved.getPutsList());

    state.lineage.load(saved.getResultsList());
    saved.getClosedTriesList().forEach(state.closedTries::add);
    state.forgottenUntilMs = saved.getForgottenUntilMs();
    state.forgotten =
        new ForgottenStatements(saved.getForgottenStatements(), state.forgottenUntilMs);
    if (!saved.hasForgottenStatements()) {
      state.forgotten.barUntil(state.forgottenUntilMs);
    }
    for (int i = 0; i < saved.getJobs(); i++) {
      SavedJob savedJob = next(in, SavedJob.parser());
      Job job = load(savedJob);
      state.add(job);
      for (Stage stage : job.state.ended() ? List.<Stage>of() : job.stages) {
        for (int left = stage.taskCount; left > 0; left--) {
          load(next(in, SavedTask.parser()), stage, state);
        }
        if (stage.spec.hasMerges()) {
          stage.requireMerges().load(savedJob.getStages(stage.index()).getMergesList());
        }
      }
      if (savedJob.hasKept()) {
        job.kept = read(savedJob.getKept(), in);
        job.resumableWork().ifPresent(_ -> state.resumable.put(job.id(), job));
      }
    }
    state.spentKeys().load(saved);
    return state;
  }

  private static void writeTasks(KeptWork work, OutputStream out) throws IOException {
    for (KeptStage stage : work.stages.values()) {
      for (SavedTask task : stage.tasks()) {
        task.writeDelimitedTo(out);
      }
    }
  }

  private static KeptWork read(SavedWork saved, CodedInputStream in) {
    KeptWork work = new KeptWork(saved.getUntilMs(), saved.getSpec(), saved.getFindings());
    for (SavedKeptStage stage : saved.getStagesList()) {
      List<SavedTask> tasks = new ArrayList<>();
      while (tasks.size() < stage.getStage().getTasks()) {
        tasks.add(next(in, SavedTask.parser()));
      }
      work.add(new KeptStage(stage, tasks));
    }
    return work;
  }

  private static <T> T next(CodedInputStream in, Parser<T> parser) {
    try {
      in.resetSizeCounter();
      return parser.parseFrom(in.readByteArray(), ExtensionRegistryLite.getEmptyRegistry());
    } catch (IOException e) {
      throw new UncheckedIOException("the snapshot is damaged", e);
    }
  }

  private static SavedJob save(Job job) {
    SavedJob.Builder saved =
        SavedJob.newBuilder()
            .setReservation(job.reservation)
            .setState(job.state.name())
            .setReservedAtMs(job.reservedAtMs)
            .setSubmittedAtMs(job.submittedAtMs)
            .setEndedAtMs(job.endedAtMs)
            .setSpec(job.spec)
            .setPlanBytes(job.planBytes)
            .setEpoch(job.epoch)
            .setSeal(job.seal)
            .addAllFiles(job.files)
            .setPruned(job.pruned)
            .setBadRecords(job.badRecords)
            .setNotice(job.notice)
            .setCancelledBy(job.cancelledBy)
            .setCommit(job.commit)
            .setRejection(job.rejection)
            .setHoldsKey(job.holdsKey)
            .setHeir(job.heir)
            .setScratchBuckets(job.scratchBuckets)
            .setWorkDroppedAtMs(job.workDroppedAtMs)
            .setSwept(job.swept);
    job.tries.forEach(
        (id, released) -> saved.addTries(SubmitTry.newBuilder().setId(id).setReleased(released)));
    Arrays.stream(job.tallies).forEach(saved::addTallies);
    Arrays.stream(job.sources).forEach(saved::addSources);

    if (!job.findings.isEmpty()) {
      saved.setFindings(job.findings.toMessage());
    }
    if (job.failure != null) {
      saved.setFailure(job.failure);
    }
    job.answer().ifPresent(saved::setAnswer);
    if (job.kept != null) {
      saved.setKept(job.kept.save());
    }
    job.stages.forEach(stage -> saved.addStages(stage.save()));
    return saved.build();
  }

  private static Job load(SavedJob saved) {
    Job job = new Job(saved.getReservation(), saved.getReservedAtMs());
    job.state = JobState.valueOf(saved.getState());
    job.submittedAtMs = saved.getSubmittedAtMs();
    job.endedAtMs = saved.getEndedAtMs();
    job.spec = saved.getSpec();
    job.planBytes = saved.getPlanBytes();
    job.epoch = saved.getEpoch();
    job.seal = saved.getSeal();
    job.files = saved.getFilesList();
    job.swept = saved.getSwept();
    job.pruned = saved.getPruned();
    job.findings.load(saved.getFindings());
    job.badRecords = saved.getBadRecords();
    job.notice = saved.getNotice();
    job.cancelledBy = saved.getCancelledBy();
    job.commit = saved.getCommit();
    job.rejection = saved.getRejection();
    job.holdsKey = saved.getHoldsKey();
    job.heir = saved.getHeir();
    job.scratchBuckets = saved.getScratchBuckets();
    job.workDroppedAtMs = saved.getWorkDroppedAtMs();
    job.sources = saved.getSourcesList().stream().mapToLong(Long::longValue).toArray();
    saved.getTriesList().forEach(each -> job.tries.put(each.getId(), each.getReleased()));
    job.failure = saved.hasFailure() ? saved.getFailure() : null;
    job.answer = saved.hasAnswer() ? saved.getAnswer() : null;
    load(saved.getTalliesList(), job.tallies);
    for (SavedStage savedStage : saved.getStagesList()) {
      Stage stage = new Stage(job, job.stages.size(), savedStage.getSpec());
      stage.taskCount = savedStage.getTasks();
      stage.finishedCount = savedStage.getFinished();
      stage.weight = savedStage.getWeight();
      stage.covered = savedStage.getCovered();
      stage.startedAtMs = savedStage.getStartedAtMs();
      stage.lastEndedAtMs = savedStage.getLastEndedAtMs();
      load(savedStage.getTalliesList(), stage.tallies);
      stage.needsMemoryMb = savedStage.getNeedsMemoryMb();
      stage.plannedTheRest = savedStage.getPlannedTheRest();
      job.addStage(stage);
    }
    return job;
  }

  /** An older snapshot has fewer tallies. */
  private static void load(List<Long> saved, long[] tallies) {
    Arrays.setAll(tallies, i -> i < saved.size() ? saved.get(i) : 0);
  }

  private static void load(SavedTask saved, Stage stage, State state) {
    Task task =
        stage.add(
            saved.getOrigin(),
            saved.getStart(),
            saved.getEnd(),
            saved.getWeight(),
            saved.getPayload());
    task.setHead(saved.hasHead() ? saved.getHead() : null);
    task.segments.addAll(saved.getSegmentsList());
    stage.weigh(task.segments, 1);
    task.finished = saved.getFinished();
    saved.getMarksList().forEach(task::mark);
    task.charge = saved.getCharge();
    task.needsMemoryMb = saved.getNeedsMemoryMb();
    task.headMemoryMb = saved.getHeadMemoryMb();
    task.rollbacks = saved.getRollbacks();
    task.stalledMs = saved.getStalledMs();
    if (saved.hasLease()) {
      state.add(load(saved.getLease(), task));
    }
    if (saved.hasBackup()) {
      Lease backup = load(saved.getBackup(), task);
      backup.backup = true;
      state.add(backup);
    }
  }

  private static Lease load(SavedLease held, Task task) {
    Lease lease =
        new Lease(
            task,
            held.getToken(),
            held.getWorker(),
            held.getHost(),
            held.getMemoryMb(),
            held.getGrantedAtMs());
    lease.savedAtMs = held.getSavedAtMs();
    lease.startPosition = held.getStartPosition();
    return lease;
  }
}
