/** The Iceberg REST catalogs that are attached to a cluster: their definitions and connections. */
package dev.mayfly.catalogs;
