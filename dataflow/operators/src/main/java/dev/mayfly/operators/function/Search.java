package dev.mayfly.operators.function;

import com.google.re2j.Matcher;

/** Finds the matches of one pattern in one text. */
interface Search {
  /** Finds the first match at or after a place. */
  boolean find(int from);

  /** Where a group of the match starts, or -1 if it took no part. Group 0 is the whole match. */
  int start(int group);

  int end(int group);

  /** The search that takes any pattern and any text. */
  record Linear(Matcher matcher) implements Search {
    @Override
    public boolean find(int from) {
      return matcher.find(from);
    }

    @Override
    public int start(int group) {
      return matcher.start(group);
    }

    @Override
    public int end(int group) {
      return matcher.end(group);
    }
  }
}
