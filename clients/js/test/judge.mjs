// Judges a history of `tabs.test.mjs`, by what the apps did and were told. There is one check for each promise.

import assert from "node:assert/strict";

const short = ({ body }) => body.replace(/é+/, "");

/** When a party was first handed a message. */
const firstOf = (party, { body }) => party.handed.find((it) => it.body === body)?.at;

/** Whether one file went back between two events. It has then lost records without a word. */
const wentBack = (history, from, to) => history.wentBackAt?.some((at) => from < at && at < to);

function checkDelivery(history, sender, receiver) {
  const settledAt = Math.min(...receiver.loads.filter(({ ended }) => ended?.isSettled).map(({ ended }) => ended.at));
  const wasToldOfExpiry = history.expiredAt && receiver.errors.some(({ message }) => /too long/.test(message));
  for (const message of sender.sent) {
    const [at, name] = [firstOf(receiver, message), short(message)];
    assert.ok(!at || message.load.refused?.reason !== "expired" || !message.load.isLate, `an expired token sent ${name}`);
    if (!message.ackedAt) continue;
    assert.ok(at || wasToldOfExpiry, `acknowledged, and never delivered: ${name}`);
    // New tabs of both parties can't know of an end that the file has forgotten.
    const isForgotten = wentBack(history, 0, message.ackedAt);
    assert.ok(settledAt === Infinity || at < settledAt || isForgotten, `a party ended settled without ${name}`);
    assert.ok(!history.claims.one_file || at < message.ackedAt, `one file acknowledged ${name}`);
  }
}

/** Two live tabs send at once, so only those of one load have an order, and those that were sent after an acknowledgement. */
function checkOrder(_, sender, receiver) {
  const came = sender.sent.filter((it) => it.ackedAt && firstOf(receiver, it));
  for (const later of came) {
    const earlier = came.filter((it) => it.ackedAt < later.at || (later.load.sent.includes(it) && it.at < later.at));
    assert.ok(earlier.every((it) => firstOf(receiver, it) < firstOf(receiver, later)), `a message was overtaken by ${short(later)}`);
  }
}

function checkRepeats(history, { handed }) {
  for (const it of handed) {
    for (const before of handed.filter(({ body, at }) => body === it.body && at < it.at)) {
      assert.equal(it.id, before.id, `a repeat has another id: ${short(it)}`);
      assert.ok(it.load.tab.storage !== before.load.tab.storage, `one storage was twice handed ${short(it)}`);
      assert.ok(it.mayBeRepeat, `a repeat has no mark: ${short(it)}`);
    }
  }
}

/** Whether a later tab had shown by `at` that it had taken over, and went on. */
function wasReplaced({ party, at: openedAt }, at) {
  const hasTakenOver = (load) => load.sent.some((it) => it.load === load && it.ackedAt < at);
  return party.loads.some((load) => load.at > openedAt && hasTakenOver(load));
}

function checkEndings(history, party, other) {
  const hungUp = ({ loads }, at) => loads.filter((it) => it.hungUpAt < at);
  for (const load of party.loads) {
    for (const { reason, at } of [load.ending, load.ended].filter(Boolean)) {
      const rivals = party.loads.filter((it) => it !== load && it.at < at);
      const isTrue = {
        "hung-up": () => hungUp(party, at).length > 0,
        "peer-hung-up": () => hungUp(other, at).some((it) => !wasReplaced(it, it.hungUpAt)),
        refused: () => load.isLate || history.refusedAt < at,
        superseded: () => rivals.some((it) => it.at > load.at || (load.parent && it.tab.storage !== load.tab.storage)),
        // It was held up before its first record, or else the other page has gone for a minute.
        lost: () => rivals.length > 0 || load.ending.time > 60_000,
      }[reason];
      assert.ok(isTrue(), `an untrue ${reason} for ${load.name}`);
    }
    const unacknowledged = load.sent.filter((it) => it.load === load && !it.ackedAt).length;
    assert.ok(!load.ended || load.ended.unacknowledged >= unacknowledged, `too few are unacknowledged for ${load.name}`);
  }
}

/** A message that was sent after the admission and acknowledged shows that the mailbox has a record of that. */
function checkRefusals(history, party) {
  const recordedAt = Math.min(...party.sent.filter((it) => it.at > it.load.admittedAt && it.ackedAt).map((it) => it.ackedAt));
  for (const { refused, at, name } of party.loads) {
    const couldRead = !history.downAt && !history.wentBackAt;
    const isFirst = history.parties.every(({ loads }) => !loads.some((it) => it.refused?.at < refused?.at));
    assert.ok(!(refused?.reason === "capacity" && isFirst && at > recordedAt && couldRead), `an admitted call was refused for ${name}`);
  }
}

export function judge(history) {
  for (const parties of [history.parties, history.parties.toReversed()]) {
    for (const check of [checkDelivery, checkOrder, checkRepeats, checkEndings, checkRefusals]) check(history, ...parties);
  }
}
