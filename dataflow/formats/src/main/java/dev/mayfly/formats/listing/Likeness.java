package dev.mayfly.formats.listing;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.file.FileKind;
import java.io.Serializable;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Says which neighbours in a folder are so alike that whatever is decided about the first, from its
 * key, holds for all. They also need the same ending, which gives their format.
 *
 * @param keys each must match all of their keys, or none
 * @param apart matches the start of a name that is like no other. It may look behind the name
 * @param signs a name that contains one is like no other
 */
public record Likeness(List<Pattern> keys, Pattern apart, List<String> signs)
    implements Serializable {
  /** A larger file is worth planning for by itself. */
  private static final long LARGEST_BYTES = 64 << 20;

  /** Equal for files that are alike. */
  record Kind(String folder, String ending, BitSet matches) {}

  public Likeness {
    keys = List.copyOf(keys);
    signs = List.copyOf(signs);
  }

  /** Null for a file that is like no other. */
  @Nullable Kind kindOf(InputFile file) {
    String key = file.key();
    int name = key.lastIndexOf('/') + 1;
    if (file.size() == 0
        || file.size() > LARGEST_BYTES
        || name == key.length()
        || apart.matcher(key).useTransparentBounds(true).region(name, key.length()).lookingAt()
        || signs.stream().anyMatch(sign -> key.indexOf(sign, name) >= 0)) {
      return null;
    }
    BitSet matches = new BitSet();
    for (int i = 0; i < keys.size(); i++) {
      matches.set(i, keys.get(i).matcher(key).matches());
    }
    return new Kind(key.substring(0, name), key.substring(FileKind.stem(key).length()), matches);
  }
}
