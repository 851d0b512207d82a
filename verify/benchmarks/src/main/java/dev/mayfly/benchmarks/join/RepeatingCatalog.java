package dev.mayfly.benchmarks.join;

import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;

/** Lists one location's files several times, for a job whose input would not fit on the disk. */
record RepeatingCatalog(Catalog stored, String repeated, int times) implements Catalog {
  @Override
  public List<InputFile> resolve(String location) throws IOException {
    return Collections.nCopies(location.equals(repeated) ? times : 1, stored.resolve(location))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) throws IOException {
    return stored.read(file, offset, length);
  }

  @Override
  public int slots() {
    return stored.slots();
  }

  @Override
  public Speeds speeds() {
    return stored.speeds();
  }
}
