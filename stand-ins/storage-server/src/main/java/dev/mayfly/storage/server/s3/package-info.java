/** The S3 protocol: authentication, request bodies, operations and their replies. */
package dev.mayfly.storage.server.s3;
