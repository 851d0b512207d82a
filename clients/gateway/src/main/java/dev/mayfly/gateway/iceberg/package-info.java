/** A read-only Iceberg REST catalog. It parses no Iceberg, and gives nobody the bucket's keys. */
package dev.mayfly.gateway.iceberg;
