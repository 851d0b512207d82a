// Calls the API through whichever member answers. A follower relays to the leader, and the page
// moves on to another member when its own stops, so it outlives any one of them.

const TOKEN = 'mayfly-token';

/** A paused member takes the connection and never answers. */
const FIRST_BYTE_MS = 4000;
const DEADLINE_MS = 60_000;

/** The member that served the page comes first, since it may be the only one within reach. */
let members = [new URL('.', location.href).href];
let current = members[0];

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN, token.trim());
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

async function send(member, method, path) {
  const silence = new AbortController();
  const timer = setTimeout(() => silence.abort(), FIRST_BYTE_MS);
  try {
    const response = await fetch(`${member}v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`, 'Mayfly-Relay': 'yes' },
      signal: AbortSignal.any([silence.signal, AbortSignal.timeout(DEADLINE_MS)]),
    });
    clearTimeout(timer);
    return { status: response.status, body: await response.json() };
  } catch {
    return { status: 503, body: { message: 'no scheduler answers; still trying' } };
  }
}

/** Every request can be repeated, so one whose outcome is unknown goes to the next member. */
async function call(method, path) {
  const first = members.indexOf(current);
  let answer;
  for (const member of [...members.slice(first), ...members.slice(0, first)]) {
    answer = await send(member, method, path);
    if (answer.status !== 503) {
      current = member;
      break;
    }
  }
  if (answer.status === 401) forgetToken();
  if (answer.status !== 200) throw new Error(answer.body.message);
  return answer.body;
}

export const get = (path) => call('GET', path);
export const post = (path) => call('POST', path);

/** Asks who the token's user is, and learns where the other members are. */
export async function whoAmI() {
  const me = await get('me');
  members = [...new Set([members[0], current, ...me.members.map((url) => `${url}/`)])];
  return me;
}
