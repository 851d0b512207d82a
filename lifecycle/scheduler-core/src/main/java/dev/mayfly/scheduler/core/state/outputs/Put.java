package dev.mayfly.scheduler.core.state.outputs;

import dev.mayfly.proto.PutScope;
import dev.mayfly.proto.SavedPut;
import dev.mayfly.proto.SavedPut.Phase;
import dev.mayfly.scheduler.api.PutRequest;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** A put that has begun and not ended. Only {@link Puts} changes it. */
final class Put {
  final String token;
  final String analyst;
  private final NavigableSet<String> names;

  long weight;
  Phase phase;
  long heardAtMs;
  List<String> overtook;

  Put(SavedPut saved) {
    token = saved.getToken();
    analyst = saved.getAnalyst();
    names = new TreeSet<>(saved.getScope().getNamesList());
    weight = PutRequest.weight(names);
    phase = saved.getPhase();
    heardAtMs = saved.getHeardAtMs();
    overtook = List.copyOf(saved.getOvertookList());
  }

  SavedPut save() {
    return SavedPut.newBuilder()
        .setToken(token)
        .setAnalyst(analyst)
        .setScope(PutScope.newBuilder().addAllNames(names))
        .setPhase(phase)
        .setHeardAtMs(heardAtMs)
        .addAllOvertook(overtook)
        .build();
  }

  /** Keeps only the folder that has all its names, which weighs next to nothing. */
  void widen() {
    String folder = names.first();
    for (String name : names) {
      while (!folder.isEmpty() && !(name + "/").startsWith(folder + "/")) {
        folder = folder.substring(0, Math.max(0, folder.lastIndexOf('/')));
      }
    }
    names.clear();
    names.add(folder);
    weight = PutRequest.weight(names);
  }

  boolean overlaps(Put other) {
    return names.size() > other.names.size()
        ? other.overlaps(this)
        : names.stream().anyMatch(other::touches);
  }

  /** Whether one of its names is this one, lies under it, or is a folder that it lies in. */
  boolean touches(String name) {
    String next = names.ceiling(name + "/");
    if (name.isEmpty() || (next != null && next.startsWith(name + "/"))) {
      return true;
    }
    for (int end = name.length(); end > 0; end = name.lastIndexOf('/', end - 1)) {
      if (names.contains(name.substring(0, end))) {
        return true;
      }
    }
    return names.contains("");
  }

  /** For messages. */
  String describe() {
    return "%s's put of '%s'%s"
        .formatted(analyst, names.first(), names.size() > 1 ? " and other files" : "");
  }
}
