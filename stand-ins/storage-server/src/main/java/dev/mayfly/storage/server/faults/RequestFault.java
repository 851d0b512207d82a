package dev.mayfly.storage.server.faults;

/** What can happen to one request. */
public enum RequestFault {
  /** It is refused with 503, and not carried out. */
  SLOW_DOWN("slowDown"),
  /** It is carried out, but the reply is held back. An object's data stops halfway. */
  STALL("stall"),
  /** It is carried out, and the connection is cut. An object's data is cut halfway. */
  LOST_REPLY("lostReply"),
  /** The connection is cut, and the write is carried out later. Other requests are spared. */
  LATE_WRITE("lateWrite"),
  /** A POST is not carried out, and gets status 200 with an error as its body. */
  ERROR_IN_SUCCESS("errorInSuccess"),
  /** A POST is not carried out, and gets status 200 with only the start of its XML. */
  CUT_XML("cutXml");

  private final String label;

  RequestFault(String label) {
    this.label = label;
  }

  /** Its name in profiles, logs and statistics. */
  public String label() {
    return label;
  }

  static RequestFault named(String label) {
    for (RequestFault fault : values()) {
      if (fault.label.equals(label)) {
        return fault;
      }
    }
    throw new IllegalArgumentException("there is no setting named '" + label + "'");
  }
}
