package dev.mayfly.worker.task;

import dev.mayfly.proto.Grant;
import dev.mayfly.protocol.Layout;

/** What an attempt reads through. It may be in use before the grant, for {@link NextInput}. */
final class Intake {
  final StorageDelay delay;
  final Activity activity;
  final Reads reads;
  final LogSpace log;
  final UnsentFindings findings = new UnsentFindings();

  Intake(Sandbox sandbox, Grant grant) {
    delay =
        new StorageDelay(
            grant.getFastestBytesPerSecond(),
            grant.getQuickestAnswerMs(),
            grant.getSpeeds().getLatencyMs(),
            sandbox.store().sentBytes());
    activity = new Activity(delay);
    log = new LogSpace(grant);
    reads = new Reads(sandbox.store(), Layout.jobFolder(grant.getLease().getJob()), activity, log);
  }
}
