/**
 * What a program needs to use a cluster. Start at {@link dev.mayfly.client.MayflyClient}. It talks
 * to the schedulers over HTTP and to storage over S3, and knows nothing of how either is run.
 */
package dev.mayfly.client;
