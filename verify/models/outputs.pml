/* Output paths in one folder: owners, removals and late manifests. Path 0 and path 1 lie in the
   folder, and analysts 1 and 2 publish and remove there, in J jobs. A look at storage and the
   record that carries it are separate steps, as are a seal and its write. A sealed job's write can
   land again at any later time, and an owner's client deletes the versions under a tombstone.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define J 3
mtype={idle,asked,running,looked,sealed,done,over};
mtype st[J]=idle;
byte who[J],path[J],ver[J];
bit rm[J],there[J],wrote[J];   /* a removal; its object is in storage; it ever was */
bit founds[J],allowed[J];      /* its last look: the folder was empty; it may go on */
byte seen[J],t0,t1,k;
/* t0 and t1: the job whose object is the newest at each path, or J */
#define LIVE(t) (t<J && !rm[t])
#define MINE(t,j) (LIVE(t) && who[t]==who[j])
#define TOP(j) (path[j]==0 -> t0 : t1)
#define OTHER(j) (path[j]==0 -> t1 : t0)
#define ACTIVE(i) (st[i]==running || st[i]==looked || st[i]==sealed)
#ifdef RM_UNRESERVED
#define HOLDS(i,j) (ACTIVE(i) && path[i]==path[j] && !rm[j])
#else
#define HOLDS(i,j) (ACTIVE(i) && path[i]==path[j])
#endif
#ifdef RIVAL_FOUNDERS
#define RIVAL(i,j) false
#else
#define RIVAL(i,j) (ACTIVE(i) && who[i]!=who[j] && !rm[i] && !rm[j] && (founds[i] || founds[j]))
#endif
#define BARS(i,j) (i!=j && (HOLDS(i,j) || RIVAL(i,j)))
#ifdef NO_SEAL_CHECK
#define SEAL_OK(j) true
#else
#define SEAL_OK(j) allowed[j]
#endif
inline tops(){
 t0=J; t1=J;
 for(k : 0 .. J-1){
  if
  :: there[k] && path[k]==0 && (t0==J || ver[k]>ver[t0]) -> t0=k
  :: there[k] && path[k]==1 && (t1==J || ver[k]>ver[t1]) -> t1=k
  :: else
  fi
 }; k=0
}
inline look(j){
 seen[j]=(TOP(j)<J -> ver[TOP(j)] : 0);
 allowed[j]=(LIVE(TOP(j)) -> MINE(TOP(j),j) : (!rm[j] && (!LIVE(OTHER(j)) || MINE(OTHER(j),j))))
}
inline put(j){
#ifdef NO_TOMBSTONE
 there[j]=!rm[j];
#else
 there[j]=1;
#endif
 tops()
}
#define LATER(i,j) (st[i]==done && path[i]==path[j] && ver[i]>ver[j])
#define BURIED(i,j) (LATER(i,j) && rm[i])
#define JOB(j) \
 :: d_step{ st[j]==idle -> look(j); founds[j]=(!LIVE(t0) && !LIVE(t1)); st[j]=(allowed[j] -> asked : over) } \
 :: d_step{ st[j]==asked && !BARS(0,j) && !BARS(1,j) && !BARS(2,j) -> st[j]=running } \
 :: d_step{ st[j]==running -> look(j); st[j]=looked } \
 :: d_step{ st[j]==looked -> ver[j]=seen[j]+1; st[j]=(SEAL_OK(j) -> sealed : over); \
      for(k : 0 .. J-1){ assert(st[j]==over || k==j || !(st[k]==sealed || st[k]==done) || path[k]!=path[j] || ver[k]<ver[j]) }; k=0 } /* no version repeats */ \
 :: d_step{ st[j]==sealed || st[j]==done -> wrote[j]=1; put(j) } \
 :: d_step{ st[j]==sealed && wrote[j] -> st[j]=done } \
 :: d_step{ there[j] && !rm[j] && (BURIED(0,j) || BURIED(1,j) || BURIED(2,j)) -> there[j]=0; tops() } \
 :: d_step{ TOP(j)==j && (LATER(0,j) || LATER(1,j) || LATER(2,j)) -> assert(TOP(j)!=j) } /* an old version is back */
active proctype m(){
 atomic{
  t0=J; t1=J;
  for(k : 0 .. J-1){
   if :: who[k]=1 :: who[k]=2 fi; if :: path[k]=0 :: path[k]=1 fi; if :: rm[k]=0 :: rm[k]=1 fi
  }; k=0
 }
 do
 JOB(0) JOB(1) JOB(2)
 :: d_step{ LIVE(t0) && LIVE(t1) && who[t0]!=who[t1] -> assert(who[t0]==who[t1]) } /* one owner */
 od
}
