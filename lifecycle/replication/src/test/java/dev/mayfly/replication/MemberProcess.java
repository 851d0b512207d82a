package dev.mayfly.replication;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A member in a process of its own that, while it leads, appends and prints what was done. */
final class MemberProcess {
  private MemberProcess() {}

  /** Arguments: folder, name, bytes in an entry, then each member as "name host port". */
  public static void main(String[] args) throws Exception {
    List<Member> members = new ArrayList<>();
    for (String member : List.of(args).subList(3, args.length)) {
      members.add(AddressBook.parse(member));
    }
    Ledger ledger = new Ledger();
    LogTuning tuning = new LogTuning(LogTuning.DEFAULT.electionTimeout(), 50_000, 64 << 20, 0);
    ReplicatedLog log =
        ReplicatedLog.open(
            new LogSettings(
                args[1], members, Path.of(args[0]), "127.0.0.1", "secret", null, tuning),
            ledger);
    ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
    for (int count = 0; ledger.failure == null && parent.isAlive(); count++) {
      String text = args[1] + count;
      byte[] entry =
          Arrays.copyOf(text.getBytes(StandardCharsets.UTF_8), Integer.parseInt(args[2]));
      if (log.append(ledger.leadingTerm, entry).join() == AppendOutcome.DONE) {
        System.out.println(text);
      }
      Thread.sleep(5);
    }
    System.out.println("failed: " + ledger.failure);
    System.exit(1);
  }
}
