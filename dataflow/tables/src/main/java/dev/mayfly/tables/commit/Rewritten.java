package dev.mayfly.tables.commit;

import java.io.Serializable;
import java.util.List;

/**
 * What a change of single rows has made besides its first input to the commit stage.
 *
 * @param inputs the stage's other inputs that are the statement's
 * @param absorbed the keys of its files of new rows that went into the rewritten files
 */
public record Rewritten(List<Integer> inputs, List<String> absorbed) implements Serializable {
  public static final Rewritten NOTHING = new Rewritten(List.of(), List.of());
}
