/** A light S3 client: its requests, reads, uploads and listings. */
package dev.mayfly.storage.s3;
