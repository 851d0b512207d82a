/* Mayfly core: one task, 3 records, A attempts. Raft is abstracted as a queue of proposed
   records whose tail a leader change may drop. A sent message stays receivable for ever, which
   covers loss, duplication, reordering and delay. Workers never learn that they lost a lease.
   PUTs and DELETEs are decided in one step and land in a later one (zombies, deposed leaders).
   A backup starts from the task's head beside the holder, and may commit only once the record that
   ends the holder's lease has made it the holder.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#ifndef A
#define A 3
#endif
#define R 3
#define ID(a,p) ((a-1)*R+p)
#define ATT(o) ((o-1)/R+1)
#define POS(o) ((o-1)%R+1)
#define N (A*R+1)
#define HEAD (n==0 -> 0 : seg[n-1])
#define REF(o) ((n>0&&seg[0]==o)||(n>1&&seg[1]==o)||(n>2&&seg[2]==o))
mtype={GRANT,BACKUP,END,CKPT,BACK,SEAL,CANCEL,OK, run_,sealed,done,cancelled};
mtype qk[2]; byte qv[2], qn;            /* proposed, not yet applied */
mtype job=run_; byte live,backup,tok,n,seg[R]; /* applied state */
byte base[A+1],from[A+1],wpos[A+1];     /* per attempt: granted checkpoint, position, progress */
bit stored[N],doomed[N];
byte W, man[R]; bit sealedOnce,manifest,backUsed,job2; byte newest;
#ifdef AT_RECEIPT
#define LEASE_OK true
#elif defined(BACKUP_COMMITS)
#define LEASE_OK (live==ATT(qv[0]) || backup==ATT(qv[0]))
#else
#define LEASE_OK (live==ATT(qv[0]))
#endif
#ifdef NO_PREV
#define PREV_OK true
#else
#define PREV_OK (HEAD==(POS(qv[0])==from[ATT(qv[0])]+1 -> base[ATT(qv[0])] : qv[0]-1))
#endif
#ifdef BACK_AFTER_SEAL
#define BACK_OK true
#else
#define BACK_OK (job==run_)
#endif
#ifdef BACKUP_OUTLIVES_HEAD
#define HEAD_MOVED skip
#else
#define HEAD_MOVED backup=0
#endif
#ifdef GC_FORGETS_BACKUP
#define RUNS(a) (a==live)
#else
#define RUNS(a) (a==live || a==backup)
#endif
inline propose(k,v){ qk[qn]=k; qv[qn]=v; qn++ }
inline apply(){
 if
 :: qk[0]==GRANT && job==run_ && live==0 && tok<A && n<R -> tok++; live=tok; base[tok]=HEAD; from[tok]=n; wpos[tok]=n
 :: qk[0]==BACKUP && live!=0 && live==qv[0] && backup==0 && tok<A -> tok++; backup=tok; base[tok]=HEAD; from[tok]=n; wpos[tok]=n
 :: qk[0]==END && backup==qv[0] -> backup=0
 :: qk[0]==END && live==qv[0] -> live=backup; backup=0;
    assert(live==0 || base[live]==HEAD) /* a new holder goes on from the head */
 :: qk[0]==CKPT && job==run_ && n<R && LEASE_OK && PREV_OK ->
#ifndef NO_FENCE_ASSERT
    assert(live==ATT(qv[0]));           /* fencing */
#endif
    assert(POS(qv[0])==n+1);            /* each record once, in order */
    seg[n]=qv[0]; n++; HEAD_MOVED; if :: n==R -> live=0; backup=0 :: else fi
 :: qk[0]==BACK && n>0 && HEAD==qv[0] && BACK_OK ->
    n--; seg[n]=0; HEAD_MOVED;       /* a (perhaps wrong) report of a lost checkpoint */
#ifndef BACK_KEEPS_LEASE
    live=0; backup=0
#else
    doomed[qv[0]]=(doomed[qv[0]]||qv[0]==W)                     /* the dropped segment is deleted */
#endif
 :: qk[0]==SEAL && job==run_ && n==R -> job=sealed; sealedOnce=1; man[0]=seg[0]; man[1]=seg[1]; man[2]=seg[2]
 :: qk[0]==CANCEL && job==run_ -> job=cancelled; live=0; backup=0; n=0; seg[0]=0; seg[1]=0; seg[2]=0
 :: qk[0]==OK && job==sealed -> job=done
 :: else
 fi; qk[0]=qk[1]; qv[0]=qv[1]; qk[1]=0; qv[1]=0; qn--
}
#ifdef GC_UNREFERENCED
#define DEAD(o) (!REF(o))
#elif defined(GC_NOT_LIVE)
#define DEAD(o) (!REF(o) && ATT(o)!=live)  /* a stale view calls an unknown attempt "not live" */
#elif defined(GC_ON_PROPOSAL)
#define DEAD(o) (!REF(o) && ATT(o)<=tok && (ATT(o)!=live || (qn>0 && qk[qn-1]==END && qv[qn-1]==live)))
#else
#define DEAD(o) (!REF(o) && ATT(o)<=tok && !RUNS(ATT(o)))
#endif
#ifdef AT_RECEIPT
#define ADMIT(o) (live==ATT(o))
#else
#define ADMIT(o) true
#endif
#define SENT(o) (POS(o)>from[ATT(o)] && POS(o)<=wpos[ATT(o)])
#define OBJ(o) \
 :: d_step{ ATT(o)<=tok && wpos[ATT(o)]+1==POS(o) -> stored[o]=1; wpos[ATT(o)]++ } \
 :: d_step{ qn<2 && SENT(o) && ADMIT(o) -> propose(CKPT,o) } \
 :: d_step{ o==W && !doomed[o] && DEAD(o) -> doomed[o]=1 } \
 :: d_step{ doomed[o] && stored[o] -> stored[o]=0 }
