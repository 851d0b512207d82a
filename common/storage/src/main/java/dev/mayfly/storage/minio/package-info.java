/** Safeguards against the ways in which MinIO differs from S3. */
package dev.mayfly.storage.minio;
