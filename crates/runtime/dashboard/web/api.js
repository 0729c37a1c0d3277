// The server. It answers only requests with this header, which no page of another origin can send.
const headers = { "x-meshline-dashboard": "1" };

const POLL_MS = 1000;

async function request(path, options) {
  const response = await fetch(`api/${path}`, { headers, ...options });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export const get = (path) => request(path);
export const post = (path, body) => request(path, { method: "POST", body });
export const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Runs `step` once a second until `signal` is aborted. A page that nobody sees costs the fleet nothing. */
export async function poll(step, signal) {
  while (!signal?.aborted) {
    await Promise.all([document.hidden || step().catch(console.warn), pause(POLL_MS)]);
  }
}
