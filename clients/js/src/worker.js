// The only use of `import.meta`, which React Native's engine can't parse. There `package.json` puts `no-worker.js` in its place.

export const startWorker = () => new Worker(new URL("./age-worker.js", import.meta.url), { type: "module" });
