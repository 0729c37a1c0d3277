// WebSockets to the party's edges. Relays keep nothing for a page, so any of them will do.

/** @typedef {import("./credential.js").Edge} Edge */

/** A relay that has not answered for this long is given up. */
const PATIENCE_MS = 2500;

/** While one is this slow to connect, the next is tried as well (RFC 8305). */
const SLOW_MS = 500;

/** One that has failed is left alone for this long, and for up to as long again, so that pages don't come back at once. */
const REST_MS = 1500;

/** One that answers, but can't serve the page, is a last resort for this long. */
const AVOIDED_MS = 10_000;

/** The code with which a relay closes the socket of a token that no relay will take. */
const BAD_TOKEN = 4001;

/** The code with which it closes a socket whose place another has taken. The reason names that one's load. */
const REPLACED = 4002;

/** The code of a relay that may not be this token's edge (RFC 6455, "policy violation"). */
const NOT_ITS_EDGE = 1008;

/**
 * @typedef {object} Hooks
 * @property {(edges: Edge[]) => Edge[]} choose Which of the edges that seem to be up should have sockets.
 * @property {(edge: Edge) => {everyMs: number, standBy: boolean, ice?: string[], turnName?: string}} question How to ask an edge for the call's status.
 * @property {(edge: Edge, message: any) => void} message
 * @property {() => object | undefined} [report] What the party has received, for the call's record.
 * @property {() => void} opened
 * @property {(edge: Edge) => void} lost An edge that had answered has gone.
 * @property {() => void} badToken Two edges have rejected the token.
 * @property {() => void} turnedAway No edge is left to try, and one has said that it is not this token's.
 * @property {Rivalry} [rivalry]
 */

/**
 * @typedef {object} Rivalry For loads that have no other way to learn of each other.
 * @property {() => string} name This load's.
 * @property {(name: string) => void} replaced The load of that name has taken one of this one's sockets.
 * @property {() => boolean} isSuspected An earlier load may be at any edge, so all should be dialled.
 */

/**
 * @typedef {object} Link
 * @property {WebSocket} socket
 * @property {number} began
 * @property {number} asked When the last request for a status left.
 * @property {boolean} isAwaited Nothing has come since.
 * @property {boolean} hasAnswered
 * @property {number[]} requests When those left that have had no status yet.
 * @property {number} [leastRttMs]
 */

export class Sockets {
  /** @type {Map<Edge, Link>} */
  #links = new Map();
  /** @type {Map<Edge, {until: number, code?: number}>} */
  #failures = new Map();
  /** @type {Map<Edge, number>} Until when. */
  #avoided = new Map();
  /** @type {Edge[]} */
  #wanted = [];
  #credential;
  /** Edges' proofs that this load came before its token expired, and that its call is admitted. Only a reload inherits them. */
  proofs = new URLSearchParams();
  /** This load has come only for the mail, so its socket must not replace that of a page in the call. */
  onlyCollects = false;
  #hooks;

  /** @param {import("./credential.js").Credential} credential @param {Hooks} hooks */
  constructor(credential, hooks) {
    this.#credential = credential;
    this.#hooks = hooks;
    if (this.#edges.length === 0) throw new TypeError("no edge has a `web` URL; give relays one in the directory");
  }

  /** The call adds to these as relays are added. */
  get #edges() {
    return this.#credential.edges.filter((edge) => edge.web);
  }

