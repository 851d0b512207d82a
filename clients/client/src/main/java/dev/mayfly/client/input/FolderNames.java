package dev.mayfly.client.input;

import dev.mayfly.client.Parallel;
import dev.mayfly.storage.RangeLister;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The first names in the folders of one listing. The store is asked for each folder once. */
final class FolderNames {
  private static final int AT_ONCE = 32;

  private final RangeLister store;
  private final Map<String, List<String>> known = new HashMap<>();

  FolderNames(RangeLister store) {
    this.store = store;
  }

  /** One list for each folder, as {@link RangeLister#firstNames} gives it. */
  List<List<String>> in(List<String> folders) throws IOException {
    List<String> unknown = folders.stream().filter(folder -> !known.containsKey(folder)).toList();
    List<List<String>> found = Parallel.map(unknown, AT_ONCE, store::firstNames);
    for (int at = 0; at < unknown.size(); at++) {
      known.put(unknown.get(at), found.get(at));
    }
    return folders.stream().map(folder -> known.getOrDefault(folder, List.of())).toList();
  }
}
