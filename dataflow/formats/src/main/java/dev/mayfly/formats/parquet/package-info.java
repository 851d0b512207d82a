/** Flat Parquet columns, streamed page by page, with no Hadoop and no local disk. */
package dev.mayfly.formats.parquet;
