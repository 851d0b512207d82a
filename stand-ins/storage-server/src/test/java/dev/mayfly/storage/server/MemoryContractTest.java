package dev.mayfly.storage.server;

import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;

class MemoryContractTest extends StoreContract {
  private final MemoryStore store = new MemoryStore();

  @Override
  ObjectStore store() {
    return store;
  }
}
