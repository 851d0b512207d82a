/** AWS Signature Version 4, for both S3 and Lambda. */
package dev.mayfly.storage.signing;
