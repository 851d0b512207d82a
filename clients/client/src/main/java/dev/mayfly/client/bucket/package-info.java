/** A cluster's bucket, and the checks that what a client saw in it was current. */
package dev.mayfly.client.bucket;
