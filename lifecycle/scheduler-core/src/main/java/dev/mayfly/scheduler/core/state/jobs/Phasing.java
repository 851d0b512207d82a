package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.Findings;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.SetAside;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TablePart;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import java.util.List;

/** Where the stages and findings of a job that is submitted in phases belong. */
public final class Phasing {
  private Phasing() {}

  /** Stages of a job's latest phase, with their inputs numbered as the job numbers them. */
  public static List<StageSpec> placed(Job job, List<StageSpec> stages) {
    int start = job.phaseStart();
    return start == 0
        ? stages
        : stages.stream()
            .map(
                stage ->
                    stage.toBuilder()
                        .clearInputs()
                        .addAllInputs(stage.getInputsList().stream().map(at -> start + at).toList())
                        .build())
            .toList();
  }

  /**
   * Each statement has a table's whole limit on bad records, and each phase numbers its own from
   * zero.
   */
  public static Findings apart(Job job, Findings found) {
    int offset = job.spec.getPhases().getNumber() * Limits.COMMIT_INPUTS;
    if (offset == 0) {
      return found;
    }
    Findings.Builder own = found.toBuilder().clearSetAside();
    for (SetAside each : found.getSetAsideList()) {
      TablePart part = each.getPart();
      own.addSetAside(
          each.toBuilder()
              .setPart(part.toBuilder().setDeclaration(part.getDeclaration() + offset)));
    }
    return own.build();
  }

  /** Whether a phase has been planned from what a stage wrote, or may be at this moment. */
  public static boolean isBuiltOn(Stage stage) {
    return stage.index() < stage.job().phaseStart() || stage.job().awaitsPhase();
  }

  /**
   * Whether a failure is about an object that an earlier phase wrote. Planners and scans read those
   * as they read any table's files, so they report a lost one as bad input. An error in a value has
   * a name.
   */
  public static boolean isALossOfItsOwn(Job job, JobFailure failure) {
    String message = failure.getMessage();
    return job.spec.hasPhases()
        && failure.getErrorName().isEmpty()
        && message.contains(Layout.ROOT)
        && job.stages.stream()
            .filter(Phasing::isBuiltOn)
            .flatMap(stage -> stage.tasks.stream())
            .flatMap(Task::objects)
            .map(KeptFolders::folderOf)
            .anyMatch(message::contains);
  }

  /** The stages of a stage's phase, from that one on. */
  static List<Stage> restOfPhase(Stage stage) {
    List<Stage> all = stage.job().stages;
    int end =
        stage.job().spec.getPhases().getStartsList().stream()
            .filter(start -> start > stage.index())
            .findFirst()
            .orElse(all.size());
    return all.subList(stage.index(), end);
  }
}
