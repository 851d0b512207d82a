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
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds out which versions at an output path have all their files. Thread-safe. */
record OutputSurvey(ObjectStore store) {
  /**
   * Looks at these jobs' versions and at tombstones, and at others until it has found a whole one.
   */
  Event.Surveyed survey(String path, List<String> jobs) throws IOException {
    List<ManifestKey> whole = new ArrayList<>();
    List<ManifestKey> broken = new ArrayList<>();
    List<ManifestKey> unread = new ArrayList<>();
    for (ManifestKey key : new Manifests(store).keys(path).reversed()) {
      if (whole.isEmpty() || key.isTombstone() || jobs.stream().anyMatch(key::isBy)) {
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

  private boolean hasItsFiles(ManifestKey key) throws IOException {
    Manifest manifest = new Manifests(store).read(key);
    Map<String, Long> listed =
        store.list(Layout.jobFolder(manifest.job())).stream()
            .collect(toMap(ObjectInfo::key, ObjectInfo::size));
    for (Manifest.DataFile file : manifest.objects()) {
      // A store that is healing can leave an object out of a listing, so a miss is asked by name.
      Long size = listed.get(file.key());
      if ((size != null ? size : store.head(file.key()).map(ObjectInfo::size).orElse(-1L))
          != file.size()) {
        return false;
      }
    }
    return true;
  }
}