  /** The edges that have an open socket, best first. */
  get open() {
    const isOpen = (/** @type {Edge} */ edge) => this.#links.get(edge)?.socket.readyState === WebSocket.OPEN;
    return [...new Set([...this.#wanted, ...this.#links.keys()])].filter(isOpen);
  }

  /** For how long an edge has owed an answer, beyond the round trip. @param {Edge | undefined} edge */
  waitedMs(edge) {
    const link = edge && this.#links.get(edge);
    return link?.isAwaited && link.hasAnswered ? performance.now() - link.asked - (link.leastRttMs ?? 0) : 0;
  }

  /** @param {object} message It is lost if no socket is open. */
  send(message) {
    this.#links.get(this.open[0])?.socket.send(JSON.stringify(message));
  }

  /** Tells the edges that the party has hung up. That is only for the call's record: they can't read its goodbye. */
  sayHungUp() {
    const status = JSON.stringify({ type: "status", stand_by: false, hung_up: true, report: this.#hooks.report?.() });
    this.open.forEach((edge) => this.#links.get(edge)?.socket.send(status));
  }

  /** Prefers any other edge to this one for a while. Its socket is kept until another has answered. @param {Edge} edge */
  avoid(edge) {
    this.#avoided.set(edge, performance.now() + AVOIDED_MS);
  }

  tick() {
    const now = performance.now();
    for (const [edge, link] of this.#links) {
      if (link.isAwaited && now - link.asked > PATIENCE_MS) this.#fail(edge);
      else if (!link.isAwaited && now - link.asked >= this.#hooks.question(edge).everyMs) this.#ask(edge, link);
    }
    const open = this.open;
    const isSlow = (/** @type {Edge} */ edge) => now - (this.#links.get(edge)?.began ?? now) > SLOW_MS;
    const isResting = (/** @type {Edge} */ edge) => now < (this.#failures.get(edge)?.until ?? 0);
    const up = this.#edges.filter((it) => open.includes(it) || !(isSlow(it) || isResting(it)));
    const good = up.filter((edge) => now >= (this.#avoided.get(edge) ?? 0));
    this.#wanted = this.#hooks.choose(good.length > 0 ? good : up);
    if (this.#hooks.rivalry?.isSuspected()) this.#wanted = [...new Set([...this.#wanted, ...up])];
    this.#wanted.filter((edge) => !this.#links.has(edge)).forEach((edge) => this.#dial(edge));
    if (this.#wanted.every((edge) => this.#links.get(edge)?.hasAnswered)) {
      open.filter((edge) => !this.#wanted.includes(edge)).forEach((edge) => this.#drop(edge));
    }
  }

  /** Also for a change of network, which leaves sockets dead without a word. The next tick opens new ones. */
  close() {
    [...this.#links.keys()].forEach((edge) => this.#drop(edge));
    this.#failures.clear();
  }

  /** @param {Edge} edge */
  #dial(edge) {
    const url = /** @type {string} */ (edge.web);
    const parameters = new URLSearchParams(`${this.proofs}`);
    if (this.#hooks.rivalry) parameters.set("load", this.#hooks.rivalry.name());
    if (this.onlyCollects) parameters.set("collects", "1");
    const query = `${parameters}` && `${url.includes("?") ? "&" : "?"}${parameters}`;
    const [socket, now] = [new WebSocket(url + query), performance.now()];
    /** @type {Link} */
    const link = { socket, began: now, asked: now, isAwaited: true, hasAnswered: false, requests: [] };
    this.#links.set(edge, link);
    socket.onopen = () => {
      socket.send(this.#credential.token);
      this.#ask(edge, link);
      this.#hooks.opened();
    };
    socket.onmessage = ({ data }) => {
      Object.assign(link, { isAwaited: false, hasAnswered: true });
      this.#failures.delete(edge);
      const message = JSON.parse(data);
      const askedAt = message.type === "status" ? link.requests.shift() : undefined;
      if (askedAt !== undefined) link.leastRttMs = Math.min(link.leastRttMs ?? Infinity, performance.now() - askedAt);
      for (const name of ["joined", "admitted"]) if (message[name]) this.proofs.set(name, message[name]);
      this.#hooks.message(edge, message);
    };
    socket.onclose = ({ code, reason }) => {
      if (code === REPLACED) this.#hooks.rivalry?.replaced(reason);
      this.#fail(edge, code);
    };
  }

  /** @param {Edge} edge @param {Link} link */
  #ask(edge, link) {
    const { standBy, ice, turnName } = this.#hooks.question(edge);
    link.socket.send(JSON.stringify({ type: "status", stand_by: standBy, ice, turn_name: turnName, report: this.#hooks.report?.() }));
    Object.assign(link, { asked: performance.now(), isAwaited: true });
    link.requests.push(link.asked);
  }

  /** @param {Edge} edge @param {number} [code] */
  #fail(edge, code) {
    const hasAnswered = this.#links.get(edge)?.hasAnswered;
    this.#drop(edge);
    this.#failures.set(edge, { until: performance.now() + REST_MS * (1 + Math.random()), code });
    if (hasAnswered) this.#hooks.lost(edge);
    // One relay may only have an old directory.
    const rejections = [...this.#failures.values()].filter((failure) => failure.code === BAD_TOKEN);
    if (rejections.length >= Math.min(2, this.#edges.length)) this.#hooks.badToken();
    if (code === NOT_ITS_EDGE && this.#edges.every((it) => this.#failures.has(it))) this.#hooks.turnedAway();
  }

  /** @param {Edge} edge */
  #drop(edge) {
    const socket = this.#links.get(edge)?.socket;
    if (socket) Object.assign(socket, { onopen: null, onmessage: null, onclose: null }).close();
    this.#links.delete(edge);
  }
}
