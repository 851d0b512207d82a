/** What the bucket should hold, as far as the log knows. It only reads the state. */
package dev.mayfly.scheduler.core.state.bucket;
