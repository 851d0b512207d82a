package dev.mayfly.formats.parquet;

import org.jspecify.annotations.Nullable;

/**
 * What one file holds in a column that is not nested.
 *
 * @param least the least value but NaN, as Parquet's statistics encode it, or null if there is
 *     none. Of a text of over 256 bytes it is only a start, which may end inside a code point.
 * @param most likewise
 */
public record ColumnMetrics(
    int fieldId,
    long bytes,
    long nulls,
    long nans,
    byte @Nullable [] least,
    byte @Nullable [] most) {}
