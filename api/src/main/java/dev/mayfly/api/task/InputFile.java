package dev.mayfly.api.task;

import java.io.Serializable;

/** A user's file, pinned when the job was planned. Reading it fails the job if it has changed. */
public record InputFile(String key, long size, String etag) implements Serializable {}
