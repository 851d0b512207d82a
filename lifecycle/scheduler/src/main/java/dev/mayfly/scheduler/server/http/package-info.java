/**
 * The HTTP/JSON API of docs/reference/http-api.md, and the web page.
 *
 * <p>The manual leaves out the routes that only Mayfly's own clients need. All are under {@code
 * /v1}:
 *
 * <ul>
 *   <li>{@code GET jobs/ID/phase?sender=NAME} waits up to a second for a transaction to need its
 *       next phase, which is another plan, and must be asked at least every 20 s. {@code POST
 *       jobs/ID/phase/fail} fails the job if it waits for that phase, and keeps its work.
 *   <li>{@code POST jobs/ID/release} and {@code key/release} give up one try at a submit. A try
 *       that is refused for good stays refused, so asking again takes a new {@code tryId}.
 *   <li>{@code GET key?key=KEY} gives a key's last job and its stamp, which a retry gets before it
 *       plans. {@code POST key/close} returns the job that has started under a key, or sees that
 *       none ever does.
 *   <li>{@code POST failed-sends} stores what a retry must know of a keyed change that failed with
 *       no job. For one with a job, the client asks for {@code jobs/ID/statement?final=true} before
 *       it reports the failure.
 *   <li>{@code POST catalog/read} gives the entries that a user may see, as of one commit. {@code
 *       POST catalog/key} gives a statement's commit or running job, or 409 if another has spent
 *       the key. A change of tables reserves an empty output, and its plan has a transaction and a
 *       last stage that commits.
 *   <li>{@code GET jobs/ID/recipe} gives what was stored in order to plan a failed job again, and
 *       {@code GET loops} up to 100 loops in the history.
 *   <li>{@code GET jobs/ID/seal?wait=MS} gives a query's manifest early, though only the job's
 *       status says whether those rows count. {@code GET jobs/ID/answer} gives the rows of one with
 *       no manifest, until {@code POST answers/expire} drops them.
 *   <li>{@code POST outputs/prune} marks older versions as pruned, and the client deletes them.
 *   <li>{@code POST puts} begins a put. Under {@code puts/TOKEN/}, {@code sending} keeps its place
 *       every 15 s. {@code hold} claims its names every second, and gives 429 while an earlier put
 *       has them or 410 once a later one has. {@code finish} ends it, and {@code release} gives it
 *       up.
 *   <li>{@code POST vouch} writes a marker, so that the loss of what was just stored would be
 *       noticed. {@code GET vouch?under=PREFIX} gives the outputs that the log knows there.
 *   <li>{@code POST incidents} notes a refused run.
 *   <li>{@code due-tries}, {@code tended-tables}, {@code errands} and {@code member/leavers} are
 *       for the gateways' secret alone.
 * </ul>
 *
 * <p>A gateway opens the routes for submitting to a user who is not trusted by adding its secret,
 * in the header {@code Mayfly-Gateway}. With {@code Mayfly-Relay}, a follower passes a {@code GET}
 * or a cancel on to the leader instead of redirecting it.
 */
package dev.mayfly.scheduler.server.http;
