/** Fetches ranges of files before a scan needs them. It knows nothing of their formats. */
package dev.mayfly.formats.ahead;
