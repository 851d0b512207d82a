package dev.mayfly.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;

/**
 * The members that a folder belongs to. The file {@code owner} decides. Ratis has them in the first
 * entry of each term too, and those are made to agree before it starts, so to Ratis they never
 * change.
 */
final class StoredMembers {
  private static final Pattern THREE = Pattern.compile("\\[([^ ,]+), ([^ ,]+), ([^ ,]+)]");

  private StoredMembers() {}

  /** The settings to run with: those of three, if the folder has yet to grow to these five. */
  static LogSettings active(LogSettings wanted) throws IOException {
    if (wanted.members().size() != 5 || !Files.exists(file(wanted))) {
      return wanted;
    }
    Matcher stored = THREE.matcher(Files.readString(file(wanted)));
    if (!stored.find()) {
      return wanted;
    }
    List<String> three = List.of(stored.group(1), stored.group(2), stored.group(3));
    return three.contains(wanted.name()) && wanted.names().containsAll(three)
        ? wanted.among(three)
        : wanted;
  }

  /** Takes a folder that has no owner, and throws if it has another. */
  static void check(LogSettings settings) throws IOException {
    Path file = file(settings);
    if (!Files.exists(file)) {
      store(settings);
    } else if (!Files.readString(file).equals(owner(settings))) {
      throw new IOException("it belongs to " + Files.readString(file) + ", not " + owner(settings));
    }
  }

  static void store(LogSettings settings) throws IOException {
    SyncedFiles.replace(file(settings), owner(settings).getBytes(StandardCharsets.UTF_8));
  }

  private static Path file(LogSettings settings) {
    return settings.dir().resolve("owner");
  }

  private static String owner(LogSettings settings) {
    return settings.name() + " of " + settings.names() + " in format 1";
  }

  static boolean areListedIn(LogEntryProto entry, LogSettings settings) {
    List<RaftPeerProto> peers = entry.getConfigurationEntry().getPeersList();
    return peers.stream()
            .allMatch(
                peer -> peer.getPriority() == 0 && peer.getStartupRole() != RaftPeerRole.LISTENER)
        && namesIn(entry).equals(settings.names());
  }

  /** Whether an entry lists three of these five members. */
  static boolean haveOutgrown(LogEntryProto entry, LogSettings settings) {
    return entry.getConfigurationEntry().getPeersCount() == 3
        && settings.members().size() == 5
        && settings.names().containsAll(namesIn(entry));
  }

  private static List<String> namesIn(LogEntryProto entry) {
    return entry.getConfigurationEntry().getPeersList().stream()
        .map(peer -> peer.getId().toStringUtf8())
        .sorted()
        .toList();
  }

  /** Replaces a segment, all or nothing, by one whose entries list these members. */
  static void listIn(LogSegmentPath segment, LogSettings settings) throws IOException {
    RaftConfigurationProto.Builder members = RaftConfigurationProto.newBuilder();
    LocalRaft.peers(settings).forEach(peer -> members.addPeers(peer.getRaftPeerProto()));
    List<LogEntryProto> entries = new ArrayList<>();
    StoredLog.read(
        segment,
        CorruptionPolicy.EXCEPTION,
        entry ->
            entries.add(
                entry.hasConfigurationEntry()
                    ? entry.toBuilder().setConfigurationEntry(members).build()
                    : entry));
    int room =
        (1 << 20) + entries.stream().mapToInt(LogEntryProto::getSerializedSize).max().orElse(0);
    // Beside the segments, Ratis would take what a crash leaves for one of them.
    Path draft = settings.dir().resolve("segment.partial");
    Files.deleteIfExists(draft);
    try (var out =
        new SegmentedRaftLogOutputStream(
            draft.toFile(), false, Long.MAX_VALUE, room, ByteBuffer.allocateDirect(room))) {
      for (LogEntryProto entry : entries) {
        out.write(entry);
      }
    }
    SyncedFiles.moveOver(segment.getPath(), draft);
  }
}
