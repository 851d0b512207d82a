package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param required whether it is NOT NULL
 */
public record TableColumn(String name, Type type, boolean required, @Nullable String comment)
    implements Serializable {}
