// Keeps the scene up to date, and shows it.

import { SEARCH_LIMIT_MS, get, pause, poll, post } from "./api.js";
import { $, h, show } from "./dom.js";
import { Fleet } from "./fleet.js";
import { WorldMap } from "./map/map.js";
import { METRICS } from "./metrics.js";
import { callPanel } from "./panels/call.js";
import { linkPanel } from "./panels/link.js";
import { calls, legend, news, overview, totals } from "./panels/overview.js";
import { FAULT_S, address } from "./panels/parts.js";
import { sitePanel } from "./panels/site.js";
import { installPhone } from "./phone/phone.js";

const TOAST_MS = 4000;

/** A search asks every relay. The first few come a second apart, and later ones no faster than the server's rounds. */
const [QUICK_SEARCHES, LEAST_SEARCH_PERIOD_MS, RELAYS_A_SECOND] = [3, 5000, 48];

const [world, land] = await Promise.all([get("world"), fetch("land.json").then((file) => file.json())]).catch((error) => {
  show($("#totals"), h("b.bad", `No news: ${error.message}`));
  throw error;
});
const fleet = new Fleet(world);
const failures = new Map();
let metric = METRICS.delay;
let choice = {};
let following, toastTimer;
const map = new WorldMap(land, { fleet, metric });

function render() {
  const [failure = choice.failure] = failures.values();
  const scene = { fleet, metric, ...choice, failure, link: choice.ends && fleet.link(...choice.ends) };
  const panel = scene.site ? sitePanel : scene.link ? linkPanel : scene.call ? callPanel : overview;
  document.body.classList.toggle("stale", Boolean(failure));
  show($("#totals"), failure ? h("b.bad", `Out of date: ${failure}`) : totals(scene));
  show($("#legend"), legend(scene));
  show($("#news"), news(scene));
  show($("#calls"), calls(scene));
  show($("#inspector"), panel(scene));
  map.show(scene);
}

/** Old figures must not pass for new ones, so a failure to refresh is shown. */
function keepFresh(path, take) {
  poll(async () => {
    let answer;
    try {
      take((answer = await get(path)));
      failures.delete(path);
    } catch (error) {
      failures.set(path, error.message);
    }
    render();
    await pause(answer?.period_ms);
  });
}

/** A person may type an address whose % begins no escape. @param {string} part */
function decode(part) {
  try {
    return decodeURIComponent(part);
  } catch {
    return part;
  }
}

/** Follows whatever the page's address names. */
function choose() {
  const [kind, ...names] = location.hash.slice(1).split("/").map(decode);
  const chosen = (choice = {});
  following?.abort();
  following = new AbortController();
  const attempt = async (step) => {
    chosen.failure = await step(chosen).catch((error) => error.message);
    render();
  };
  const follow = (step) => poll(() => attempt(step), following.signal);
  if (kind === "link") chosen.ends = names;
  if (kind === "site" && (chosen.site = fleet.sites.get(names[0]))) follow(askSite);
  if (kind === "site") chosen.relay = names[1] && names.join("/");
  if (kind === "call" && (chosen.call = names[0])) follow(askCall);
  $("#inspector").scrollTop = 0;
  render();
}

async function askSite(chosen) {
  chosen.relays = await get(`sites/${encodeURIComponent(chosen.site.name)}`);
}

/** Every relay is asked at most once. After that, only those that the call is known to use or to fall back on. */
async function askCall(chosen) {
  const known = [...(chosen.legs ?? []), ...fleet.calls.filter((leg) => leg.call === chosen.call)];
  const relays = known.flatMap((leg) => [leg.edge, leg.standby, leg.far_edge]).filter(Boolean);
  if (relays.length) chosen.near = [...new Set(relays)];
  const near = chosen.near ? `?near=${encodeURIComponent(chosen.near)}` : "";
  chosen.near ??= [];
  const legs = await get(`calls/${encodeURIComponent(chosen.call)}${near}`, near ? undefined : SEARCH_LIMIT_MS);
  // A party that has just moved is at two edges for a moment, and the newer is right.
  chosen.legs = legs.sort((a, b) => a.party.localeCompare(b.party) || a.seconds - b.seconds);
  chosen.leg = chosen.legs[0];
  // Each edge counts both directions, and one that has had its party all along has them all.
  chosen.packets = Math.max(chosen.packets ?? 0, ...legs.map((leg) => leg.packets));
  if (legs.length !== chosen.legCount) Object.assign(chosen, { searches: 0, legCount: legs.length });
  if (legs.some((leg) => leg.stage !== "hung-up")) Object.assign(chosen, { searches: 0, record: null });
  else if (!chosen.record?.is_complete) await searchLogs(chosen);
}

/** Looks for the call's record, if that is due. What names no call may name a user. */
async function searchLogs(chosen) {
  const periodMs = Math.max(LEAST_SEARCH_PERIOD_MS, (1000 * fleet.total((site) => site.relays)) / RELAYS_A_SECOND);
  if (chosen.searches++ >= QUICK_SEARCHES && Date.now() < chosen.searchedAt + periodMs) return;
  const [name, began] = [encodeURIComponent(chosen.call), Date.now()];
  if (!chosen.history?.length) chosen.record = await get(`records/${name}`, SEARCH_LIMIT_MS);
  if (!chosen.legs.length && !chosen.record) {
    chosen.history = await get(`users/${name}`, SEARCH_LIMIT_MS);
    chosen.searches = QUICK_SEARCHES;
  }
  chosen.searchedAt = began;
}

function toast(content) {
  show($("#toast"), content);
  $("#toast").hidden = false;
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => ($("#toast").hidden = true), TOAST_MS);
}

document.onclick = ({ target: { dataset } }) => {
  if (dataset.metric) {
    metric = METRICS[dataset.metric];
    render();
  } else if (dataset.fault) {
    post("lab/fault", dataset.fault).then(
      (blow) => toast([h("b", blow), ` for ${FAULT_S} s`]),
      (error) => toast(h("span.bad", error.message)),
    );
  }
};
document.onkeydown = ({ key }) => {
  if (key === "Escape") location.hash = "";
};
$("#search").onsubmit = (event) => {
  event.preventDefault();
  const query = event.target.elements.query.value.trim();
  const before = location.hash;
  const place = fleet.placeNamed(query);
  location.hash = place ? address("site", ...place) : address("call", query);
  if (location.hash === before) choose();
  event.target.reset();
};
window.onhashchange = choose;

show(
  $("#sites"),
  [...fleet.sites.keys()].map((name) => h("option", name)),
);
if (fleet.isLab) installPhone(fleet);
keepFresh("links", (links) => fleet.takeLinks(links));
keepFresh("overview", (overview) => fleet.takeOverview(overview));
choose();
