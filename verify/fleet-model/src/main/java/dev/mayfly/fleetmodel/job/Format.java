package dev.mayfly.fleetmodel.job;

/** How the clicks are stored. Only CSV has been compared with a fleet. */
public enum Format {
  /** The median host took 3.2 ns a byte, of which a tenth went on what any running task uses. */
  CSV("csv", 76, 1, 220),
  /** A task's position stays at a file's start until it has read that file. */
  GZIP("csv.gz", 27, 1, 450),
  /** The query needs three of the six columns. */
  PARQUET("parquet", 35, 0.4, 200);

  final String extension;
  final double bytesPerClick;
  final double partRead;

  /** To decode a click and add it to its group, once the code is compiled. */
  final double nanosPerClick;

  Format(String extension, double bytesPerClick, double partRead, double nanosPerClick) {
    this.extension = extension;
    this.bytesPerClick = bytesPerClick;
    this.partRead = partRead;
    this.nanosPerClick = nanosPerClick;
  }
}
