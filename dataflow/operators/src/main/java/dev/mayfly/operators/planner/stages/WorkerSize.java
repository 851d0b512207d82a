package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.planner.estimates.Costs;
import java.io.Serializable;

/**
 * Asks for small workers where a job mostly waits for its links. A function of 1 GB has the link of
 * one of 2 GB, and half of its core and its price. The leader moves up a stage that turns out to
 * need more.
 */
public final class WorkerSize implements Serializable {
  private static final long serialVersionUID = 1;

  /** A smaller function's share of a core leaves none to spare for compiling and saving. */
  private static final int SMALL_MB = 1024;

  private static final double SMALL_CORES = SMALL_MB / 1769.0;

  /** Small workers start and end a job a few seconds more slowly, which only a long scan hides. */
  private static final double LEAST_SCAN_SECONDS = 20;

  /** Other work goes at half speed on them, so it may be only this part of the scans' time. */
  private static final double OTHER_WORK = 0.05;

  private final Costs costs;
  private final int slots;
  private double linkSeconds;
  private double otherSeconds;
  private boolean settled;

  public WorkerSize(Costs costs, int slots) {
    this.costs = costs;
    this.slots = slots;
  }

  /** Weighs a stage of the trial round. */
  void note(Flow flow, Sink.Spec sink) {
    if (!settled) {
      flow.scanned()
          .ifPresent(
              table -> {
                double seconds =
                    (double) table.weight() * costs.perByte() / Math.min(flow.width(), slots);
                if (flow.onlyReduces(sink) && table.isPlainText()) {
                  linkSeconds += seconds;
                } else {
                  otherSeconds += seconds;
                }
              });
    }
  }

  /** Call once the trial round has met every scan. */
  public WorkerSize settle() {
    settled = true;
    return this;
  }

  /** The part of a core that a short stage after the scans will have. */
  public double cores() {
    return suitsSmall(0) ? SMALL_CORES : 1;
  }

  private boolean suitsSmall(double moreSeconds) {
    return linkSeconds >= LEAST_SCAN_SECONDS
        && otherSeconds + moreSeconds <= OTHER_WORK * linkSeconds;
  }

  /**
   * A short stage stays on the scan's workers, since starting and warming others would take longer
   * than their cores save. Only an exchange that was measured has a weight to judge by.
   */
  TaskGraph.Stage appliedTo(TaskGraph.Stage stage, boolean scans) {
    double weight = stage.tasks().stream().mapToDouble(task -> (double) task.weight()).sum();
    double seconds = weight * costs.perByte() / Math.clamp(stage.tasks().size(), 1, slots);
    return suitsSmall(scans ? 0 : seconds) ? stage.withMemoryMb(SMALL_MB) : stage;
  }
}
