// The server. It answers only requests with this header, which no page of another origin can send.
const headers = { "x-meshline-dashboard": "1" };

const POLL_MS = 1000;

/** The server gives up on a relay after 2 s, and may try three in a row. */
const LIMIT_MS = 10_000;

/** For a request that goes to every relay. */
export const SEARCH_LIMIT_MS = 120_000;

async function request(path, options, limitMs = LIMIT_MS) {
  const unanswered = () => Promise.reject(new Error("the dashboard's server does not answer"));
  const response = await fetch(`api/${path}`, { headers, signal: AbortSignal.timeout(limitMs), ...options }).catch(unanswered);
  const text = await response.text().catch(unanswered);
  if (!response.ok) throw new Error(text);
  return JSON.parse(text);
}

export const get = (path, limitMs) => request(path, {}, limitMs);
export const post = (path, body) => request(path, { method: "POST", body });
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Runs `step` once a second until `signal` is aborted. A page that nobody sees costs the fleet nothing. */
export async function poll(step, signal) {
  while (!signal?.aborted) {
    await Promise.all([document.hidden || step().catch(console.warn), pause(POLL_MS)]);
  }
}
