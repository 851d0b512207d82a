// Trino's client protocol. Any gateway can answer any request, and any request can be repeated, so
// one that gets no answer goes to the next gateway.

import { currentToken, lastSession } from './api.js';

/** Longer than a gateway waits for a leader. */
const FIRST_BYTE_MS = 20_000;
const PATIENCE_MS = 120_000;
const RETRY_MS = 500;

/** The header that sends a part of the session, and those with which a gateway adds to it and takes away. */
const LISTS = [
  ['X-Trino-Session', 'X-Trino-Set-Session', 'X-Trino-Clear-Session'],
  ['X-Trino-Prepared-Statement', 'X-Trino-Added-Prepare', 'X-Trino-Deallocated-Prepare'],
];

const SETTERS = ['X-Trino-Set-Schema', ...LISTS.flatMap((list) => list.slice(1))];

/** A number that JavaScript would round or spell otherwise keeps the gateway's digits. */
function exact(_key, value, context) {
  if (typeof value !== 'number') return value;
  if (!context) throw new Error('This browser is too old to read large numbers exactly. Update it.');
  return String(value) === context.source ? value : JSON.rawJSON(context.source);
}

/** JavaScript puts an object's keys in order if they are whole numbers, so those get a mark. */
const NUMBER_KEY = /([{,]")(#*\d+":)/g;
const MARKED = /^#+\d+$/;

function withoutMarks(value) {
  if (!value || typeof value !== 'object' || Array.isArray(value)) return value;
  if (!Object.keys(value).some((key) => MARKED.test(key))) return value;
  const entries = Object.entries(value).map(([key, each]) => [MARKED.test(key) ? key.slice(1) : key, each]);
  return new Proxy(Object.fromEntries(entries), { ownKeys: () => entries.map(([key]) => key) });
}

const rowsIn = (text) =>
  JSON.parse(text.replace(NUMBER_KEY, '$1#$2'), (key, value, context) =>
    exact(key, withoutMarks(value), context),
  ).data;

async function sendOnce(url, method, headers, body) {
  const silence = new AbortController();
  const timer = setTimeout(() => silence.abort(), FIRST_BYTE_MS);
  const signal = AbortSignal.any([silence.signal, AbortSignal.timeout(PATIENCE_MS)]);
  try {
    const response = await fetch(url, { method, headers, body, signal, credentials: 'omit' });
    clearTimeout(timer);
    const text = await response.text();
    // A reply that was cut inside its headers can look whole.
    return response.status === 200 && !text
      ? null
      : { status: response.status, headers: response.headers, text };
  } catch {
    return null;
  }
}

/** One user's session, which the client keeps. It goes on under its token after a sign-out. */
export class Session {
  #token = currentToken();
  #lists = new Map(LISTS.map(([header]) => [header, new Map()]));
  #schema = null;
  #gateways;
  #turn = 0;

  constructor(gateways) {
    this.#gateways = gateways;
    const last = lastSession.read();
    this.#schema = last?.schema ?? null;
    for (const [header, pairs] of last?.lists ?? []) this.#lists.set(header, new Map(pairs));
  }

  /** What `USE` and `SET SESSION` have set. */
  settings() {
    const properties = new URLSearchParams([...this.#lists.get('X-Trino-Session').values()].join('&'));
    return [...(this.#schema ? [['schema', this.#schema]] : []), ...properties].map((pair) =>
      pair.join(' = '),
    );
  }

  /** Returns the first answer. Nothing runs until that is followed, so it gives up at once. */
  async start(sql) {
    const headers = {
      'X-Trino-Catalog': 'mayfly',
      'X-Trino-Schema': this.#schema ?? '',
      'X-Trino-Time-Zone': Intl.DateTimeFormat().resolvedOptions().timeZone ?? 'UTC',
    };
    for (const [header, pairs] of this.#lists) headers[header] = [...pairs.values()].join(',');
    return this.#read(await this.#send('POST', '/v1/statement', { headers, body: sql, patienceMs: 0 }));
  }

  /** In `options`, `waiting` hears why there is no answer yet, for up to `patienceMs`. */
  async follow(uri, options = {}) {
    return this.#read(await this.#send('GET', new URL(uri).pathname, options));
  }

  cancel(uri, options = {}) {
    return this.#send('DELETE', new URL(uri).pathname, options);
  }

  #read({ headers, text }) {
    this.#schema = headers.get('X-Trino-Set-Schema') ?? this.#schema;
    for (const [header, add, remove] of LISTS) {
      const pair = headers.get(add);
      if (pair) this.#lists.get(header).set(pair.split('=')[0], pair);
      this.#lists.get(header).delete(headers.get(remove));
    }
    if (SETTERS.some((header) => headers.has(header))) {
      const lists = [...this.#lists].map(([header, pairs]) => [header, [...pairs]]);
      lastSession.keep({ schema: this.#schema, lists }, this.#token);
    }
    const answer = JSON.parse(text);
    const mayWrite = headers.get('X-Mayfly-May-Write') !== 'false';
    return { ...answer, mayWrite, data: answer.data ? rowsIn(text) : [] };
  }

  async #send(method, path, { headers, body, waiting, patienceMs = PATIENCE_MS }) {
    const all = new Headers({ ...headers, Authorization: `Bearer ${this.#token}` });
    const deadline = performance.now() + patienceMs;
    for (;;) {
      let problem = `No gateway answers. Check that this browser can open ${this.#gateways[0]}/v1/info.`;
      for (const _ of this.#gateways) {
        const turn = this.#turn;
        const reply = await sendOnce(this.#gateways[turn] + path, method, all, body);
        if (reply?.status < 300) return reply;
        if (reply?.status < 500 && reply.status !== 429)
          throw new Error(reply.text || `HTTP ${reply.status}`);
        problem = reply?.text || problem;
        this.#turn = (turn + 1) % this.#gateways.length;
      }
      if (performance.now() >= deadline) throw new Error(problem);
      waiting?.(problem);
      await new Promise((wake) => setTimeout(wake, RETRY_MS));
    }
  }
}
