/** Copies files between this machine and the bucket: uploads, results and logs. */
package dev.mayfly.client.files;
