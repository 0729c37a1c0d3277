//! Tells callers of new relays, addresses and keys, since their credentials name the old ones.
//!
//! A caller can't check its edge's word. So it repeats that word to each later edge, which puts it right if it is false.
//! It does the same with addresses, and asks about the key of any relay that has not answered it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use wire::access::{Down, LONGEST_CALL_S, ListedEdge};
use wire::{CallId, Directory, EdgeHint, Instant, PublicKey, RelayId, SiteId, Span};

use super::{CallLeg, ClientSession, Context, Edge};
use forward::layout::RelayChange;
use forward::parts::Parts;

/// How long a former key is remembered: for a credential that is used a day after it was minted, and for its call.
const REMEMBERED: Span = Span::from_secs(2 * LONGEST_CALL_S);

/// How many of a relay's former addresses are listed, so that a list fits in a datagram.
const MOST_FORMER: usize = 3;

/// The least time between repeats to one caller. It attaches again about half as often.
const REPEAT: Span = Span::from_secs(5);

/// So many callers are told of a new key at once, which takes under a millisecond. The rest wait for their tick.
const TOLD_AT_ONCE: usize = 64;

/// What has changed in the directory while this relay ran.
#[derive(Default)]
pub(super) struct FleetChanges {
    /// The keys that each site's relays have lost, by a change or a removal.
    former_keys: BySite<PublicKey>,
    /// The first address and the lanes of relays that were removed or have other addresses. One that was added had none.
    former_members: BySite<Option<(SocketAddr, u8)>>,
    /// When a relay was last added, moved or removed, or an issuer removed.
    pub latest: Instant,
}

impl FleetChanges {
    pub fn forget(&mut self, now: Instant) {
        self.former_keys.forget(now);
        self.former_members.forget(now);
    }
}

/// What relays used to have, each until when it matters, oldest first. A caller's few sites are found without the rest.
struct BySite<T>(BTreeMap<SiteId, VecDeque<(RelayId, T, Instant)>>);

impl<T> Default for BySite<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> BySite<T> {
    fn push(&mut self, now: Instant, relay: RelayId, former: T) {
        self.0.entry(relay.site).or_default().push_back((relay, former, now + REMEMBERED));
    }

    fn of(&self, relay: RelayId) -> impl DoubleEndedIterator<Item = &T> {
        self.0.get(&relay.site).into_iter().flatten().filter(move |it| it.0 == relay).map(|it| &it.1)
    }

    fn forget(&mut self, now: Instant) {
        self.0.retain(|_, list| {
            while list.pop_front_if(|(.., until)| now >= *until).is_some() {}
            !list.is_empty()
        });
    }
}

/// Stands for a set of relays, each numbered as in a token.
pub(super) fn digest(relays: impl Iterator<Item = u16>) -> u32 {
    relays.fold(0, |sum, relay| sum ^ wire::mix(relay.into(), 1) as u32)
}

fn digest_of(relays: &[RelayId]) -> u32 {
    digest(relays.iter().map(|it| u16::from_be_bytes([it.site.0, it.index])))
}

fn key_of(directory: &Directory, relay: RelayId) -> Option<PublicKey> {
    directory.member(relay).map(|member| member.exchange_key)
}

impl Edge {
    /// Tells callers the new ports of the relays that have another number of lanes in the `next` directory.
    pub fn announce_resized(&self, parts: &mut Parts, next: &Directory, changes: &[RelayChange]) {
        let is_resized = |it: &&RelayChange| it.old.is_some() && it.new.is_some() && it.alters(|it| it.lanes);
        let resized: BTreeSet<_> = changes.iter().filter(is_resized).map(|it| it.relay).collect();
        let sites: BTreeSet<_> = resized.iter().map(|it| it.site).collect();
        let legs = self.clients.iter().flatten().filter_map(|client| client.call_leg.as_deref());
        for CallLeg { id, pass, .. } in legs.take_while(|_| !sites.is_empty()) {
            let near = next.near(pass.guessed_home, pass.leg.call, |site| sites.contains(&site));
            for edge in
                near.filter(|it| resized.contains(it)).filter_map(|it| EdgeHint::new(next, it, pass.leg.call))
            {
                parts.out.tell_caller(*id, Down::Resized { relay: edge.id, port: edge.address.port() });
            }
        }
    }

