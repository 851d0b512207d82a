/**
 * Tables of users' files. {@link dev.mayfly.formats.TableFiles} plans tasks, {@link
 * dev.mayfly.formats.TableFormat} scans one task's range, and {@link
 * dev.mayfly.formats.OutputFormat} writes results. The subpackages are internal, and load a library
 * only when a file needs it.
 */
package dev.mayfly.formats;
