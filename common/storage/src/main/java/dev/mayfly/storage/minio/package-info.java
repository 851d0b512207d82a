/** Safeguards against the ways in which MinIO differs from S3, behind {@code MinioStore}. */
package dev.mayfly.storage.minio;
