// Keeps the scene up to date, and shows it.

import { get, pause, poll, post } from "./api.js";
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
const SEARCHES = 3;

const [world, land] = await Promise.all([get("world"), fetch("land.json").then((file) => file.json())]);
const fleet = new Fleet(world);
const failures = new Map();
let metric = METRICS.delay;
let choice = {};
let following, toastTimer;
const map = new WorldMap(land, { fleet, metric });

function render() {
  const scene = { fleet, metric, ...choice, link: choice.ends && fleet.link(...choice.ends) };
  const panel = scene.site ? sitePanel : scene.link ? linkPanel : scene.call ? callPanel : overview;
  const [failure] = failures.values();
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
      failures.set(
        path,
        error instanceof TypeError ? "the dashboard's server does not answer" : error.message,
      );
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
  const follow = (step) => poll(() => step(chosen).then(render), following.signal);
  if (kind === "link") chosen.ends = names;
  if (kind === "site" && (chosen.site = fleet.sites.get(names[0]))) follow(askSite);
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
  const legs = await get(`calls/${encodeURIComponent(chosen.call)}${near}`);
  // A party that has just moved is at two edges for a moment, and the newer is right.
  chosen.legs = legs.sort((a, b) => a.party.localeCompare(b.party) || a.seconds - b.seconds);
  chosen.leg = chosen.legs[0];
  // Each edge counts both directions, and one that has had its party all along has them all.
  chosen.packets = Math.max(chosen.packets ?? 0, ...legs.map((leg) => leg.packets));
  // A search for a record asks every relay, so it is repeated only just after a leg has ended.
  if (legs.length !== chosen.legCount) Object.assign(chosen, { searches: 0, legCount: legs.length });
  if (legs.some((leg) => leg.stage !== "hung-up")) Object.assign(chosen, { searches: 0, record: null });
  else if (!chosen.record?.is_complete && (chosen.searches = (chosen.searches ?? 0) + 1) <= SEARCHES)
    chosen.record = await get(`records/${encodeURIComponent(chosen.call)}`);
  // What names no call may name a user.
  if (!legs.length && chosen.record === null) chosen.history ??= await get(`users/${encodeURIComponent(chosen.call)}`);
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
  const site = fleet.siteNamed(query);
  location.hash = site ? address("site", site.name) : address("call", query);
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
