/**
 * The object store interface, a light S3 client, and the signing and TLS set-up that Mayfly's
 * processes share. Every worker loads this package, so it depends on {@code java.base} alone.
 */
package dev.mayfly.storage;
