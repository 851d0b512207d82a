package dev.mayfly.tables.commit;

import dev.mayfly.tables.TableChange;
import java.util.List;

/**
 * Commits what the phases of a transaction have made of one table, as one snapshot. The files that
 * they have added and removed again are in none, and go when the job ends.
 *
 * @param commit has the table as it was before them all, and what other tables' steps have read of
 *     it
 * @param head the last private one, as JSON
 * @param alterations those that it has had. Only the first may be a roll-back
 */
public record NetCommit(Commit commit, String head, List<TableChange> alterations)
    implements JointCommit.Part {}
