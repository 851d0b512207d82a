/* Keyed appends to one output, which is pruned, while the log goes back to a backup and the loss is
   accepted. A manifest that was on its way at the loss can land at any later time. Each job adds one
   key's rows to the newest version, and a key runs unless the log knows a result of it.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define JOBS 4
#define NONE JOBS
#define HAS(set,j) ((set>>(j))&1)
#define EACH for (j : 0 .. JOBS-1)
mtype={idle,sealed,noted,sent,written,lost};
mtype st=idle;
byte key[JOBS],sealedAs[JOBS],version[JOBS],rows[JOBS];   /* rows is a set of keys */
byte manifests,receipts,voids,flying,known,backup;        /* sets of jobs */
byte jobs,job,losses,j,top,newest,highest,k;
byte tombstone;
inline find(){ top=NONE; newest=tombstone;
 EACH { if :: HAS(manifests,j) && version[j]>=newest -> top=j; newest=version[j] :: else fi } }
#define ROWS (top==NONE -> 0 : rows[top])
inline tidy(){ j=0; top=0; newest=0; highest=0; k=0 }
inline check(){ find();
 EACH { assert(!HAS(known,j) || HAS(ROWS,key[j])) }   /* a key that is answered has its rows there */
 tidy() }
inline submit(wanted){ k=0;
 EACH { if :: HAS(known,j) && key[j]==wanted -> k=1 :: else fi }
 find();
 if
 :: k==0 -> assert(!HAS(ROWS,wanted));                 /* and no rows are added twice */
    job=jobs; jobs++; key[job]=wanted; rows[job]=ROWS|(1<<wanted);
    sealedAs[job]=newest+1; version[job]=newest+1; st=sealed
 :: else
 fi; tidy() }
inline accept(){ find(); highest=newest;
 EACH { if
  :: HAS(receipts,j) && !HAS(known,j) ->
     if
     :: sealedAs[j]>newest -> highest=(sealedAs[j]>highest -> sealedAs[j] : highest);
#ifndef NO_VOID
        voids=voids|(1<<j)
#endif
     :: sealedAs[j]<=newest && !HAS(voids,j) ->
#ifdef ONLY_MANIFESTS
        known=known|(manifests&(1<<j))
#else
        known=known|(1<<j)
#endif
     :: else
     fi
  :: else fi }
#ifndef NO_REISSUE
 if
 :: highest>newest && top!=NONE -> version[top]=highest+1
 :: highest>newest && top==NONE -> tombstone=highest+1
 :: else
 fi;
#endif
 st=idle; check() }
active proctype m(){
 do
 :: d_step{ st==idle && jobs<JOBS -> submit(0) }
 :: d_step{ st==idle && jobs<JOBS -> submit(1) }
 :: d_step{ st==idle && jobs<JOBS -> submit(2) }
#ifdef RECEIPT_LAST
 :: d_step{ st==sealed -> st=noted }
#else
 :: d_step{ st==sealed -> receipts=receipts|(1<<job); st=noted }
#endif
 :: d_step{ st==noted -> flying=flying|(1<<job); st=sent }
 :: d_step{ st==sent -> flying=flying&~(1<<job); manifests=manifests|(1<<job); st=written }
 :: d_step{ st==written -> receipts=receipts|(1<<job); known=known|(1<<job); st=idle; check() }
 :: d_step{ st==idle && flying -> manifests=manifests|flying; flying=0; check() }
 :: d_step{ st==idle -> find(); manifests=manifests&(1<<top); tidy() }   /* a prune */
 :: d_step{ st==idle -> backup=known }
 :: d_step{ st!=lost && losses<2 -> losses++; known=backup; st=lost }
 :: d_step{ st==lost -> accept() }
 od
}
