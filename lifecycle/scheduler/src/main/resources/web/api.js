// Calls the API through whichever member answers. A follower relays to the leader, and the page
// moves on to another member when its own stops, so it outlives any one of them.

const TOKEN = 'mayfly-token';
const DRAFT = 'mayfly-draft';
const LAST_WRITE = 'mayfly-last-write';
const SESSION = 'mayfly-session';
const LAST_QUERY = 'mayfly-last-query';
const EARLIER = 'mayfly-earlier';

/** A gateway takes no longer statement, and a browser's storage is small. */
const MOST_DRAFT = 1_000_000;

/** A paused member takes the connection and never answers. */
const FIRST_BYTE_MS = 4000;
const DEADLINE_MS = 60_000;

const SILENCE = { status: 503, body: { message: 'no scheduler answers; still trying' } };
const ODD_TOKEN = {
  status: 401,
  body: { message: 'the token has a character that no token has, such as a curly quote' },
};

/** The member that served the page comes first, since it may be the only one within reach. */
let members = [new URL('.', location.href).href];
let current = members[0];

/** How far the schedulers' clock is ahead of this browser's. */
let aheadMs = 0;

/** The time by the schedulers' clock, which is the one that jobs' times go by. */
export const now = () => Date.now() + aheadMs;

export const currentToken = () => sessionStorage.getItem(TOKEN);
export const hasToken = () => currentToken() !== null;

export function forgetToken() {
  for (const name of [TOKEN, DRAFT, LAST_WRITE, SESSION, LAST_QUERY, EARLIER])
    sessionStorage.removeItem(name);
}

export function setToken(token) {
  if (token.trim() !== currentToken()) forgetToken();
  sessionStorage.setItem(TOKEN, token.trim());
}

/** The editor's text outlives a reload, but not its user's token. */
export const draft = () => sessionStorage.getItem(DRAFT) ?? '';
export const keepDraft = (text) => sessionStorage.setItem(DRAFT, text.length <= MOST_DRAFT ? text : '');

const kept = (name) => ({
  read: () => JSON.parse(sessionStorage.getItem(name)),
  keep(value, token) {
    if (token === currentToken()) sessionStorage.setItem(name, JSON.stringify(value));
  },
});

/** So does the `sql` of the last write that may have counted, with its `place` until it has ended. */
export const lastWrite = kept(LAST_WRITE);

/** And what the session's statements have set, since the text means another thing without it. */
export const lastSession = kept(SESSION);

/** And the `sql` of the query whose rows are shown, with the `place` at which a gateway has them. */
export const lastQuery = kept(LAST_QUERY);

/** And the texts that were last run, latest first. */
export const earlierTexts = kept(EARLIER);

async function send(member, method, path, token) {
  // A browser refuses to send such a header, which would look like silence.
  if (/[^ -~]/.test(token)) return ODD_TOKEN;
  const silence = new AbortController();
  const timer = setTimeout(() => silence.abort(), FIRST_BYTE_MS);
  try {
    const response = await fetch(`${member}v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${token}`, 'Mayfly-Relay': 'yes' },
      signal: AbortSignal.any([silence.signal, AbortSignal.timeout(DEADLINE_MS)]),
    });
    clearTimeout(timer);
    aheadMs = Number(response.headers.get('Mayfly-Time') ?? now()) - Date.now();
    return { status: response.status, body: await response.json() };
  } catch {
    return SILENCE;
  }
}

/**
 * Every request can be repeated, so one whose outcome is unknown goes to the next member. The error
 * is `final` if the request was refused. Otherwise the caller must repeat it, or drop it knowingly.
 */
async function call(method, path, token) {
  const first = members.indexOf(current);
  let answer = SILENCE;
  for (const member of [...members.slice(first), ...members.slice(0, first)]) {
    const reply = await send(member, method, path, token);
    // A member that answers knows more of the cause than one that is down.
    if (reply !== SILENCE) answer = reply;
    if (reply.status !== 503) {
      current = member;
      break;
    }
  }
  if (answer.status === 401 && token === currentToken()) forgetToken();
  if (answer.status === 200) return answer.body;
  throw Object.assign(new Error(answer.body.message), {
    final: answer.status < 500 && answer.status !== 429,
  });
}

export const get = (path) => call('GET', path, currentToken());
export const post = (path, token) => call('POST', path, token);

/** Asks who the token's user is, and learns where the other members are. */
export async function whoAmI() {
  const me = await get('me');
  members = [...new Set([members[0], current, ...me.members.map((url) => `${url}/`)])];
  return me;
}
