// Firefox runs promises' callbacks while a listener shows a dialog, so whatever follows a relay's message can happen within one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Kind } from "../src/control/format.js";
import { Former } from "../src/control/former.js";
import { Inbox } from "../src/control/inbox.js";
import { ReceiveWindow } from "../src/control/window.js";

const message = (from, number) => ({ from, number, kind: Kind.APP, text: `${from}${number}`, after: 0 });

function emptyState() {
  const saved = { cursors: [], collected: 0, received: 0, former: 0 };
  return { saved, update: (fields) => Object.assign(saved, fields), flush: () => true };
}

/** What the app is handed, if `meanwhile` happens within its listener's first call. */
function handed(fill, meanwhile) {
  const texts = [];
  const listener = ({ text }) => (texts.push(text) === 1 && meanwhile(inbox), true);
  const inbox = new Inbox(emptyState(), new ReceiveWindow(), listener, () => true);
  fill(inbox);
  inbox.deliver();
  return texts;
}

const THREE = [1, 2, 3].map((number) => message("a", number));
const fillDirectly = (inbox) => THREE.forEach((it) => inbox.add(it));

function fillFromLog(inbox) {
  inbox.logged = THREE.map((it) => ({ number: it.number, logged: 0, messages: [it], isClosed: false }));
  inbox.checked = 3;
}

test("no message is handed over from within a listener", () => {
  for (const fill of [fillDirectly, fillFromLog]) assert.deepEqual(handed(fill, (inbox) => inbox.deliver()), ["a1", "a2", "a3"]);
});

test("nor is one skipped if the other page is reloaded meanwhile", () => {
  const meet = (inbox) => ((inbox.direct.length = 0), inbox.add(message("b", 1)));
  assert.deepEqual(handed(fillDirectly, meet), ["a1", "b1"]);
});

test("nor one repeated that another tab is found meanwhile to have had", () => {
  assert.deepEqual(handed(fillDirectly, (inbox) => inbox.merge([0, false], [["a", 2]])), ["a1", "a3"]);
});

test("nor is mail of the former package handed over from within a listener", async () => {
  const [texts, first] = [[], 2 ** 26 + 1];
  const deliver = ({ text }) => (texts.push(text) === 1 && former.deliver(), true);
  const former = new Former(emptyState(), { open: async (_, body) => Uint8Array.of(Kind.APP, body.charCodeAt(0)) }, { deliver });
  await former.handle({ type: "fetched", highest: first + 1 });
  for (const [place, body] of ["x", "y"].entries()) await former.handle({ type: "letter", number: first + place, body });
  former.deliver();
  assert.deepEqual(texts, ["x", "y"]);
});
