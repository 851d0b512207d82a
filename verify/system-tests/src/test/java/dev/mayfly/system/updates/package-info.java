/** Daily workflows of several jobs that add to a table or update it, with real queries and rows. */
package dev.mayfly.system.updates;