    /// Notes the `changes` of the present directory to the `old` one. Callers are told within a second.
    pub fn announce_changes(
        &mut self,
        now: Instant,
        parts: &mut Parts,
        old: &Directory,
        changes: &[RelayChange],
    ) {
        let (present, noted) = (&parts.view.directory, &mut self.edge_state.changes);
        let mut has_new_key = false;
        for change @ RelayChange { relay, old, new } in changes {
            if change.alters(|it| (it.address, it.ipv6, it.tcp_port)) {
                noted.former_members.push(now, *relay, old.as_ref().map(|it| (it.address, it.lanes)));
                noted.latest = now;
            }
            if change.alters(|it| it.exchange_key) {
                old.iter().for_each(|it| noted.former_keys.push(now, *relay, it.exchange_key));
                has_new_key = has_new_key || new.is_some() && noted.former_keys.of(*relay).next().is_some();
            }
        }
        if has_new_key || old.issuers.iter().any(|issuer| !present.issuers.contains(issuer)) {
            noted.latest = now;
        }
        let attached = self.clients.iter_mut().flatten().filter(|it| it.call_leg.is_some());
        for client in attached.take(if has_new_key { TOLD_AT_ONCE } else { 0 }) {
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
        for relay in
            directory.near(pass.guessed_home, pass.leg.call, |site| changes.former_keys.0.contains_key(&site))
        {
            if let Some(key) = key_of(directory, relay)
                && changes.former_keys.of(relay).any(|&former| former != key)
            {
                cx.out.tell_caller(self.id, Down::Rekeyed { relay, key });
            }
        }
        let relays = self.present_edges(cx);
        let is_news =
            |&relay| changes.former_members.of(relay).any(|former| former.is_some() || self.named.is_none());
        if self.named.is_some_and(|named| named != digest_of(&relays)) || relays.iter().any(is_news) {
            self.tell_edges(cx);
        }
        self.tell_voucher(cx);
    }

    /// Tells a caller that is being sent away where it can go, if its credential's relays won't do.
    pub(super) fn name_stand_ins(&mut self, cx: &mut Context) {
        let is_attached = self.call_leg.is_some();
        if self.named.is_some_and(|named| is_attached && named != digest_of(&self.present_edges(cx))) {
            self.tell_edges(cx);
        }
    }

    /// The relays that its credential would name now, or their stand-ins.
    fn present_edges(&self, cx: &Context) -> Vec<RelayId> {
        let (directory, home) = (&cx.view.directory, self.pass.guessed_home);
        let home = if directory.sites.contains_key(&home) { home } else { cx.view.me.site };
        let mut edges = directory.edges_for(home, self.pass.leg.call).collect();
        super::stand_ins::substitute(cx, self.pass.leg.call, &mut edges);
        edges
    }

    /// Lists those. A list is far longer than a request for it, so one that has just been sent is not repeated.
    pub(super) fn tell_edges(&mut self, cx: &mut Context) {
        let (relays, (at, told)) = (self.present_edges(cx), self.told_edges);
        if cx.now < at + routing::REFRESH && cx.edge_state.changes.latest < at && told == digest_of(&relays) {
            return;
        }
        self.told_edges = (cx.now, digest_of(&relays));
        let list = relays.into_iter().filter_map(|id| {
            let hint = EdgeHint::new(&cx.view.directory, id, self.pass.leg.call)?;
            let members = cx.edge_state.changes.former_members.of(id).rev().flatten();
            let address = |&(first, lanes): &(SocketAddr, u8)| {
                SocketAddr::new(first.ip(), first.port() + u16::from(self.pass.leg.call.lane(lanes)))
            };
            let former = members.map(address).take(MOST_FORMER).collect();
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

    /// Corrects the `key` that the caller has for `relay`, if the directory has another. A caller asks so about a relay that
    /// does not answer, which may also have moved before this one started.
    pub(super) fn check_key(&mut self, cx: &mut Context, relay: RelayId, key: PublicKey) {
        if self.predates_start {
            self.tell_edges(cx);
        }
        if let Some(key) = key_of(&cx.view.directory, relay).filter(|&listed| listed != key) {
            cx.out.tell_caller(self.id, Down::Rekeyed { relay, key });
        }
    }
}
