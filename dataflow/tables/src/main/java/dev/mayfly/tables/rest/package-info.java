/** The client of Iceberg's REST catalogs. No worker uses it. */
package dev.mayfly.tables.rest;
