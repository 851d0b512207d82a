/* Two puts replace one table of two keys, while a reader plans. A put begins, sends its files, holds
   its names, aborts what earlier entries name, writes its own entry, confirms its turn, and then
   completes or deletes each key. Put 0 stores both keys, and put 1 stores key 0 and deletes key 1,
   or the other way round. A holder can be overtaken at any moment, since no clock is trusted, and
   a put can stop for good anywhere. A completion or a delete that was sent lands at any later time.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
mtype={idle,sending,holding,fenced,checked,announced,changing,changed,done,failed};
mtype st[2]=idle;
byte order[2],begun;       /* the place that the log gave it */
bit holds[2],over[2];      /* in the log: it holds its names; it is overtaken */
bit entry[2],ended[2];     /* its entry in the journal */
bit open[4];               /* 2*p+k: the upload can still complete */
bit beaten[4];             /* the other put has changed the key since this upload began */
bit sent[4],landed[4];     /* the completion or the delete */
bit noted[2],repairs[2];   /* its note of a delete; it makes the other's entry good */
byte v[2];                 /* each key: 0 is the old file, 1+p that of put p, and 3 none */
byte deleter,last=2;       /* the put that deletes key 1; the put that succeeded last in the order */
byte r,seen[2];            /* the reader's step, and what it listed */
bit before[2];             /* its first view: the entry had ended */
#define Q(p) (1-p)
#define WANT(p,k) (k==1 && deleter==p -> 3 : 1+p)
#define WHOLE(a,b) ((a==0 && b==0) || (a==WANT(0,0) && b==WANT(0,1)) || (a==WANT(1,0) && b==WANT(1,1)))
#define AT_WORK(p) (entry[p] && !ended[p])
#define MINE(p) (holds[p] && !over[p])
#ifdef NO_TURNS
#define OVERTAKE(p) skip
#else
#ifdef SLOW_PUT_SURVIVES
#define OVERTAKE(p) over[Q(p)]=(over[Q(p)] || holds[Q(p)])
#else
#define OVERTAKE(p) over[Q(p)]=(over[Q(p)] || (st[Q(p)]!=idle && order[Q(p)]<order[p]))
#endif
#endif
#ifdef NO_CONFIRMATION
#define CONFIRMED(p) true
#else
#define CONFIRMED(p) MINE(p)
#endif
#ifdef NO_ABORT
#define ABORT(q) skip
#else
#define ABORT(q) open[2*q]=0; open[2*q+1]=0
#endif
#ifdef NO_NOTE
#define IN_DOUBT(p) false
#else
#define IN_DOUBT(p) (noted[Q(p)] && deleter!=p)
#endif
#ifdef UNCONFIRMED_DELETE
#define MAY_DELETE(p) true
#else
#define MAY_DELETE(p) MINE(p)
#endif
#ifdef RESEND
#define MAY_RESEND(p) true
#else
#define MAY_RESEND(p) MINE(p)
#endif
#ifdef ONE_VIEW
#define OVERLAPPED(p) AT_WORK(p)
#else
#define OVERLAPPED(p) (entry[p] && !before[p])
#endif
#define BEAT(q,k) beaten[2*q+k]=open[2*q+k] /* on S3 its completion may then store nothing */
#define STORES(p,k) (WANT(p,k)!=3)
#define KEY(p,k) \
 :: d_step{ st[p]==changing && STORES(p,k) && !sent[2*p+k] -> sent[2*p+k]=1 } \
 :: d_step{ sent[2*p+k] && open[2*p+k] -> open[2*p+k]=0; landed[2*p+k]=1; v[k]=1+p; BEAT(Q(p),k) } \
 :: d_step{ sent[2*p+k] && open[2*p+k] && beaten[2*p+k] -> open[2*p+k]=0; beaten[2*p+k]=0 } \
 :: d_step{ st[p]==changing && STORES(p,k) && !open[2*p+k] && !landed[2*p+k] && MAY_RESEND(p) -> open[2*p+k]=1 }
#define PUT(p) \
 :: d_step{ st[p]==idle -> begun++; order[p]=begun; open[2*p]=1; open[2*p+1]=STORES(p,1); st[p]=sending } \
 :: d_step{ st[p]==sending && !over[p] -> OVERTAKE(p); holds[p]=1; st[p]=holding } \
 :: d_step{ st[p]==holding && MINE(p) -> repairs[p]=AT_WORK(Q(p)); \
      if :: repairs[p] -> ABORT(Q(p)) :: else fi; st[p]=fenced } \
 :: d_step{ st[p]==fenced -> st[p]=(IN_DOUBT(p) -> failed : checked) } \
 :: d_step{ st[p]==checked -> entry[p]=1; st[p]=announced } \
 :: d_step{ st[p]==announced -> if :: CONFIRMED(p) -> st[p]=changing :: else -> ended[p]=1; st[p]=failed fi } \
 KEY(p,0) KEY(p,1) \
 :: d_step{ st[p]==changing && deleter==p && !sent[2*p+1] -> noted[p]=1 } \
 :: d_step{ st[p]==changing && noted[p] && MAY_DELETE(p) -> sent[2*p+1]=1 } \
 :: d_step{ deleter==p && sent[2*p+1] && !landed[2*p+1] -> landed[2*p+1]=1; v[1]=3; BEAT(Q(p),1) } \
 :: d_step{ noted[p] && landed[2*p+1] -> noted[p]=0 } \
 :: d_step{ st[p]==changing && landed[2*p] && landed[2*p+1] && MINE(p) -> st[p]=changed } \
 :: d_step{ st[p]==changed -> ended[p]=1; ended[Q(p)]=(ended[Q(p)] || repairs[p]); holds[p]=0; st[p]=done; \
      last=(last<2 && order[last]>order[p] -> last : p) }
active proctype m(){
 if :: deleter=0 :: deleter=1 :: deleter=2 fi;
 do
 PUT(0) PUT(1)
 :: d_step{ r==0 -> before[0]=ended[0]; before[1]=ended[1]; r=1 }
 :: d_step{ r==1 -> seen[0]=v[0]; r=2 }
 :: d_step{ r==2 -> seen[1]=v[1]; r=3 }
 :: d_step{ r==3 -> assert(OVERLAPPED(0) || OVERLAPPED(1) || WHOLE(seen[0],seen[1])); r=4 } /* a plan sees one put */
 /* Nothing that began earlier undoes a put that succeeded. */
 :: d_step{ last<2 && order[last]==2 -> assert(v[0]==WANT(last,0) && v[1]==WANT(last,1)) }
 od
}
