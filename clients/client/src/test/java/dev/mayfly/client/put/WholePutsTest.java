package dev.mayfly.client.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.files.Uploads;
import dev.mayfly.client.files.Uploads.Others;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table holds all of a put's files or none, and a put hides no file that was there. */
class WholePutsTest {
  private static final String JOURNAL = "_mayfly/puts/changing/";

  private final MemoryStore store = new MemoryStore();

  @TempDir Path scratch;

  @Test
  void aPutThatStoppedHalfwayIsRefusedUntilAnotherCoversIt() throws IOException {
    Uploads.put(store, folder("t/old/x.csv"), "");
    dieWhileChanging("t/new/a.csv", "t/new/b.csv");
    Uploads.put(store, folder("new/b.csv", "new/c.csv"), "t");

    assertThat(resolve(store, "t/o*")).containsExactly("t/old/x.csv");
    assertThatThrownBy(() -> resolve(store, "{t,u}/*"))
        .hasMessageContainingAll("has not finished", "t/new/a.csv");

    Uploads.put(store, folder("a.csv", "b.csv"), "t/new");
    assertThat(resolve(store, "t")).hasSize(4);
  }

  @Test
  void replacingTheFolderEndsTheRefusalToo() throws IOException {
    dieWhileChanging("t/a.csv", "t/b.csv");
    Uploads.put(store, folder("c.csv"), "t", Others.DELETE);
    assertThat(resolve(store, "t")).containsExactly("t/c.csv");
  }

  @Test
  void aPutThatBeginsAndEndsDuringAListingIsSeenWhole() throws IOException {
    AtomicBoolean overlapped = new AtomicBoolean();
    Path local = folder("a.csv", "z.csv");
    ObjectStore racing =
        listingBy(
            prefix -> {
              if (!prefix.equals("t/") || overlapped.getAndSet(true)) {
                return store.list(prefix);
              }
              Uploads.put(store, local, "t");
              return store.list("t/z");
            });

    assertThat(resolve(racing, "t")).containsExactly("t/a.csv", "t/z.csv");
    assertThat(overlapped).isTrue();
  }

  @Test
  void aViewThatWasTakenAheadMissesNoLaterPut() throws IOException {
    store.put("t/old.csv", new byte[1]);
    StoreCatalog catalog = new StoreCatalog(store, 1);
    assertThatThrownBy(
            () ->
                catalog.inOneState(
                    state -> {
                      state.resolve("t/old.csv");
                      dieWhileChanging("t/a.csv", "t/b.csv");
                      return state.resolve("t");
                    }))
        .hasMessageContaining("has not finished");
  }

  @Test
  void aQueryWaitsForAPutThatIsAboutToEnd() throws IOException {
    dieWhileChanging("t/a.csv", "t/b.csv");
    AtomicInteger looks = new AtomicInteger();
    ObjectStore finishing =
        listingBy(
            prefix -> {
              if (prefix.equals(JOURNAL) && looks.incrementAndGet() == 3) {
                store.put("t/b.csv", new byte[1]);
                new PutJournal(store).end("killed");
              }
              return store.list(prefix);
            });

    assertThat(resolve(finishing, "t")).containsExactly("t/a.csv", "t/b.csv");
  }

  @Test
  void endedEntriesAreForgottenOnceNoTryOfThemCanArrive() throws IOException {
    store.put(JOURNAL + "old", KeyList.encode(Set.of("t/a.csv")));
    store.put(JOURNAL + "old.1000", new byte[0]);
    Uploads.put(store, folder("a.csv", "b.csv"), "t");
    Uploads.put(store, folder("c.csv"), "t");

    assertThat(store.list(JOURNAL)).hasSize(4).noneMatch(each -> each.key().contains("old"));
  }

  @Test
  void aNameIsNeverBothAFileAndAFolder() throws IOException {
    Uploads.put(store, folder("x.csv"), "sales/a.csv");
    Uploads.put(store, folder("b.csv"), "sales");
    Path file = folder("a.csv").resolve("a.csv");
    String both = "both a file and a folder";

    assertThatThrownBy(() -> Uploads.put(store, file, "sales")).hasMessageContaining(both);
    assertThatThrownBy(() -> Uploads.put(store, folder("a.csv", "c.csv"), "sales"))
        .hasMessageContainingAll(both, "sales/a.csv/x.csv");
    assertThatThrownBy(() -> Uploads.put(store, file, "sales/b.csv/d")).hasMessageContaining(both);
    assertThatThrownBy(() -> Uploads.put(store, folder("b.csv/y.csv", "c.csv"), "sales"))
        .hasMessageContaining(both);
    assertThatThrownBy(() -> Uploads.put(store, folder("_mayfly"), "")).hasMessageContaining(both);
    assertThat(resolve(store, "sales")).containsExactly("sales/a.csv/x.csv", "sales/b.csv");

    Uploads.put(store, folder("a.csv", "b.csv/y.csv"), "sales", Others.DELETE);
    assertThat(resolve(store, "sales")).containsExactly("sales/a.csv", "sales/b.csv/y.csv");
  }

  /** Leaves what a put of 0.3.0 does that is killed once the first of its files has appeared. */
  private void dieWhileChanging(String... keys) throws IOException {
    store.put(JOURNAL + "killed", KeyList.encode(Set.of(keys)));
    store.put(keys[0], new byte[1]);
  }

  private interface Lister {
    List<ObjectInfo> list(String prefix) throws IOException;
  }

  private ObjectStore listingBy(Lister lister) {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("list")
                ? lister.list((String) arguments[0])
                : method.invoke(store, arguments);
    Class<?>[] types = {ObjectStore.class};
    return (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler);
  }

  private static List<String> resolve(ObjectStore store, String location) throws IOException {
    return new StoreCatalog(store, 1).resolve(location).stream().map(file -> file.key()).toList();
  }

  private Path folder(String... files) throws IOException {
    Path folder = Files.createTempDirectory(scratch, "local");
    for (String name : files) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.writeString(folder.resolve(name), name);
    }
    return folder;
  }
}
