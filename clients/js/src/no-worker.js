// React Native's `worker.js`. It has no encoded transforms, so nothing asks for a worker.

/** @returns {Worker} */
export function startWorker() {
  throw new Error("there are no workers here");
}
