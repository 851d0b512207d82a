/* One keyed commit, from its task's file to its filing, and then a second job that looks for its key. Storage
   has two disks. At any time the idle one can become a backup of the other, and twice they change places.
   Requests that are sent together reach storage in any order. A disk that has the last confirmed marker
   passes for current, so it must have all that the log has promised.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define MARKERS 8
#ifdef THREE_SWAPS
#define SWAPS 3                        /* there and back between two requests, which no order of them shows */
#else
#define SWAPS 2
#endif
#define FILE (1<<(MARKERS+1))
#define FILED (1<<(MARKERS+2))         /* the commit's own copy, and its key's mark */
#define M(n) (1<<(n))
#define ON(bits) ((disk[now]&(bits))==(bits))
short disk[2]=M(0);
bit now;
byte swaps,backups;
byte confirmed,newest,round;           /* the log */
bool sealed,served,filed;
bool listed,found,foundAgain;          /* the leader */
inline intend(){ newest<MARKERS -> newest++ }
inline put(bits){ disk[now]=disk[now]|(bits) }
#ifdef LISTS_ONLY_THE_NEW
#define list() listed=ON(M(newest))
#else
#define list() listed=ON(M(newest)|M(confirmed))
#endif
inline confirm(){ if :: listed -> confirmed=newest :: else fi }
#define together(a,b) if :: a; b :: b; a fi
active proctype leader(){
task:
#ifdef MARKER_DURING_THE_TASK
 intend(); put(M(newest)); put(FILE); found=ON(FILE); foundAgain=true; list();
#else
 put(FILE); intend();
#ifdef NO_SECOND_LOOK
 together(put(M(newest)),found=ON(FILE)); foundAgain=true; list();
#else
 together(put(M(newest)),found=ON(FILE)); together(list(),foundAgain=ON(FILE));
#endif
#endif
 d_step{ confirm(); sealed=(listed && found && foundAgain) }
 if :: !sealed -> goto task :: else fi;
 do
 :: served -> break
 :: else -> intend();
#ifdef COPY_BESIDE_ITS_MARKER
    together(put(M(newest)),put(FILED)); together(list(),found=ON(FILED));
    d_step{ confirm(); served=(listed && found); filed=served }
#else
    put(M(newest));
#ifdef ROUND_UNLISTED
    listed=true;
#else
    list();
#endif
    d_step{ confirm(); served=listed; round=newest }
#endif
 od;
 do
 :: filed -> break
 :: else -> put(FILED);
#ifdef FILED_WITHOUT_A_MARKER
    found=ON(FILED); listed=ON(M(confirmed));
#else
    intend(); put(M(newest)); together(list(),found=ON(FILED)); confirm();
#endif
#ifdef FILING_UNCHECKED
    found=true;
#endif
    found=(found && listed); listed=ON(M(confirmed)); filed=(found && listed)
 od;
 disk[now]=disk[now]&~M(round)
}
/* It holds the key from the first job's success on. The witness and the mark are seen in one request. */
active proctype repeat(){
 served;
 if
#ifdef LOG_DROPS_THE_KEY
 :: false
#else
 :: !filed
#endif
#ifdef LOOK_WITHOUT_WITNESS
 :: else -> assert(ON(FILED))
#else
 :: else -> d_step{ ON(M(confirmed)) -> assert(ON(FILED)) }
#endif
 fi
}
active proctype storage(){
 do
 :: d_step{ backups<2 -> backups++; disk[!now]=disk[now] }
 :: d_step{ swaps<SWAPS -> swaps++; now=!now }
 :: d_step{ ON(M(confirmed)) && sealed -> assert(ON(FILE) && (!served || ON((filed -> FILED : M(round))))) }
 od
}
