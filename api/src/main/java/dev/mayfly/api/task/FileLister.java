package dev.mayfly.api.task;

import java.io.IOException;
import java.util.List;

/** Lists users' files a page at a time. Thread-safe. */
@FunctionalInterface
public interface FileLister {
  /** As many files as S3 lists for one request. */
  int PAGE = 1000;

  /** For a store of which only a whole listing can be believed. */
  FileLister NONE =
      (prefix, _, _) -> {
        throw new BadInputException("this store can't list a part of '" + prefix + "'");
      };

  /**
   * The next files whose keys start with a prefix, in key order, or none if there are no more. In
   * another bucket, the prefix and all keys start with {@code s3://BUCKET/}.
   *
   * @param after the key above which to start
   * @param wanted how many are of use. There may be more or fewer
   */
  List<InputFile> list(String prefix, String after, int wanted) throws IOException;
}
