/** The catalog as clients see it: the API's forms of its records, and the answers to reads. */
package dev.mayfly.scheduler.core.catalog;
