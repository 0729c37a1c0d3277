//! What edges have told the caller of the fleet since its credential was minted: new relays, addresses and keys.
//!
//! The caller can't verify any of it. So it keeps its credential's relays, and has each later edge check the rest.

use serde::{Deserialize, Serialize};
use wire::access::{Addresses, ListedEdge, Up, Voucher};
use wire::{EdgeHint, Instant, PublicKey, RelayId};

use super::Attachment;
use super::edges::Edge;
use crate::backoff::Backoff;

/// The most relays that are taken from one list. An honest one has seven.
const MOST_LISTED: usize = 8;

/// All that the caller has been told and needs in order to come back, for its checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hearsay {
    /// The relays that the credential does not name, or that have moved.
    listed: Vec<ListedEdge>,
    keys: Vec<(RelayId, PublicKey)>,
    voucher: Option<Voucher>,
}

impl Attachment {
    pub fn hearsay(&self) -> Hearsay {
        let listed =
            self.candidates.iter().filter(|it| it.is_hearsay || it.told.is_some()).map(|it| ListedEdge {
                id: it.hint.id,
                name: it.hint.name.clone(),
                addresses: it.told.unwrap_or(it.own),
                key: it.told_key.unwrap_or(it.hint.key),
                former: Vec::new(),
            });
        let keys = self.candidates.iter().filter_map(|it| Some((it.hint.id, it.told_key?)));
        Hearsay { listed: listed.collect(), keys: keys.collect(), voucher: self.voucher }
    }

    /// Takes up what was told earlier.
    pub(super) fn recall(&mut self, now: Instant, hearsay: Hearsay) {
        hearsay.listed.into_iter().for_each(|listed| self.learn(now, listed, true));
        hearsay.keys.into_iter().for_each(|(relay, key)| self.change_key(now, relay, key));
        self.voucher = hearsay.voucher;
    }

    /// Handles the edge's list. It replaces any earlier one, but for the edge itself.
    pub(super) fn handle_list(&mut self, now: Instant, mut list: Vec<ListedEdge>) {
        list.truncate(MOST_LISTED);
        for index in (0..self.candidates.len()).rev() {
            let Edge { is_hearsay, hint: EdgeHint { id, .. }, .. } = self.candidates[index];
            if is_hearsay && self.active != Some(index) && list.iter().all(|it| it.id != id) {
                self.drop_session(now, index, false);
                self.candidates.remove(index);
                for role in [&mut self.active, &mut self.standby, &mut self.recommended] {
                    *role = role.filter(|&it| it != index).map(|it| it - usize::from(it > index));
                }
            }
        }
        self.listed = list.iter().map(|it| it.id).collect();
        list.into_iter().for_each(|listed| self.learn(now, listed, false));
    }

    /// The place of the relay at `index` in the edge's list. One that is not in it comes last, and may have been removed.
    pub(super) fn place_in_list(&self, index: usize) -> usize {
        self.listed.iter().take_while(|&&it| it != self.candidates[index].hint.id).count()
    }

    fn learn(&mut self, now: Instant, listed: ListedEdge, is_recalled: bool) {
        let ListedEdge { id, name, addresses, key, former } = listed;
        if let Some(index) = self.candidates.iter().position(|it| it.hint.id == id) {
            let edge = &self.candidates[index];
            if is_recalled || former.contains(&edge.own.address) || edge.is_hearsay || edge.told.is_some() {
                self.change_addresses(now, index, addresses);
                self.change_key(now, id, key);
            } else {
                self.candidates[index].listed = Some(addresses).filter(|it| it.address != edge.own.address);
            }
            return;
        }
        let Addresses { address, ipv6, tcp_port } = addresses;
        let mut edge = self.last_choice(EdgeHint { name, id, address, ipv6, tcp_port, key, web: None });
        edge.is_hearsay = true;
        self.candidates.push(edge);
    }

    /// A new candidate, which comes after the others at its site.
    pub(super) fn last_choice(&self, hint: EdgeHint) -> Edge {
        let next = |of: fn(&Edge) -> usize| self.candidates.iter().map(of).max().map_or(0, |last| last + 1);
        let sibling = self.candidates.iter().find(|it| it.hint.id.site == hint.id.site);
        Edge::new(hint, sibling.map_or(next(|it| it.distance), |it| it.distance), next(|it| it.priority))
    }

    /// Dials `relay` at another `port` from now on.
    pub(super) fn change_port(&mut self, now: Instant, relay: RelayId, port: u16) {
        let Some(index) = self.candidates.iter().position(|it| it.hint.id == relay) else { return };
        let mut addresses = self.candidates[index].told.unwrap_or(self.candidates[index].own);
        addresses.address.set_port(port);
        self.change_addresses(now, index, addresses);
    }

    /// Dials the relay at `index` at other `addresses` from now on, unless it is the edge.
    fn change_addresses(&mut self, now: Instant, index: usize, addresses: Addresses) {
        let edge = &self.candidates[index];
        if edge.told.unwrap_or(edge.own) == addresses {
            return;
        } else if edge.hint.address != addresses.address {
            if Some(index) == self.active {
                return;
            }
            self.drop_session(now, index, false);
        }
        let edge = &mut self.candidates[index];
        edge.hint.set_addresses(addresses);
        (edge.told, edge.redial) = (Some(addresses), Backoff::default());
    }

    /// Dials `relay` with another `key` from now on. A trunk that has connected is kept, in case the edge has lied.
    pub(super) fn change_key(&mut self, now: Instant, relay: RelayId, key: PublicKey) {
        let is_news = |it: &Edge| it.hint.id == relay && it.told_key.unwrap_or(it.hint.key) != key;
        let Some(index) = self.candidates.iter().position(is_news) else { return };
        if self.candidates[index].is_connecting() {
            self.drop_session(now, index, false);
        }
        let edge = &mut self.candidates[index];
        (edge.told_key, edge.redial) = (Some(key), Backoff::default());
    }

    /// Has the `edge` check what edges have told us, so that a stolen one's lies end with the next move.
    pub(super) fn check_hearsay(&mut self, now: Instant, edge: usize) {
        for index in 0..self.candidates.len() {
            let Edge { hint: EdgeHint { id: relay, .. }, told_key, told, .. } = self.candidates[index];
            told_key.into_iter().for_each(|key| self.tell(now, edge, &Up::CheckKey { relay, key }));
            if let Some(told) = told {
                self.tell(now, edge, &Up::CheckPort { relay, port: told.address.port() });
            }
        }
        if self.candidates.iter().any(|it| it.is_hearsay || it.told.is_some()) {
            self.tell(now, edge, &Up::CheckEdges);
        }
    }

    /// Asks the edge about a relay that has not answered. Its key may have changed since the credential was minted.
    pub(super) fn ask_about(&mut self, now: Instant, index: usize) {
        let Some(edge) = self.active.filter(|&edge| edge != index) else { return };
        let Edge { hint: EdgeHint { id: relay, key, .. }, told_key, .. } = self.candidates[index];
        self.tell(now, edge, &Up::CheckKey { relay, key: told_key.unwrap_or(key) });
    }
}
