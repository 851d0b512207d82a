/* Commits are sealed, carried to the bucket by markers, served, and then filed as copies of their own. A leader
   can be deposed at any step, and the log can once go back to a backup, which may go unnoticed. Any write that
   was sent can land at any later time. Whenever the log is lost, a rebuild must keep all that was ever served.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define MARKERS 4                      /* that are ever intended, from 1. Marker 0 is confirmed at the start */
#define COMMITS 3
#define B(n) (1<<(n))
#define HAS(set,n) (((set)>>(n))&1)
typedef Log { byte next=1,confirmed,intended=1,sealed,served,unfiled,rounds }   /* the last two are sets */
Log log,backup;
byte number[MARKERS+1],base[MARKERS+1],names[MARKERS+1],waiting[MARKERS+1],holds[MARKERS+1],markers;
byte place[COMMITS+1],chain[COMMITS+1],commits;       /* a commit's number, and the set of it and all before it */
byte stored=1,flying,copies;                          /* the bucket */
byte writing,kept; bool trusted=true,hasOwn=true;     /* the leader */
byte everServed; bool wentBack;
byte i,j,c,there,top; bool gone;
inline copy(to,from){ to.next=from.next; to.confirmed=from.confirmed; to.intended=from.intended;
 to.sealed=from.sealed; to.served=from.served; to.unfiled=from.unfiled; to.rounds=from.rounds }
inline depose(){ writing=0; kept=0; trusted=false; hasOwn=false }
inline list(){ trusted=true;
 for (i : 0 .. MARKERS) { if
  :: HAS(stored,i) && number[i]>=number[log.confirmed] && !HAS(log.intended,i) -> trusted=false
  :: else fi }; i=0 }
/* Marker j shows that its log had confirmed a later marker than the round's, and had not sealed this commit. */
#define LACKS(j,i,c) (HAS(stored,j) && HAS(stored,base[j]) && number[base[j]]>number[base[i]] && \
  place[c]>=place[names[j]] && c!=names[j])
#ifdef DEAD_ROUNDS_COUNT
#define OVERRULES(j,i,c) false
#elif defined(WAITING_OVERRULED)
#define OVERRULES(j,i,c) LACKS(j,i,c)
#else
#define OVERRULES(j,i,c) (LACKS(j,i,c) && !HAS(waiting[j],c))
#endif
inline rebuild(){ there=copies; top=0;
#ifndef ROUNDS_UNREAD
 for (i : 1 .. MARKERS) { for (c : 1 .. COMMITS) { gone=false;
  for (j : 1 .. MARKERS) { gone=(gone || OVERRULES(j,i,c)) }
  if :: HAS(stored,i) && HAS(holds[i],c) && !gone -> there=there|B(c) :: else fi } }
#endif
 for (c : 1 .. COMMITS) { if :: HAS(there,c) && (chain[c]&there)==chain[c] && place[c]>top -> top=place[c] :: else fi }
 for (c : 0 .. COMMITS) { assert(c>commits || place[c]!=top || (chain[c]&there)!=chain[c] || (chain[c]&everServed)==everServed) }
 i=0; j=0; c=0; there=0; top=0; gone=false }
#ifdef FIRST_MARKER_CARRIES
#define CARRIES true
#else
#define CARRIES hasOwn
#endif
#ifdef TIDIES_UNFILED
#define NEEDED (kept|B(log.confirmed))
#elif defined(TIDIES_THE_BASE)
#define NEEDED (log.rounds|B(log.confirmed))
#else
#define NEEDED (log.rounds|kept|B(log.confirmed))
#endif
#define PENDING (chain[log.sealed]&~chain[log.served])
#define LANDS(m) :: d_step{ HAS(flying,m) -> flying=flying&~B(m); stored=stored|B(m) }
#ifdef FILED_AT_THE_SEAL
#define FILES(n) :: d_step{ trusted && HAS(chain[log.sealed],n) -> copies=copies|B(n) }
#else
#define FILES(n) :: d_step{ HAS(everServed,n) -> copies=copies|B(n) }
#endif
active proctype m(){
 do
 :: d_step{ trusted && commits<COMMITS -> commits++; place[commits]=place[log.sealed]+1;
    chain[commits]=chain[log.sealed]|B(commits); log.sealed=commits }
 :: d_step{ trusted && !writing && markers<MARKERS -> markers++; writing=markers; number[writing]=log.next; log.next++;
    log.intended=log.intended|B(writing); base[writing]=log.confirmed;
    holds[writing]=(CARRIES -> PENDING : 0); names[writing]=(CARRIES -> log.sealed : log.served);
    waiting[writing]=PENDING&~holds[writing]; flying=flying|B(writing) }
 :: d_step{ writing && HAS(stored,writing) -> list();
#ifdef UNKNOWN_MARKERS_PASS
    trusted=true;
#endif
    if
    :: trusted -> kept=B(log.confirmed); log.confirmed=writing; hasOwn=true;
       if
       :: holds[writing] -> log.served=names[writing]; everServed=everServed|holds[writing];
          log.unfiled=log.unfiled|holds[writing]; log.rounds=log.rounds|B(writing)
#ifndef TIDIES_PENDING
       :: waiting[writing] ->   /* a log that went back may have served them */
          for (i : 1 .. MARKERS) { if :: holds[i] -> kept=kept|B(i) :: else fi }; i=0
#endif
       :: else
       fi
    :: else
    fi; writing=0 }
 :: d_step{ trusted && log.unfiled && (log.unfiled&copies)==log.unfiled -> log.unfiled=0; log.rounds=0 }
 :: d_step{ kept -> for (i : 0 .. MARKERS) { if
    :: number[i]<number[log.confirmed] && !HAS(NEEDED,i) -> stored=stored&~B(i) :: else fi }; i=0 }
 LANDS(1) LANDS(2) LANDS(3) LANDS(4)
 FILES(1) FILES(2) FILES(3)
 :: d_step{ depose() }
 :: d_step{ !trusted -> list();
#ifdef UNKNOWN_MARKERS_PASS
    trusted=true;
#endif
    assert(!trusted || (chain[log.sealed]&everServed)==everServed) }   /* a log that is trusted lacks nothing */
 :: d_step{ !wentBack -> copy(backup,log) }
 :: d_step{ !wentBack -> wentBack=true; copy(log,backup); depose() }
 :: d_step{ rebuild() }
 od
}
