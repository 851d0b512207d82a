// Cancels that the user has confirmed. Each is repeated until the cluster grants or refuses it,
// whichever view is open, and is taken up again after a reload.

import { currentToken, post } from './api.js';
import { el } from './dom.js';
import { button } from './parts.js';
import { fill } from './redraw.js';

const UNANSWERED = 'mayfly-cancels';
const RETRY_MS = 500;

/** The names of the jobs, by id. */
const unanswered = new Map(JSON.parse(sessionStorage.getItem(UNANSWERED)));

/** What to tell the user, by job. A refusal stays until it is dismissed. */
const refusals = new Map();

function changed() {
  sessionStorage.setItem(UNANSWERED, JSON.stringify([...unanswered]));
  // The browser asks before the tab is left. A standing handler would delay every departure.
  window.onbeforeunload = unanswered.size > 0 ? (event) => event.preventDefault() : null;
  const dismiss = (id) => {
    refusals.delete(id);
    changed();
  };
  fill(document.getElementById('cancels'), [
    ...[...unanswered].map(([id, name]) =>
      el(
        'p',
        { id: `cancelling-${id}`, className: 'notice' },
        `Cancelling ${name}. Keep this tab open until a scheduler confirms it.`,
      ),
    ),
    ...[...refusals].map(([id, text]) =>
      el(
        'p',
        { id: `refused-${id}`, className: 'notice bad' },
        `${text} `,
        button(`dismiss-${id}`, 'Dismiss', () => dismiss(id)),
      ),
    ),
  ]);
}

export const isCancelling = (id) => unanswered.has(id);

/** Resolves once the cancel has its answer. */
export async function cancel(id, name) {
  unanswered.set(id, name);
  refusals.delete(id);
  changed();
  // Signing out does not take the cancel back.
  const token = currentToken();
  for (;;) {
    try {
      await post(`jobs/${encodeURIComponent(id)}/cancel`, token);
      break;
    } catch (error) {
      if (error.final) {
        refusals.set(id, `The cancel of ${name} was refused: ${error.message}.`);
        break;
      }
      await new Promise((wake) => setTimeout(wake, RETRY_MS));
    }
  }
  unanswered.delete(id);
  changed();
}

for (const [id, name] of unanswered) cancel(id, name);
