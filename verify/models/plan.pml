/* Stages that are planned while a job runs. A producer is read by a planner, whose result adds a
   consumer stage in the same record. Every run of a task may give another result, so a result is
   named by its token. A roll-back may come at any time before the seal. The planner and the consumer
   may each have a backup. As in commit.pml, a leader's proposal applies late or never, and a worker
   may send its result at any time, whether or not it still has its lease.
   With no -D flag this is Mayfly's design; each flag is one looser reading or a bug. */
#define TOKENS 6
#define PRODUCER 0
#define PLANNER 1
#define CONSUMER 2
byte tok, epoch, live[3], backup[3], result[3];
byte plan;                /* the planner's result that the consumer stage came from, or 0 */
byte source[TOKENS+1];    /* per attempt: the result that it was told to read or carry out */
bit sealed, proposed; byte pTask, pEpoch, pSource, pHolder; /* one grant on its way to the log */

#define INPUT(t) (t==PRODUCER -> 255 : (t==PLANNER -> result[PRODUCER] : plan))

#ifdef SEAL_BEFORE_PLAN
#define ALL_DONE (result[PLANNER] && (!plan || result[CONSUMER]))
#else
#define ALL_DONE (result[PLANNER] && result[CONSUMER])
#endif

inline reset(t){
#ifdef BACKUP_SURVIVES
  live[t]=backup[t];
#else
  live[t]=0;
#endif
  backup[t]=0; result[t]=0
}
inline rollBack(t){
  epoch++; reset(CONSUMER);
  if :: t<=PLANNER -> reset(PLANNER);
#ifndef PLAN_SURVIVES
     plan=0
#endif
  :: else fi;
  if :: t==PRODUCER -> reset(PRODUCER) :: else fi
}
inline finish(t){
  result[t]=live[t]; live[t]=0; backup[t]=0;
#ifndef SEAL_BEFORE_PLAN
  if :: t==PLANNER && !plan -> plan=result[t] :: else fi
#endif
}
#define TASK(t) \
 :: d_step{ !proposed && INPUT(t) && !result[t] -> proposed=1; pTask=t; pEpoch=epoch; pSource=INPUT(t); pHolder=live[t] } \
 :: d_step{ live[t] -> live[t]=backup[t]; backup[t]=0 } \
 :: d_step{ backup[t] -> backup[t]=0 } \
 :: d_step{ live[t] -> finish(t) } \
 :: d_step{ !sealed && result[t] && epoch<2 -> rollBack(t) }

active proctype m(){
 do
 TASK(PRODUCER) TASK(PLANNER) TASK(CONSUMER)
 :: d_step{ proposed ->
      if
      :: pEpoch==epoch && tok<TOKENS && INPUT(pTask) && !result[pTask] && live[pTask]==pHolder && !backup[pTask] ->
         tok++; source[tok]=pSource;
         if :: pHolder -> backup[pTask]=tok :: else -> live[pTask]=tok fi
      :: else
      fi; proposed=0; pTask=0; pEpoch=0; pSource=0; pHolder=0 }
 :: d_step{ proposed -> proposed=0; pTask=0; pEpoch=0; pSource=0; pHolder=0 } /* leader change */
#ifdef SEAL_BEFORE_PLAN
 :: d_step{ result[PLANNER] && !plan -> plan=result[PLANNER] } /* the plan as a record of its own */
#endif
 :: d_step{ !sealed && ALL_DONE -> sealed=1;
      /* the output comes from one run of each task */
      assert(result[CONSUMER] && source[result[CONSUMER]]==result[PLANNER] && source[result[PLANNER]]==result[PRODUCER]) }
 od
}
