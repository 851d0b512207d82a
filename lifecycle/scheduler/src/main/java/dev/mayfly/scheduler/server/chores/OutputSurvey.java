package dev.mayfly.scheduler.server.chores;

import static java.util.stream.Collectors.toMap;

import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.manifest.NotAManifestException;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ReadDeniedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds out which versions at an output path have all their files. Thread-safe. */
record OutputSurvey(ObjectStore store) {
  List<String> paths() throws IOException {
    Set<String> paths = new LinkedHashSet<>();
    store.browse(
        "",
        key -> {
          if (!key.startsWith(Layout.ROOT)) {
            ManifestKey.parse(key).ifPresent(manifest -> paths.add(manifest.path()));
          }
        });
    return List.copyOf(paths);
  }

  /**
   * Looks at these jobs' versions and at tombstones, and at others until it has found a whole one.
   */
  Event.Surveyed survey(String path, List<String> jobs) throws IOException {
    Set<String> wanted = Set.copyOf(jobs);
    List<ManifestKey> whole = new ArrayList<>();
    List<ManifestKey> broken = new ArrayList<>();
    List<ManifestKey> unread = new ArrayList<>();
    for (ManifestKey key : new Manifests(store).keys(path).reversed()) {
      if (whole.isEmpty() || key.isTombstone() || wanted.contains(key.job())) {
        try {
          (key.isTombstone() || hasItsFiles(key) ? whole : broken).add(key);
        } catch (NotAManifestException | DamagedObjectException mayYetBeRepaired) {
          // It is neither deleted nor published again.
        }
      } else {
        unread.add(key);
      }
    }
    return new Event.Surveyed(whole, broken, unread);
  }

  /** What looks like a manifest may lie in an archive that is none of the cluster's business. */
  Event.Surveyed surveyIfAllowed(String path) throws IOException {
    try {
      return survey(path, List.of());
    } catch (ReadDeniedException denied) {
      return new Event.Surveyed(List.of(), List.of());
    }
  }

  private boolean hasItsFiles(ManifestKey key) throws IOException {
    Manifest manifest = new Manifests(store).read(key);
    Map<String, ObjectInfo> listed =
        store.list(Layout.jobFolder(manifest.job())).stream()
            .collect(toMap(ObjectInfo::key, object -> object));
    for (Manifest.DataFile file : manifest.objects()) {
      // A store that is healing can leave an object out of a listing, so a miss is asked by name.
      ObjectInfo found =
          listed.containsKey(file.key())
              ? listed.get(file.key())
              : store.head(file.key()).orElse(null);
      if (found == null || found.size() != file.size()) {
        return false;
      }
    }
    return true;
  }
}
