/** The bodies that describe the catalog of tables, and the transactions that read and change it. */
package dev.mayfly.scheduler.api.catalog;
