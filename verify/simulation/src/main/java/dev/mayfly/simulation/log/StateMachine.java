package dev.mayfly.simulation.log;

/** What a replica drives. It must not call back into the replica. */
public interface StateMachine {
  void apply(long index, Entry entry);

  byte[] snapshot();

  void restore(long index, byte[] snapshot);

  /** Every entry of earlier terms has been applied. */
  void lead();

  void follow();
}
