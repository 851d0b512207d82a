/** Buckets, objects and uploads as files. It knows nothing of HTTP. */
package dev.mayfly.storage.server.disk;
