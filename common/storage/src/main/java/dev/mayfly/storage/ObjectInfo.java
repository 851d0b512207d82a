package dev.mayfly.storage;

/** An object as a listing shows it. */
public record ObjectInfo(String key, long size, String etag) {}
