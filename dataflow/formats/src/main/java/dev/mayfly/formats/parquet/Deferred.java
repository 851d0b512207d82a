package dev.mayfly.formats.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams that are opened together, at the first read of any. */
final class Deferred {
  interface Opener {
    List<InputStream> open() throws IOException;
  }

  private final Opener opener;
  private @Nullable List<InputStream> opened;

  Deferred(Opener opener) {
    this.opener = opener;
  }

  InputStream stream(int index) {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        return all().get(index).read();
      }

      @Override
      public int read(byte[] into, int at, int length) throws IOException {
        return all().get(index).read(into, at, length);
      }

      @Override
      public void close() throws IOException {
        if (opened != null) {
          opened.get(index).close();
        }
      }
    };
  }

  private List<InputStream> all() throws IOException {
    if (opened == null) {
      opened = opener.open();
    }
    return opened;
  }
}
