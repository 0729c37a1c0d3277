// What the page knows of the fleet, and which of its links are worth drawing.

/** Up to 16 sites, every link is drawn. 140 sites have 9,730, which would hide the map. */
const FEW_LINKS = 120;
const [NEAREST, MOST_TROUBLED, MOST_SEVERE, MOST_USED] = [3, 100, 15, 25];

/** The least loss that is shown as trouble. Routing ignores less. */
const HARMLESS_LOSS = 0.02;

const key = (a, b) => (a < b ? `${a} ${b}` : `${b} ${a}`);
const top = (links, count, score) => links.toSorted((a, b) => score(b) - score(a)).slice(0, count);

export const siteOf = (relay) => relay.slice(0, relay.lastIndexOf("/"));
export const works = (link) => link.link_status === "up" || link.link_status === "unsettled";
export const delayOf = (hops) => hops.reduce((sum, hop) => sum + hop.delay_ms, 0);
export const sitesOf = (leg) => [siteOf(leg.edge), ...leg.path.map((hop) => hop.to)];

/** Even a muted caller is heard more often than this. */
const SILENT_S = 3;

/** @type {(leg: { silent_s: number }) => string | false} For how long a leg's party has been silent, if it is. */
export const silence = (leg) => leg.silent_s >= SILENT_S && `silent for ${Math.round(leg.silent_s)} s`;

/** What is wrong with a link or a hop, if anything. */
export function trouble(link) {
  if (link.link_status === "down") return { tone: "bad", text: "down" };
  if (link.shed) return { tone: "warn", text: `sheds ${link.shed}%` };
  if (link.slower_ms) return { tone: "warn", text: `${link.slower_ms} ms slower` };
  if (link.loss > HARMLESS_LOSS) return { tone: "warn", text: `loses ${Math.round(link.loss * 100)}%` };
  if (link.link_status === "unsettled") return { tone: "move", text: "on trial" };
}

export class Fleet {
  links = [];
  calls = [];
  news = [];
  /** @type {[string, string[]][]} What is wrong with the mailbox's cells, and the proxies that say so. */
  cellTroubles = [];
  #byEnds = new Map();

  constructor({ sites, lab }) {
    const blank = { seen: 0, ready: 0, callers: 0, mbps: 0 };
    this.sites = new Map(sites.map((site) => [site.name, { ...site, ...blank, relays: site.indices.length, links: [] }]));
    this.isLab = lab;
  }

  takeLinks({ links, witness }) {
    this.witness = witness;
    this.links = links.filter((link) => link.ends.every((name) => this.sites.has(name)));
    this.#byEnds = new Map(this.links.map((link) => [key(...link.ends), link]));
    for (const site of this.sites.values()) site.links = [];
    for (const link of this.links.toSorted((a, b) => a.delay_ms - b.delay_ms)) {
      for (const name of link.ends) this.sites.get(name).links.push(link);
    }
    for (const site of this.sites.values()) {
      site.isDark = !site.links.some(works) && site.links.some((link) => link.link_status === "down");
    }
  }

  takeOverview({ sites, calls, news, cell_troubles }) {
    this.cellTroubles = Object.entries(cell_troubles);
    for (const [name, tally] of Object.entries(sites)) Object.assign(this.sites.get(name), tally);
    Object.assign(this, { calls, news });
  }

  /** The site that a person means by a name, and the relay's number if it is a relay's. Case and punctuation do not matter. @param {string} name */
  placeNamed(name) {
    const plain = (/** @type {string} */ text) => text.toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");
    const find = (/** @type {string} */ text) => this.sites.get(text) ?? [...this.sites.values()].find((site) => plain(site.name) === plain(text));
    if (find(name)) return [find(name).name];
    const [, prefix = "", index] = name.match(/^(.+)[/ -](\d{1,3})$/) ?? [];
    const site = find(prefix);
    return site?.indices.includes(Number(index)) ? [site.name, Number(index)] : undefined;
  }

  link(a, b) {
    return this.#byEnds.get(key(a, b));
  }

  total(figure) {
    return [...this.sites.values()].reduce((sum, site) => sum + figure(site), 0);
  }

  tone(site) {
    if (site.isDark || (site.seen === site.relays && !site.ready)) return "bad";
    return site.ready < site.seen ? "warn" : "good";
  }

  /** How many of the listed calls cross each link. */
  usage() {
    const usage = new Map();
    for (const link of this.calls.flatMap((leg) => leg.path.map((hop) => this.link(hop.from, hop.to)))) {
      if (link) usage.set(link, (usage.get(link) ?? 0) + 1);
    }
    return usage;
  }

  /** The links in trouble, worst first. A site that is down stands for all of its links. */
  troubled() {
    const isLit = (link) => !link.ends.some((name) => this.sites.get(name).isDark);
    const gravity = (link) => (link.link_status === "down" ? 1000 : link.shed + (link.loss ?? 0) * 100 + link.slower_ms / 5);
    return top(
      this.links.filter((link) => trouble(link) && isLit(link)),
      MOST_TROUBLED,
      gravity,
    );
  }

  worst(metric, count) {
    return top(
      this.links.filter((link) => works(link) && metric.of(link) > 0),
      count,
      metric.of,
    );
  }

  /** The mesh's outline, with whatever is in trouble, in use, or worst by `metric`. */
  worthDrawing(metric) {
    const working = this.links.filter(works);
    if (this.links.length <= FEW_LINKS) return new Set([...working, ...this.troubled()]);
    const usage = this.usage();
    return new Set([
      ...this.#spanningTree(working),
      ...[...this.sites.values()].flatMap((site) => site.links.filter(works).slice(0, NEAREST)),
      // The slowest links are merely the longest.
      ...(metric.isGeography ? [] : this.worst(metric, MOST_SEVERE)),
      ...top([...usage.keys()], MOST_USED, (link) => usage.get(link)),
      ...this.troubled(),
    ]);
  }

  /** A minimum spanning tree (Kruskal's algorithm), so that the continents are joined. */
  #spanningTree(links) {
    const parents = new Map();
    const root = (name) => (parents.has(name) ? root(parents.get(name)) : name);
    return links
      .toSorted((a, b) => a.delay_ms - b.delay_ms)
      .filter((link) => {
        const [a, b] = link.ends.map(root);
        return a !== b && parents.set(a, b);
      });
  }
}
