# A dropped role's grants and tables went to whoever had or took its name

**Found by** a tester of rights, a model that wrote none of the code.

**How it showed.** After `DROP ROLE r`, the members of a later role `r`, or a user of that name, read the old role's tables. A new role also got the tables of a user who had left.

**Cause.** Rights go by name. The drop removed only the role's own record, and `CREATE ROLE` looked only at present users.

**Fix.** The seal of a drop removes every grant to the role, in the same commit. The leader refuses the drop while the role owns anything, and refuses a new role whose name owns or was
granted anything, which also covers what earlier drops left. Refusing every drop of a role with grants was simpler, but would stop scripts that work on 0.5.0. Having the planner list
and revoke the grants would miss one that is made meanwhile.

The first fix judged the catalog before the whole transaction. A tester showed that this refused a handover and a drop in one transaction, and let a gift and a drop through.
Each such write is now judged on a draft of the writes before it.

**Test.** `RoleNamesTest`, which was seen to fail without the fix.

**Cost.** Before level 6 a role with grants can't be dropped. A role must be created before anything is granted to it. Each of these statements goes through the catalog once or twice.
