package dev.mayfly.api.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes down the objects that a commit releases, however many they are. The scheduler deletes them
 * once every job that may read them has ended. A list is a segment with a heading and one key on
 * each line.
 */
public final class ReleaseLists {
  /** The first line of a list. */
  public static final String HEADING = "mayfly released 1";

  /** The longest list. */
  public static final int MOST_BYTES = 1 << 20;

  private final TaskContext context;
  private final List<String> lists = new ArrayList<>();
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();

  public ReleaseLists(TaskContext context) {
    this.context = context;
  }

  /**
   * Takes the key of an object that an earlier commit gave the table, and that its new head does
   * not reach.
   */
  public void add(String key) throws IOException {
    byte[] line = ("\n" + key).getBytes(UTF_8);
    if (HEADING.length() + lines.size() + line.length > MOST_BYTES) {
      endList();
    }
    lines.writeBytes(line);
  }

  /** Returns the keys of the lists, of which there is at least one. */
  public List<String> finish() throws IOException {
    endList();
    return List.copyOf(lists);
  }

  private void endList() throws IOException {
    ObjectWriter list = context.createSegment("released");
    list.write(HEADING.getBytes(UTF_8));
    lines.writeTo(list);
    lines.reset();
    lists.add(list.finish(0).key());
  }
}
