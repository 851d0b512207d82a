package dev.mayfly.scheduler.server.chores;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MarkerListingTest {
  @Test
  void theMarkersOfTwoDisksAreNeverShownTogether() throws IOException {
    MarkerKey confirmed = new MarkerKey(2, "62d88d0d0022", 7);
    var onRightDisk = new ObjectInfo(confirmed.toString(), 0, "etag");
    var onOldDisk = new ObjectInfo(new MarkerKey(3, "62d88d0d0022", 8).toString(), 0, "etag");
    Iterator<List<ObjectInfo>> listings =
        List.of(List.of(onOldDisk), List.of(onRightDisk)).iterator();
    ObjectStore swapped =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, _) ->
                    method.getName().equals("head") ? Optional.of(onRightDisk) : listings.next());

    assertThat(ChoreRunner.markers(swapped, confirmed)).containsOnlyKeys(confirmed.toString());
  }
}
