/** Attached catalogs, against the REST server of Iceberg itself. */
package dev.mayfly.system.attached;
