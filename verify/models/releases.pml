/* Version 1 of a table has a head and a file, and an expiry releases both. A query races it. A delete
   that is on its way can land at any later time. Once, the log goes back to a backup, the bucket does,
   or the bucket loses the expiry's copy or new head, and the loss is accepted.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
mtype={idle,planned,submitted,running};
mtype query=idle;
byte reads;
byte served=1; bool sealed,closed,cancelled;   /* the log */
bool head=true,file=true,copy,newHead;         /* the bucket */
bool headFlying,fileFlying,lost,doubted,damaged,renewed=true;
#define PINNED ((query==submitted || query==running) && reads==1)
inline accept(){
 if
#ifdef CUT_ACROSS_RELEASE
 :: copy && newHead -> served=2
#else
 :: copy -> served=2; damaged=!newHead
#endif
#ifdef HEADS_UNCHECKED
 :: else -> served=1
#else
 :: else -> served=1; damaged=!head                 /* the file is too old to be checked */
#endif
 fi;
 sealed=(served==2);
#ifndef OPEN_AFTER_LOSS
 closed=sealed;
#else
 closed=false;
#endif
#ifndef NOT_CANCELLED
 cancelled=sealed;
#endif
 query=idle; reads=0; lost=true; doubted=false; renewed=false }
active proctype reader(){
 do
 :: d_step{ query==idle && !doubted && !damaged -> reads=served; query=planned }
 :: d_step{ query==idle && lost && !damaged -> reads=1; query=planned }   /* a plan from before the loss */
 :: d_step{ query==planned -> query=submitted }
 :: d_step{ query==submitted && !doubted -> if
#ifndef ADMITS_CLOSED
    :: reads==1 && closed -> query=idle; reads=0
#endif
    :: else -> query=running fi }
 :: d_step{ query==running -> assert(reads==2 || (head && file)); query=idle; reads=0 }
 od
}
active proctype leader(){
 do
 :: d_step{ !sealed && !doubted -> sealed=true; newHead=true; renewed=true }
 :: d_step{ sealed && !copy && !doubted -> copy=true }
 :: d_step{ sealed && copy && served==1 && !doubted -> served=2 }
 :: d_step{ cancelled -> cancelled=false; renewed=true }   /* the next expiry */
#if defined(NO_PINS)
 :: d_step{ served==2 && !closed -> closed=true }
#elif defined(CLOSED_AT_THE_SEAL)
 :: d_step{ sealed && !closed && !PINNED -> closed=true }
#else
 :: d_step{ served==2 && !closed && !PINNED -> closed=true }
#endif
 :: d_step{ closed && !cancelled && !doubted && head && !headFlying -> assert(renewed); headFlying=true }
#ifdef FILES_FIRST
 :: d_step{ closed && !cancelled && !doubted && file && !fileFlying -> fileFlying=true }
#else
 :: d_step{ closed && !cancelled && !doubted && !head && file && !fileFlying -> fileFlying=true }
#endif
 od
}
#ifdef NO_WITNESS
#define WITNESS true
#else
#define WITNESS copy
#endif
active proctype world(){
 do
 :: d_step{ headFlying -> head=head && !WITNESS; headFlying=false }
 :: d_step{ fileFlying -> file=file && !WITNESS; fileFlying=false }
 :: d_step{ !lost && !doubted -> doubted=true }
 :: d_step{ !lost && !doubted -> doubted=true; newHead=false }
 :: d_step{ !lost && !doubted -> doubted=true; copy=false }
 :: d_step{ !lost && !doubted -> doubted=true; head=true; file=true; copy=false; newHead=false }
 /* A later expiry has a copy of another name, which is no witness for these deletes. */
 :: d_step{ doubted -> accept(); headFlying=headFlying && WITNESS; fileFlying=fileFlying && WITNESS }
 :: d_step{ served==1 && !doubted && !damaged -> assert(head && file) }
 od
}
