package dev.mayfly.tables.commit;

/** The properties that the table of a materialized view has. Every later release reads them. */
public final class ViewProperties {
  /** Its query and columns, as a view's are stored. */
  public static final String DEFINITION = "mayfly.view.definition";

  /** The release that last refreshed it. No other reads its parts. */
  public static final String RELEASE = "mayfly.view.release";

  /** The time zone of that refresh. */
  public static final String TIME_ZONE = "mayfly.view.time-zone";

  /** The size, the CRC-32C and the key of the index of its parts, with spaces between them. */
  public static final String INDEX = "mayfly.view.index";

  /** The keys of that index and of its parts, one a line, so that any release can delete them. */
  public static final String OBJECTS = "mayfly.view.objects";

  /** Changes whenever a refresh finds nothing to do, so that no older one commits after it. */
  public static final String CONFIRMATION = "mayfly.view.confirmation";

  private ViewProperties() {}
}
