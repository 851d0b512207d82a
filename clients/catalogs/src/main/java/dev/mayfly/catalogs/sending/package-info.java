/**
 * A gateway's errands at other catalogs: it loads their tables for commit stages, and sends sealed
 * requests.
 */
package dev.mayfly.catalogs.sending;
