package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps in the bucket what each accepted loss has cost the catalog. The log forgets that as it
 * accepts the loss, and the leader or the operator's command may die before it is told.
 */
final class StoredReports {
  private static final int LONGEST_BYTES = 64 << 20;
  private static final String PREFIX = Layout.ROOT + "loss-reports/";

  private StoredReports() {}

  static void write(DiskWitness witness, long era, LossReport report, Runnable then) {
    if (report.lines().isEmpty()) {
      then.run();
    } else {
      ByteString text = ByteString.copyFromUtf8(String.join("\n", report.lines()));
      witness.run(new Effect.Put(PREFIX + era, text), _ -> then.run());
    }
  }

  /** Calls back with the lines about the loss that began an era, if there are any. */
  static void read(EntryCopies.Storage storage, long era, Consumer<List<String>> then) {
    storage.run(
        new Effect.Get(PREFIX + era, LONGEST_BYTES),
        got -> then.accept(((Event.Got) got).bytes().toStringUtf8().lines().toList()));
  }
}
