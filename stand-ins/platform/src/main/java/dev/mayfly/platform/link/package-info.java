/**
 * What the platform and its host agents say to each other, and the framing and event loop that both
 * ends use.
 */
package dev.mayfly.platform.link;
