// One statement, from its text to its first rows. The rest stay at the gateway until a download.

import { cancel as cancelJob } from './cancels.js';

export const SHOWN_ROWS = 1000;

export class Statement {
  columns = [];
  rows = [];
  warnings = [];
  stats = null;
  job = null;
  updateType = null;
  updateCount = null;

  /** As the gateway describes one. It has `outcomeUnknown` if the statement may yet take effect. */
  error = null;

  /** Why no gateway answers at the moment. */
  trouble = null;
  cancelling = false;
  ended = false;
  mayWrite = false;

  #session;
  #changed;
  #next = null;

  /** The request that gave its first rows. Any request can be repeated. */
  #firstRows = null;

  /** With a `place`, it follows a write, or fetches a query's rows, from before a reload. */
  constructor(session, sql, changed, place) {
    this.sql = sql;
    this.#session = session;
    this.#changed = changed;
    if (place) {
      ({ next: this.#next, job: this.job, stats: this.stats, cancelling: this.cancelling } = place);
      this.mayWrite = !place.reads;
    }
    this.#run();
  }

  /** All that it takes to follow it, if it is a write that has not ended. */
  get place() {
    const { job, stats, cancelling } = this;
    return this.mayWrite && !this.ended && this.#next ? { next: this.#next, job, stats, cancelling } : null;
  }

  /** All that it takes to fetch its rows again, if it is a query whose job has given any. */
  get placeOfRows() {
    const { job, stats, ended, error } = this;
    return ended && !error && !this.updateType && job && this.#firstRows
      ? { next: this.#firstRows, job, stats, cancelling: false, reads: true }
      : null;
  }

  /** Whether `rows` has them all. */
  get whole() {
    return !this.#next;
  }

  async #run() {
    const waiting = (problem) => {
      this.trouble = problem;
      this.#changed();
    };
    try {
      if (!this.#next) {
        const first = await this.#session.start(this.sql);
        this.mayWrite = first.mayWrite;
        this.#take(first);
        this.#changed();
      }
      // Only a gateway can tell what became of a write, so the page never stops asking.
      const options = this.mayWrite ? { waiting, patienceMs: Infinity } : { waiting };
      while (this.#next && this.rows.length <= SHOWN_ROWS) {
        // It is followed even then, since only the next answer tells whether the cancel was in time.
        if (this.cancelling) await this.#session.cancel(this.#next, options);
        this.#take(await this.#session.follow(this.#next, options));
        this.#changed();
      }
    } catch (error) {
      this.error = { message: error.message, outcomeUnknown: Boolean(this.#next) };
    }
    this.ended = true;
    this.#changed();
  }

  #take(answer) {
    if (answer.data.length > 0) this.#firstRows ??= this.#next;
    this.#next = answer.nextUri;
    this.trouble = null;
    this.error = answer.error && {
      ...answer.error,
      outcomeUnknown: answer.error.errorName === 'ABANDONED_QUERY',
    };
    this.columns = answer.columns ?? this.columns;
    this.rows = this.rows.concat(answer.data);
    this.updateType = answer.updateType;
    this.updateCount = answer.updateCount;
    this.warnings.push(...answer.warnings.map((warning) => warning.message));
    const job = new URLSearchParams(new URL(answer.infoUri).hash.slice(1)).get('job');
    if (job) [this.job, this.stats] = [job, answer.stats];
  }

  cancel() {
    this.cancelling = true;
    // This one only saves a second. The loop sends it again, and reports a failure.
    if (this.#next) this.#session.cancel(this.#next).catch(() => {});
    // The schedulers need no gateway to stop a job.
    if (this.job && (this.mayWrite || this.trouble)) cancelJob(this.job, 'the statement');
    this.#changed();
  }

  /** All rows of a statement that has ended, a page at a time. It does not run again. */
  async *pages() {
    yield this.rows;
    for (let next = this.#next; next; ) {
      const answer = await this.#session.follow(next);
      if (answer.error) throw new Error(answer.error.message);
      yield answer.data;
      next = answer.nextUri;
    }
  }
}
