/** Ways to share slots between analysts, compared in a queueing model of the night benchmark. */
package dev.mayfly.alternatives.sharing;