/* W: the one object whose clean-up this run follows; all choices are explored */
active proctype m(){
 select(W : 1 .. A*R);
 do
 OBJ(1) OBJ(2) OBJ(3) OBJ(4) OBJ(5) OBJ(6)
#if A>2
 OBJ(7) OBJ(8) OBJ(9)
#endif
 :: d_step{ qn<2 && tok<A -> propose(GRANT,0) }
 :: d_step{ qn<2 && live -> propose(END,live) }
 :: d_step{ qn<2 && live && tok<A -> propose(BACKUP,live) }
 :: d_step{ qn<2 && backup -> propose(END,backup) }
 :: d_step{ qn<2 && n>0 && !backUsed -> backUsed=1; propose(BACK,seg[n-1]) }
 :: d_step{ qn<2 && n==R -> propose(SEAL,0) }
 :: d_step{ qn<2 -> propose(CANCEL,0) }
 :: d_step{ qn<2 && manifest -> propose(OK,0) }
 :: d_step{ qn>0 -> apply() }
 :: d_step{ qn>0 -> qn--; qk[qn]=0; qv[qn]=0 }          /* leader change */
 :: d_step{ sealedOnce -> manifest=1;                   /* any leader's PUT, however late */
#ifdef FIXED_KEY
      newest=1
#else
      newest=(newest>1 -> newest : 1)
#endif
    }
 :: d_step{ job==done && !job2 -> job2=1; newest=2 }    /* a second job succeeds on the same path */
 :: d_step{ manifest && !(stored[man[0]]&&stored[man[1]]&&stored[man[2]]) -> assert(!manifest) } /* names a deleted object */
 :: d_step{ job2 && newest!=2 -> assert(newest==2) }
 :: d_step{ job==cancelled && manifest -> assert(job!=cancelled) }
#ifdef REACH
 :: d_step{ job==done && ATT(man[0])==1 && ATT(man[1])==2 && ATT(man[2])==3 -> assert(job!=done) }
#endif
 od
}
