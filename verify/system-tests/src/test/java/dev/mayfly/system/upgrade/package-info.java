/** What an earlier release stored, and jobs that were built for it. */
package dev.mayfly.system.upgrade;
