/* Splits: one planned task of R positions, up to T tasks and A attempts. A task that nobody holds is
   cut by a record of the leader's, and a held one only by its holder's own checkpoint. The holder
   narrows its range when it takes that checkpoint, and works on before the log has decided.
   A checkpoint stays receivable for ever, and workers never learn that they lost a lease.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define R 3
#define T 3
#define A 3
#define K 2                                    /* checkpoints of one attempt */
#define M(a,k) ((a-1)*K+k)
byte tasks=1, tok;                             /* applied state */
byte first[T], last[T], pos[T], live[T], backup[T], covered[R];
byte task[A+1], wpos[A+1], wend[A+1], wsaved[A+1], taken[A+1], applied[A+1];
byte from[A*K], upto[A*K], cut[A*K];           /* checkpoints; a cut of 0 is none */
bit backUsed;
byte i;

inline start(t){ tok++; task[tok]=t; wpos[tok]=pos[t]; wsaved[tok]=pos[t]; wend[tok]=last[t] }
inline split(t,c){ first[tasks]=c; pos[tasks]=c; last[tasks]=last[t]; tasks++; last[t]=c }
inline take(a,c){
 from[M(a,taken[a])]=wsaved[a]; upto[M(a,taken[a])]=wpos[a]; cut[M(a,taken[a])]=c;
 wsaved[a]=wpos[a]; taken[a]++;
#ifndef HOLDER_KEEPS_END
 wend[a]=(c>0 -> c : wend[a])
#endif
}
#define NEXT(a) M(a,applied[a])
#define OWN(a) task[a]
inline commit(a){
 /* The log refuses anything else, and a healthy holder must never be refused. */
 assert(from[NEXT(a)]==pos[OWN(a)] && upto[NEXT(a)]<=last[OWN(a)] && cut[NEXT(a)]<last[OWN(a)]);
 for (i : from[NEXT(a)] .. upto[NEXT(a)]-1) { covered[i]++; assert(covered[i]==1) }; i=0;
 pos[OWN(a)]=upto[NEXT(a)];
#ifdef BACKUP_SURVIVES_CUT
 if :: from[NEXT(a)]<upto[NEXT(a)] -> backup[OWN(a)]=0 :: else fi;
#else
 backup[OWN(a)]=0;
#endif
 if :: cut[NEXT(a)]>0 -> split(OWN(a),cut[NEXT(a)]) :: else fi;
 if :: pos[OWN(a)]>=last[OWN(a)] -> live[OWN(a)]=0 :: else fi;
 applied[a]++
}
#ifdef CUT_BEHIND
#define AHEAD(a,c) (c>first[OWN(a)])
#else
#define AHEAD(a,c) (c>wpos[a])
#endif
#ifdef LEADER_CUTS_HELD
#define UNHELD(t) true
#else
#define UNHELD(t) (live[t]==0)
#endif
#define PENDING(a) (a<=tok && applied[a]<taken[a])
#define CUT(a,c) \
 :: d_step{ a<=tok && taken[a]<K && AHEAD(a,c) && c<wend[a] -> take(a,c) }
#ifdef ZOMBIE_CUTS
#define LATE(a) \
 :: d_step{ PENDING(a) && live[OWN(a)]!=a && cut[NEXT(a)]>pos[OWN(a)] && cut[NEXT(a)]<last[OWN(a)] -> split(OWN(a),cut[NEXT(a)]) }
#else
#define LATE(a)
#endif
#define ATTEMPT(a) CUT(a,1) CUT(a,2) LATE(a) \
 :: d_step{ a<=tok && taken[a]<K && wpos[a]<wend[a] -> wpos[a]++ } \
 :: d_step{ a<=tok && taken[a]<K && wpos[a]>wsaved[a] -> take(a,0) } \
 :: d_step{ PENDING(a) && live[OWN(a)]==a -> commit(a) }
#define SPLIT(t,c) \
 :: d_step{ t<tasks && UNHELD(t) && pos[t]<c && c<last[t] -> split(t,c) }
#define TASK(t) SPLIT(t,1) SPLIT(t,2) \
 :: d_step{ t<tasks && tok<A && live[t]==0 && pos[t]<last[t] -> start(t); live[t]=tok } \
 :: d_step{ tok<A && live[t] && !backup[t] -> start(t); backup[t]=tok } \
 :: d_step{ live[t] -> live[t]=backup[t]; backup[t]=0 } \
 :: d_step{ t<tasks && !backUsed && pos[t]>first[t] -> backUsed=1; \
      for (i : first[t] .. pos[t]-1) { covered[i]-- }; i=0; pos[t]=first[t]; live[t]=0; backup[t]=0 }
#define DONE(t) (t>=tasks || pos[t]>=last[t])
active proctype m(){
 last[0]=R;
 do
 ATTEMPT(1) ATTEMPT(2) ATTEMPT(3)
 TASK(0) TASK(1) TASK(2)
 :: d_step{ DONE(0) && DONE(1) && DONE(2) -> assert(covered[0] && covered[1] && covered[2]) }
 od
}
