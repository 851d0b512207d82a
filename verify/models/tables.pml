/* Keyed inserts into one table. Writers 0 and 1 share a key, and writer 2 has its own. Each commit is
   sealed in the log, copied to the bucket, marked and served. Once, the log goes back to a backup, and
   perhaps the bucket loses a file too. A copy or a mark that was on its way can land at any later time.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define WRITERS 3
#define SLOTS 6                       /* commits that are ever sealed, from 1, and the one of the loss */
#define NONE 9
#define KEY(w) ((w)/2)
#define HAS(set,j) (((set)>>(j))&1)
mtype={idle,holding,cleared,staged,sealed,done};
mtype st[WRITERS]=idle;
byte base[WRITERS],own[WRITERS],holder[2]=NONE;
byte previous[SLOTS],key[SLOTS]=NONE,rows[SLOTS];   /* rows is a set of keys */
byte slots=1,head,served,backup;
byte copies=1,marks,files=255,flyingCopies,flyingMarks,counts=1;   /* sets of commits */
bool lost;
byte j,found;
inline look(w){ found=0;
 for (j : 1 .. SLOTS-1) { if
#ifdef VOID_MARK_COUNTS
  :: HAS(marks,j) && key[j]==KEY(w) -> found=1
#else
  :: HAS(marks&counts,j) && key[j]==KEY(w) -> found=1
#endif
  :: else fi }
 if
 :: found -> assert(HAS(rows[served],KEY(w))); st[w]=done; holder[KEY(w)]=NONE   /* a repeat has its rows */
 :: else -> st[w]=cleared
 fi; j=0; found=0 }
inline seal(w){ if
#ifndef NO_COMPARISON
 :: base[w]!=head -> st[w]=cleared
#endif
 :: else ->
    assert(!HAS(rows[head],KEY(w)));                                /* a key commits once */
    rows[slots]=rows[base[w]]|(1<<KEY(w));
    assert((rows[slots]&rows[head])==rows[head]);                   /* and no commit undoes another */
    key[slots]=KEY(w); previous[slots]=head; head=slots; own[w]=slots;
    counts=counts|(1<<slots); slots++; st[w]=sealed
 fi; base[w]=0 }
/* The highest copy from which whole copies lead back to the empty catalog. */
inline rebuild(){ found=1; head=0;
 for (j : 1 .. SLOTS-1) { if
#ifdef FILES_UNCHECKED
  :: HAS(copies,j) && HAS(found,previous[j]) -> found=found|(1<<j); head=j
#else
  :: HAS(copies&files,j) && HAS(found,previous[j]) -> found=found|(1<<j); head=j
#endif
  :: else fi }
 found=0; j=0 }
inline accept(){ rebuild();
#ifdef TRUST_OLD_LOG
 head=backup;
#endif
 assert(files!=255 || (rows[head]&rows[served])==rows[served]);     /* a lost log loses no success */
 counts=1; j=head;
 do :: j>0 -> counts=counts|(1<<j); j=previous[j] :: else -> break od;
 assert((counts&files)==counts);                                    /* a table has all its files */
#ifndef MARKS_NOT_REMADE
 marks=marks|counts;
#endif
#ifndef NO_CLOSING_COMMIT
 previous[slots]=head; rows[slots]=rows[head]; head=slots;
 copies=copies|(1<<slots); counts=counts|(1<<slots); slots++;
#endif
 served=head; holder[0]=NONE; holder[1]=NONE; backup=0; lost=true;
 for (j : 0 .. WRITERS-1) { st[j]=idle; base[j]=0; own[j]=0 }
 j=0 }
#if defined(SERVED_AT_THE_SEAL)
#define DURABLE(c) true
#elif defined(SERVED_BEFORE_MARK)
#define DURABLE(c) HAS(copies,c)
#else
#define DURABLE(c) HAS(copies&marks,c)
#endif
active [WRITERS] proctype writer(){
 do
#ifdef KEY_NOT_HELD
 :: d_step{ st[_pid]==idle -> st[_pid]=holding }
#else
 :: d_step{ st[_pid]==idle && holder[KEY(_pid)]==NONE -> holder[KEY(_pid)]=_pid; st[_pid]=holding }
#endif
 :: d_step{ _pid<2 && st[_pid]==idle && holder[0]==1-_pid && st[1-_pid]==cleared ->   /* it takes the key */
#ifndef LOSER_NEED_NOT_LOOK
    st[1-_pid]=idle;
#endif
    holder[0]=_pid; st[_pid]=holding }
 :: d_step{ st[_pid]==holding -> look(_pid) }
 :: d_step{ st[_pid]==cleared -> base[_pid]=head; st[_pid]=staged }
 :: d_step{ st[_pid]==staged && slots<SLOTS-!lost -> seal(_pid) }
 :: d_step{ st[_pid]==staged -> st[_pid]=idle; base[_pid]=0; holder[KEY(_pid)]=NONE }   /* a failure */
 :: d_step{ st[_pid]==sealed && HAS(copies,previous[own[_pid]]) -> flyingCopies=flyingCopies|(1<<own[_pid]) }
 :: d_step{ st[_pid]==sealed && HAS(copies,own[_pid]) -> flyingMarks=flyingMarks|(1<<own[_pid]) }
 :: d_step{ st[_pid]==sealed && previous[own[_pid]]==served && DURABLE(own[_pid]) ->
    served=own[_pid]; own[_pid]=0; st[_pid]=done; holder[KEY(_pid)]=NONE }
 od
}
active proctype world(){
 do
 :: d_step{ flyingCopies -> copies=copies|flyingCopies; flyingCopies=0 }
 :: d_step{ flyingMarks -> marks=marks|flyingMarks; flyingMarks=0 }
 :: d_step{ !lost -> backup=served }
 :: d_step{ !lost -> accept() }
 :: d_step{ !lost && slots>1 -> files=255-2; accept() }
 :: d_step{ !lost && slots>2 -> files=255-4; accept() }
 :: d_step{ head==served -> rebuild(); assert(head==served) }        /* a later loss would find the same */
 od
}
