/** Ways for a scan to hold its groups from one piece of input to the next. */
package dev.mayfly.alternatives.state;
