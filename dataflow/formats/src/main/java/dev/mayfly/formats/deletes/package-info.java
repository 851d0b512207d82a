/** Applies the delete files of other engines' Iceberg tables, without Iceberg's library. */
package dev.mayfly.formats.deletes;
