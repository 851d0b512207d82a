package dev.mayfly.scheduler.core.state.rules;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.protocol.LoggedSegments;
import dev.mayfly.scheduler.core.state.jobs.KeptFolders;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Whether a checkpoint from a live lease may become its task's head. */
final class CheckpointChecks {
  private CheckpointChecks() {}

  static Optional<String> problem(Lease lease, Commit commit) {
    Task task = lease.task();
    Checkpoint checkpoint = commit.getCheckpoint();
    CheckpointId head = task.headId();
    int sequence = head.getToken() == lease.token() ? head.getSequence() + 1 : 1;
    if (!checkpoint.getPredecessor().equals(head)
        || checkpoint.getId().getToken() != lease.token()
        || checkpoint.getId().getSequence() != sequence) {
      return Optional.of("a checkpoint does not follow the task's last one");
    }
    long position = checkpoint.getPosition();
    if (position < task.position() || position > task.end()) {
      return Optional.of(
          "a checkpoint's position %s is outside the unread range from %s to %s"
              .formatted(position, task.position(), task.end()));
    }
    if (commit.getKind() == Commit.Kind.FINISHED && position != task.end()) {
      return Optional.of(
          "a task finished at position %s, before its end at %s".formatted(position, task.end()));
    }
    if (!task.takesCuts(position, checkpoint.getCutsList())) {
      return Optional.of("a checkpoint cuts its task outside the unread range");
    }
    if (commit.getKind() == Commit.Kind.UNRECOGNIZED) {
      return Optional.of("a checkpoint is of an unknown kind");
    }
    if (checkpoint.getState().getInline().size() > Limits.INLINE_STATE) {
      return Optional.of(
          "a checkpoint holds over " + Limits.INLINE_STATE + " bytes of state inline");
    }
    if (LoggedSegments.bytesOf(checkpoint.getSegmentsList()) > LoggedSegments.ATTEMPT_BYTES) {
      return Optional.of(
          "a checkpoint holds over " + LoggedSegments.ATTEMPT_BYTES + " bytes of segments");
    }
    if (task.stage().equals(task.job().stages.getLast())
        && checkpoint.getSegmentsList().stream().anyMatch(ObjectRef::hasBundle)) {
      return Optional.of("a checkpoint of the last stage has a bundle, which no manifest can name");
    }
    return namesOnlyItsOwn(lease, checkpoint)
        ? PlanChecks.problem(task, commit)
        : Optional.of("a checkpoint names an object that its attempt neither wrote nor inherited");
  }

  /** Any other object may be dead already, and dead is permanent. */
  private static boolean namesOnlyItsOwn(Lease lease, Checkpoint checkpoint) {
    String attempt = Layout.attemptFolder(lease.token(), lease.worker());
    String folder = Layout.jobFolder(lease.task().job().id()) + attempt;
    String tableFolder = lease.task().job().tableFolder().map(own -> own + attempt).orElse(folder);
    Checkpoint head =
        Objects.requireNonNullElse(lease.task().head, Checkpoint.getDefaultInstance());
    Blob state = checkpoint.getState();
    if (state.hasStored()
        && !state.getStored().getName().startsWith(attempt)
        && !state.equals(head.getState())) {
      return false;
    }
    Set<ObjectRef> inherited = new HashSet<>(head.getKeptList());
    Set<String> whole = new HashSet<>(head.getKeptFoldersList());
    return checkpoint.getSegmentsList().stream()
            .allMatch(
                segment ->
                    segment.getKey().startsWith(folder) || segment.getKey().startsWith(tableFolder))
        && checkpoint.getFindings().getSetAsideList().stream()
            .flatMap(each -> each.getListsList().stream())
            .allMatch(list -> list.getKey().startsWith(folder))
        && KeptFolders.areInherited(checkpoint, head, folder)
        && checkpoint.getKeptList().stream()
            .allMatch(
                kept ->
                    kept.getKey().startsWith(folder)
                        || inherited.contains(kept)
                        || whole.contains(KeptFolders.folderOf(kept.getKey())));
  }

  /** Whether the checkpoint differs from the head in anything but its name. */
  static boolean showsProgress(Task task, Checkpoint checkpoint) {
    Checkpoint head = task.head;
    if (checkpoint.getPosition() > task.position() || checkpoint.getSegmentsCount() > 0) {
      return true;
    }
    return head != null
        && !(contentOf(head.getState()).equals(contentOf(checkpoint.getState()))
            && KeptFolders.contentOf(head).equals(KeptFolders.contentOf(checkpoint)));
  }

  private static ByteString contentOf(Blob state) {
    return state.hasStored() ? state.getStored().getSha256() : state.getInline();
  }
}
