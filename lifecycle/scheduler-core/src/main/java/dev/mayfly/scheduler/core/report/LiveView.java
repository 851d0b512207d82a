package dev.mayfly.scheduler.core.report;

import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import org.jspecify.annotations.Nullable;

/** What a member knows of a job beyond the applied state. */
public interface LiveView {
  /** The view of a member that does not lead. */
  LiveView NONE =
      new LiveView() {
        @Override
        public Progress progress(Stage stage) {
          return new Progress(0, 0);
        }

        @Override
        public @Nullable Wait waitOf(Job job) {
          return null;
        }
      };

  /**
   * A stage's running attempts, in units of task weight.
   *
   * @param unsaved done since their last checkpoints
   * @param speed done each second by all of them
   */
  record Progress(double unsaved, double speed) {}

  /** What a submitted job can stand still for. */
  enum Stall {
    SLOT,
    WORKERS,
    STORAGE
  }

  /**
   * Why a job waits.
   *
   * @param reason completes "it waits for"
   * @param stall null if it is only slowed, or is not yet submitted
   */
  record Wait(String reason, @Nullable Stall stall) {}

  Progress progress(Stage stage);

  @Nullable Wait waitOf(Job job);
}
