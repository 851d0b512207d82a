package dev.mayfly.scheduler.core.state.rules;

import static dev.mayfly.protocol.OutputSites.readable;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.List;
import java.util.Optional;

/** Who may publish at a path, or remove what is there. It is asked at a reservation and a seal. */
public final class PathRules {
  private PathRules() {}

  /** Why a path can't be reserved, if it can't. */
  static Optional<Refusal> reservationProblem(State state, ReserveJob request) {
    if (request.getOutput().isEmpty()) {
      return Optional.empty();
    }
    for (Job other : mayClash(state, request) ? state.activeJobs() : List.<Job>of()) {
      String wanted = request.getOutput() + "/";
      String held = other.output() + "/";
      if (held.startsWith(wanted) || wanted.startsWith(held)) {
        return refusal(
            Reason.CONFLICT,
            "the output path '%s' is taken: %s's job %s is writing to '%s'"
                .formatted(request.getOutput(), other.analyst(), other.id(), other.output()));
      }
      if (wouldBothFound(request, other.reservation)) {
        return refusal(
            Reason.CONFLICT,
            "the folder '%s' is taken: %s's job %s is writing to '%s'"
                .formatted(
                    commonFolder(wanted, held), other.analyst(), other.id(), other.output()));
      }
    }
    PublishedVersion newest = state.newestAt(request);
    if (newest.getRemoved() && readable(request.getSeen()) > 0) {
      // The look found an output, so it did not ask whose the folder is.
      return Optional.of(
          new Refusal(Reason.OVERLOADED, "'" + request.getOutput() + "' was just removed", 1));
    }
    return problem(request, newest).or(() -> versionProblem(request, newest.getVersion()));
  }

  private static boolean mayClash(State state, ReserveJob request) {
    String path = request.getOutput();
    String topFolder = path.substring(0, path.indexOf('/') + 1);
    return state.activeByPath.anyNestsWith(path)
        || (request.getSeen().hasFolder()
            && !topFolder.isEmpty()
            && state.activeByPath.anyStartsWith(topFolder));
  }

  /** Anyone can store a file with any version in its name. The last is kept for a removal. */
  static Optional<Refusal> versionProblem(ReserveJob job, long newest) {
    long last = job.getRemove() ? ManifestKey.MAX_VERSION : ManifestKey.MAX_VERSION - 1;
    if (newest < last) {
      return Optional.empty();
    }
    return refusal(
        Reason.CONFLICT,
        "the output path '%s' has no version left after %s; use another path"
            .formatted(job.getOutput(), newest));
  }

  /**
   * Whether two analysts' new outputs share a folder that either found empty. The look before each
   * seal could miss the other's manifest, so they may not run at once.
   */
  private static boolean wouldBothFound(ReserveJob one, ReserveJob other) {
    return one.getSeen().hasFolder()
        && other.getSeen().hasFolder()
        && !one.getAnalyst().equals(other.getAnalyst())
        && commonFolder(one.getOutput(), other.getOutput()).length()
            > Math.min(one.getSeen().getFolder().length(), other.getSeen().getFolder().length());
  }

  private static String commonFolder(String one, String other) {
    int slash = one.lastIndexOf('/');
    while (slash >= 0 && !other.regionMatches(0, one, 0, slash + 1)) {
      slash = one.lastIndexOf('/', slash - 1);
    }
    return one.substring(0, slash + 1);
  }

  /** Why a job may not publish over what its path holds, or into its folder, if it may not. */
  static Optional<Refusal> problem(ReserveJob job, PublishedVersion seen) {
    if (!seen.getObstacle().isEmpty()) {
      return refusal(Reason.CONFLICT, seen.getObstacle());
    }
    if (readable(seen) == 0) {
      return job.getRemove()
          ? refusal(Reason.NOT_FOUND, "nothing is published at '" + job.getOutput() + "'")
          : folderProblem(job, seen).or(() -> outdatedProblem(job, 0));
    }
    if (!job.getReplace()) {
      return refusal(
          Reason.CONFLICT,
          "the output path '%s' is taken: it holds version %s; add --replace to publish a new one"
              .formatted(job.getOutput(), seen.getVersion()));
    }
    if (!job.getAdmin() && !seen.getOwner().equals(job.getAnalyst())) {
      return refusal(
          Reason.FORBIDDEN,
          "the output at '%s' belongs to %s".formatted(job.getOutput(), seen.getOwner()));
    }
    return outdatedProblem(job, seen.getVersion());
  }

  private static Optional<Refusal> folderProblem(ReserveJob job, PublishedVersion seen) {
    if (!seen.hasFolderOwner()
        || job.getAdmin()
        || seen.getFolderOwner().equals(job.getAnalyst())) {
      return Optional.empty();
    }
    return refusal(
        Reason.FORBIDDEN,
        "the folder of outputs '%s' belongs to %s, and a result at '%s' would add rows to that table; publish it elsewhere, or ask an operator to name the folder in --shared-folders"
            .formatted(seen.getFolder(), seen.getFolderOwner(), job.getOutput()));
  }

  /** The leader's decision to run a job may rest on the version that the job would replace. */
  static Optional<Refusal> overtakenProblem(ReserveJob job, PublishedVersion seen) {
    if (!job.hasJudgedVersion() || readable(seen) <= job.getJudgedVersion()) {
      return Optional.empty();
    }
    return refusal(
        Reason.OUTDATED,
        "the job was to replace %s of '%s', which now holds %s; submit it again"
            .formatted(version(job.getJudgedVersion()), job.getOutput(), version(readable(seen))));
  }

  /** Publishing on top of any version but the one that the job read would undo that version. */
  public static Optional<Refusal> outdatedProblem(ReserveJob job, long newest) {
    if (!job.hasReadVersion() || job.getReadVersion() == newest) {
      return Optional.empty();
    }
    String problem =
        job.getRemove()
            ? "the removal was meant for %s of '%s', which now holds %s"
            : "the job read %s of '%s', which now holds %s, so replacing it would lose rows";
    return refusal(
        Reason.OUTDATED,
        problem.formatted(version(job.getReadVersion()), job.getOutput(), version(newest)));
  }

  private static String version(long number) {
    return number == 0 ? "no version" : "version " + number;
  }

  private static Optional<Refusal> refusal(Reason reason, String message) {
    return Optional.of(new Refusal(reason, message));
  }
}
