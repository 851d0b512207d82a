package dev.mayfly.scheduler.core.state.jobs;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.proto.SavedTask;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.core.state.catalog.Proposal;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a job's new stages the kept work that they would only repeat.
 *
 * <p>A worker is told nothing of a task but its JAR, its code, its number, range and payload, and
 * the lists of its inputs' segments. So a task inherits exactly if all of those are what they were.
 * A mended file, another snapshot of a table and another reading of the clock each change a payload
 * or code. That task then writes new segments, which changes the lists of all that it reaches.
 */
public final class Inheritance {
  private final Job job;
  private final KeptWork kept;
  private final Function<Stage, ByteString> listHash = Keeping.listHashes();

  /** A kept stage, and which of a new stage's planned tasks it has too. */
  private record Match(KeptStage stage, BitSet origins) {}

  private Inheritance(Job job, KeptWork kept) {
    this.job = job;
    this.kept = kept;
  }

  /**
   * Nothing shows whether a user's own code reads a clock or chance, so the user must say. Files
   * that were written for another catalog's table lie among that table's, and so suit no other.
   */
  public static boolean allows(JobSpec failed, JobSpec heir) {
    return sameBytes(failed.getJar(), heir.getJar())
        && Proposal.outsideTableOf(failed.getTransaction())
            .equals(Proposal.outsideTableOf(heir.getTransaction()))
        && (lengthOf(heir.getJar()) == 0 || heir.getResume().getRepeatable());
  }

  /** Adds planned stages to a job, with whatever they inherit. */
  @ForRules
  public static void addStages(Job job, List<StageSpec> specs) {
    int first = job.stages.size();
    specs.forEach(job::addStage);
    if (job.kept != null) {
      new Inheritance(job, job.kept).passOn(first);
    }
  }

  /** Goes through the stages from this one on, none of which has had a grant. */
  private void passOn(int first) {
    // An inherited plan adds stages meanwhile.
    for (int index = first; index < job.stages.size(); index++) {
      Stage stage = job.stages.get(index);
      // A commit stage is also told the tables' heads.
      if (!stage.spec.hasMerges() && !stage.spec.getCommits() && stage.ready()) {
        kept.stages.values().stream()
            .filter(
                old ->
                    sameCode(old.spec(), stage.spec)
                        && sameInputs(old, stage)
                        && planFits(old, stage))
            .map(old -> new Match(old, sameTasks(old, stage)))
            .filter(match -> !match.origins().isEmpty())
            .max(Comparator.comparingInt(match -> match.origins().cardinality()))
            .ifPresent(match -> take(match.stage(), match.origins(), stage));
      }
    }
    job.badRecords = job.findings.badRecordCount();
    Stage last = job.stages.getLast();
    boolean mayGrow = job.isOpen() || (last.taskCount == 1 && !last.finished() && !last.commits());
    if (kept.stages.isEmpty() || !mayGrow) {
      // No more stages can be planned.
      job.kept = null;
    }
  }

  private static boolean sameCode(StageSpec old, StageSpec now) {
    return sameBytes(old.getCode(), now.getCode())
        && old.getMinSplit() == now.getMinSplit()
        && old.getCommits() == now.getCommits()
        && old.getMerges().equals(now.getMerges());
  }

  private boolean sameInputs(KeptStage old, Stage stage) {
    return old.spec().getInputsCount() == stage.spec.getInputsCount()
        && old.saved().getInputHashesList().equals(stage.inputs().stream().map(listHash).toList());
  }

  /** A plan is inherited whole, and it knows stages by their numbers. */
  private boolean planFits(KeptStage old, Stage stage) {
    return old.saved().getPlanned() == 0
        || (old.number() == stage.index()
            && stage.equals(job.stages.getLast())
            && stage.taskCount == 1
            && plannedBy(old).size() == old.saved().getPlanned());
  }

  private Collection<KeptStage> plannedBy(KeptStage old) {
    return kept.stages
        .subMap(old.number() + 1, old.number() + 1 + old.saved().getPlanned())
        .values();
  }

  private static BitSet sameTasks(KeptStage old, Stage stage) {
    List<TaskSpec> planned = old.plannedTasks();
    BitSet same = new BitSet();
    for (int origin = 0; origin < Math.min(planned.size(), stage.taskCount); origin++) {
      TaskSpec was = planned.get(origin);
      Task task = stage.tasks.get(origin);
      same.set(
          origin,
          was.getStart() == task.start()
              && was.getEnd() == task.end
              && sameBytes(was.getPayload(), task.payload()));
    }
    return same;
  }

  private void take(KeptStage old, BitSet origins, Stage stage) {
    kept.remove(old);
    stage.needsMemoryMb = old.saved().getStage().getNeedsMemoryMb();
    Map<Integer, Integer> numbers = new HashMap<>();
    for (int index = 0; index < old.tasks().size(); index++) {
      SavedTask saved = old.tasks().get(index);
      if (origins.get(saved.getOrigin())) {
        Task task = stage.tasks.get(saved.getOrigin());
        if (index == saved.getOrigin()) {
          stage.weight -= task.weight;
          task.end = saved.getEnd();
          task.weight = saved.getWeight();
        } else {
          task =
              stage.add(
                  saved.getOrigin(),
                  saved.getStart(),
                  saved.getEnd(),
                  saved.getWeight(),
                  task.payload());
        }
        stage.weight += task.weight;
        task.inherit(saved);
        numbers.put(index, task.index());
      }
    }
    job.findings.inherit(kept.findings, old.number(), stage.index(), numbers);
    if (stage.merges != null) {
      takeMerges(kept.stages.get(old.number() + 1), stage.merges);
    }
    if (old.saved().getPlanned() > 0) {
      stage.plannedTheRest = true;
      plannedBy(old).forEach(planned -> job.addStage(planned.asPlanned()));
    }
  }

  /** Repeats, in their order, the finished merges that read only inherited segments. */
  private void takeMerges(@Nullable KeptStage old, Merges merges) {
    if (old == null || !sameCode(old.spec(), merges.stage().spec)) {
      return;
    }
    kept.remove(old);
    int first = 0;
    for (SavedMerge saved : old.saved().getStage().getMergesList()) {
      if (saved.getState() == SavedMerge.State.DONE
          && merges.free.keySet().containsAll(saved.getInputsList())) {
        List<Task> parts = merges.begin(saved.getInputsList(), saved.getParts()).tasks();
        for (int part = 0; part < parts.size(); part++) {
          parts.get(part).inherit(old.tasks().get(first + part));
        }
      }
      first += saved.getParts();
    }
  }

  private static boolean sameBytes(Blob one, Blob other) {
    return (one.hasStored() || other.hasStored())
        ? lengthOf(one) == lengthOf(other) && hashOf(one).equals(hashOf(other))
        : one.getInline().equals(other.getInline());
  }

  private static long lengthOf(Blob blob) {
    return blob.hasStored() ? blob.getStored().getLength() : blob.getInline().size();
  }

  private static ByteString hashOf(Blob blob) {
    return blob.hasStored()
        ? blob.getStored().getSha256()
        : Hashes.sliceOf(blob.getInline().toByteArray()).getSha256();
  }
}
