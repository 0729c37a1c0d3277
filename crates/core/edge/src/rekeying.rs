//! Tells callers of new relays, addresses and keys, since their credentials name the old ones.
//!
//! A caller can't check its edge's word. So it repeats that word to each later edge, which puts it right if it is false.
//! It does the same with addresses, and asks about the key of any relay that has not answered it.

use wire::access::{Down, LONGEST_CALL_S, ListedEdge};
use wire::{CallId, Directory, EdgeHint, Instant, Member, PublicKey, RelayId, Span};

use super::{ClientSession, Context, Edge};
use forward::parts::Parts;

/// How long a former key is remembered: for a credential that is used a day after it was minted, and for its call.
const REMEMBERED: Span = Span::from_secs(2 * LONGEST_CALL_S);

/// How many of a relay's former addresses are listed, so that a list fits in a datagram.
const MOST_FORMER: usize = 3;

/// The least time between repeats to one caller. It attaches again about half as often.
const REPEAT: Span = Span::from_secs(5);

/// What has changed in the directory while this relay ran.
#[derive(Default)]
pub(super) struct FleetChanges {
    /// The keys that relays have lost, by a change or a removal, each until when it matters.
    former_keys: Vec<(RelayId, PublicKey, Instant)>,
    /// The same of the entries of relays that were removed or have other addresses. One that was added had none.
    former_members: Vec<(RelayId, Option<Member>, Instant)>,
    /// When a relay was last added, moved or removed, or an issuer removed.
    pub latest: Instant,
}

impl FleetChanges {
    pub fn forget(&mut self, now: Instant) {
        self.former_keys.retain(|&(.., until)| now < until);
        self.former_members.retain(|&(.., until)| now < until);
    }
}

/// Stands for a set of relays, each numbered as in a token.
pub(super) fn digest(relays: impl Iterator<Item = u16>) -> u32 {
    relays.fold(0, |sum, relay| sum ^ wire::mix(relay.into(), 1) as u32)
}

fn key_of(directory: &Directory, relay: RelayId) -> Option<PublicKey> {
    directory.member(relay).map(|member| member.exchange_key)
}

impl Edge {
    /// Notes what the present directory has changed in the `old` one. Callers are told of keys at once, and of the rest
    /// within a second.
    pub fn announce_changes(&mut self, now: Instant, parts: &mut Parts, old: &Directory) {
        let (present, changes) = (&parts.view.directory, &mut self.edge_state.changes);
        let addresses = |it: &Directory, relay| it.member(relay).map(|it| (it.address, it.ipv6, it.tcp_port));
        for relay in old.relays().chain(present.relays().filter(|&it| old.member(it).is_none())) {
            if addresses(old, relay) != addresses(present, relay) {
                changes.former_members.push((relay, old.member(relay).cloned(), now + REMEMBERED));
                changes.latest = now;
            }
        }
        if old.issuers.iter().any(|issuer| !present.issuers.contains(issuer)) {
            changes.latest = now;
        }
        let former = &mut changes.former_keys;
        for relay in old.relays().filter(|&it| key_of(old, it) != key_of(present, it)) {
            former.extend(key_of(old, relay).map(|key| (relay, key, now + REMEMBERED)));
        }
        let is_new = |relay| key_of(present, relay).is_some_and(|key| Some(key) != key_of(old, relay));
        let has_changed = former.iter().any(|&(relay, ..)| is_new(relay));
        for client in self.clients.iter_mut().flatten().filter(|_| has_changed) {
            client.tell_changes(&mut Context::new(now, parts, &mut self.edge_state));
        }
    }
}

impl ClientSession {
    /// Tells an attached caller what has changed, if it has not been told lately.
    pub(super) fn repeat_changes(&mut self, cx: &mut Context) {
        if cx.now >= self.told_changes + REPEAT || self.told_changes == Instant(0) {
            self.tell_changes(cx);
        }
    }

    /// Tells an attached caller what has changed among the relays that its credential may name, and of its issuer.
    pub(super) fn tell_changes(&mut self, cx: &mut Context) {
        let Some(call_leg) = self.call_leg.as_ref().filter(|_| self.has_token()) else { return };
        self.told_changes = cx.now;
        let (directory, pass, changes) = (&cx.view.directory, &call_leg.pass, &cx.edge_state.changes);
        for &(relay, former, _) in &changes.former_keys {
            if directory.is_near(pass.guessed_home, pass.leg.call, relay)
                && let Some(key) = key_of(directory, relay).filter(|&key| key != former)
            {
                cx.out.tell_caller(self.id, Down::Rekeyed { relay, key });
            }
        }
        let relays = self.present_edges(cx);
        let present = digest(relays.iter().map(|it| u16::from_be_bytes([it.site.0, it.index])));
        let is_news = |(relay, former, _): &(RelayId, Option<Member>, _)| {
            relays.contains(relay) && (former.is_some() || self.named.is_none())
        };
        if self.named.is_some_and(|named| named != present) || changes.former_members.iter().any(is_news) {
            self.tell_edges(cx);
        }
        self.tell_voucher(cx);
    }

    /// The relays that its credential would name now.
    fn present_edges(&self, cx: &Context) -> Vec<RelayId> {
        let (directory, home) = (&cx.view.directory, self.pass.guessed_home);
        let home = if directory.sites.contains_key(&home) { home } else { cx.view.me.site };
        directory.edges_for(home, self.pass.leg.call).collect()
    }

    /// Lists those. A list is far longer than a request for it, so one that has just been sent is not repeated.
    pub(super) fn tell_edges(&mut self, cx: &mut Context) {
        if cx.now < self.told_edges + routing::REFRESH && cx.edge_state.changes.latest < self.told_edges {
            return;
        }
        self.told_edges = cx.now;
        let list = self.present_edges(cx).into_iter().filter_map(|id| {
            let hint = EdgeHint::new(&cx.view.directory, id, self.pass.leg.call)?;
            let members = cx.edge_state.changes.former_members.iter().rev().filter(|it| it.0 == id);
            let address = |it: &Member| it.lane_address(self.pass.leg.call.lane(it.lanes));
            let former = members.filter_map(|it| it.1.as_ref()).map(address).take(MOST_FORMER).collect();
            Some(ListedEdge { id, addresses: hint.addresses(), key: hint.key, name: hint.name, former })
        });
        cx.out.tell_caller(self.id, Down::Edges(list.collect()));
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
