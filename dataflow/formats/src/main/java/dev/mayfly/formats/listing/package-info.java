/**
 * Tables with too many files to name. Workers list them for the client, which holds only runs of
 * like files, and each scan lists its own runs again. It reaches the store only through a {@code
 * FileLister}.
 */
package dev.mayfly.formats.listing;
