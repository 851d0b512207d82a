/* Three leaders store one object on MinIO by ExclusivePut, and the first tries twice. Each stages an
   upload, notes its id, lists the notes one at a time, aborts the uploads that they name, looks for
   the object, completes, and discards the notes. Any of them can stand still for any time, which
   also stands for a completion that lands late. No completion may land once a put has returned,
   since MinIO undoes an overwrite that fails by deleting the object.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define UPLOADS 4
bit open[UPLOADS],note[UPLOADS];
bit stored,returned;

inline readNotes(){
 for(other:0 .. UPLOADS-1){
  if :: d_step{ other!=own && note[other] -> seen=seen|(1<<other) } :: else fi
 }
}
inline abortSeen(){
 for(other:0 .. UPLOADS-1){
  d_step{ open[other]=(open[other] && !((seen>>other)&1)) }
 }
}
inline discardSeen(){
 d_step{ for(other:0 .. UPLOADS-1){ note[other]=(note[other] && other!=own && !((seen>>other)&1)) } }
}

active [3] proctype writer(){
 byte own=_pid,other,seen; bit found;
again:
 open[own]=1;
#ifdef LIST_FIRST
 readNotes(); note[own]=1;
#else
 note[own]=1; readNotes();
#endif
#ifdef LOOK_FIRST
 found=stored;
#endif
#ifndef NO_ABORT
 abortSeen();
#endif
#if !defined(LOOK_FIRST) && !defined(NO_LOOK)
 found=stored;
#endif
#ifdef EARLY_DISCARD
 discardSeen();
#endif
 if
 :: found
 :: d_step{ !found && open[own] -> assert(!returned); open[own]=0; stored=1 }
 :: atomic{ !found && !open[own] && own==0 -> own=3; seen=0; goto again }
 fi;
 discardSeen();
 d_step{ assert(stored); returned=1 }
}
