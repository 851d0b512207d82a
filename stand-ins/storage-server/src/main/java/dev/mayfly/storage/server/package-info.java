/** The bundled store: a subset of S3 on one node, which syncs before it answers. */
package dev.mayfly.storage.server;
