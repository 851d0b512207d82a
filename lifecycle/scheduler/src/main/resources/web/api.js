// Reads the API of the member that served the page. A follower relays to the leader.

const TOKEN = 'mayfly-token';
const DEADLINE_MS = 30_000;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN, token.trim());
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

export async function get(path) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`, 'Mayfly-Relay': 'yes' },
    signal: AbortSignal.timeout(DEADLINE_MS),
  }).catch(() => {
    throw new Error('this scheduler does not answer; still trying');
  });
  const body = await response.json();
  if (response.status === 401) forgetToken();
  if (!response.ok) throw new Error(body.message);
  return body;
}
