package dev.mayfly.client.input;

import dev.mayfly.manifest.Manifest;
import dev.mayfly.storage.ObjectInfo;
import java.util.List;

/**
 * What a location stands for.
 *
 * @param files plain files, in key order
 * @param versions published outputs, by path and version
 */
record TableMembers(List<ObjectInfo> files, List<Manifest> versions) {}
