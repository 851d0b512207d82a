/** What people are told about jobs. Nothing here affects a decision. */
package dev.mayfly.scheduler.core.report;
