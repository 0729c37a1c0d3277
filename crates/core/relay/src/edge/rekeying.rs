//! Tells callers the new keys of relays, since their credentials name the old ones.
//!
//! A caller can't check its edge's word. So it repeats that word to each later edge, which puts it right if it is false.
//! It does the same with ports, and asks about the key of any relay that has not answered it.

use wire::access::{Down, LONGEST_CALL_S};
use wire::{CallId, Directory, EdgeHint, Instant, PublicKey, RelayId, Span};

use super::{ClientSession, Context, Edge};
use crate::parts::Parts;

/// How long a former key is remembered: for a credential that is used a day after it was minted, and for its call.
const REMEMBERED: Span = Span::from_secs(2 * LONGEST_CALL_S);

/// The least time between repeats to one caller. It attaches again about half as often.
const REPEAT: Span = Span::from_secs(5);

/// The keys that relays have lost, by a change or a removal, while this one ran; each until when it matters.
#[derive(Default)]
pub(super) struct FormerKeys(Vec<(RelayId, PublicKey, Instant)>);

impl FormerKeys {
    pub fn forget(&mut self, now: Instant) {
        self.0.retain(|&(.., until)| now < until);
    }
}

fn key_of(directory: &Directory, relay: RelayId) -> Option<PublicKey> {
    directory.member(relay).map(|member| member.exchange_key)
}

impl Edge {
    /// Notes the keys of the `old` directory that the present one has replaced, and tells all callers.
    pub fn announce_keys(&mut self, now: Instant, parts: &mut Parts, old: &Directory) {
        let (present, former) = (&parts.view.directory, &mut self.edge_state.former_keys.0);
        for relay in old.relays().filter(|&it| key_of(old, it) != key_of(present, it)) {
            former.extend(key_of(old, relay).map(|key| (relay, key, now + REMEMBERED)));
        }
        let is_new = |relay| key_of(present, relay).is_some_and(|key| Some(key) != key_of(old, relay));
        let has_changed = former.iter().any(|&(relay, ..)| is_new(relay));
        for client in self.clients.iter_mut().flatten().filter(|_| has_changed) {
            client.next_keys = now;
            client.tell_keys(&mut Context::new(now, parts, &mut self.edge_state));
        }
    }
}

impl ClientSession {
    /// Tells an attached caller the keys that have changed among the relays that its credential may name.
    pub(super) fn tell_keys(&mut self, cx: &mut Context) {
        let Some(call_leg) = self.call_leg.as_ref().filter(|_| self.has_token() && cx.now >= self.next_keys)
        else {
            return;
        };
        self.next_keys = cx.now + REPEAT;
        let (directory, pass) = (&cx.view.directory, &call_leg.pass);
        for &(relay, former, _) in &cx.edge_state.former_keys.0 {
            if directory.is_near(pass.guessed_home, pass.leg.call, relay)
                && let Some(key) = key_of(directory, relay).filter(|&key| key != former)
            {
                cx.out.tell_caller(self.id, Down::Rekeyed { relay, key });
            }
        }
    }

    /// Corrects the `port` that the caller has for its `call` at `relay`, if the directory has another.
    pub(super) fn check_port(&self, cx: &mut Context, call: CallId, relay: RelayId, port: u16) {
        let listed = EdgeHint::new(&cx.view.directory, relay, call).map(|edge| edge.address.port());
        if let Some(port) = listed.filter(|&listed| listed != port) {
            cx.out.tell_caller(self.id, Down::Resized { relay, port });
        }
    }

    /// Corrects the `key` that the caller has for `relay`, if the directory has another.
    pub(super) fn check_key(&self, cx: &mut Context, relay: RelayId, key: PublicKey) {
        if let Some(key) = key_of(&cx.view.directory, relay).filter(|&listed| listed != key) {
            cx.out.tell_caller(self.id, Down::Rekeyed { relay, key });
        }
    }
}
