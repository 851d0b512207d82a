// One statement, from its text to its first rows. The rest stay at the gateway until a download.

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

  #session;
  #changed;
  #next = null;

  constructor(session, sql, changed) {
    this.sql = sql;
    this.#session = session;
    this.#changed = changed;
    this.#run();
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
      this.#take(await this.#session.start(this.sql));
      while (this.#next && this.rows.length <= SHOWN_ROWS) {
        // It is followed even then, since only the next answer tells whether the cancel was in time.
        if (this.cancelling) await this.#session.cancel(this.#next);
        this.#take(await this.#session.follow(this.#next, waiting));
        this.#changed();
      }
    } catch (error) {
      this.error = { message: error.message, outcomeUnknown: Boolean(this.#next) };
    }
    this.ended = true;
    this.#changed();
  }

  #take(answer) {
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
