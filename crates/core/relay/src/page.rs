//! Web pages, whose call control comes over a WebSocket. `docs/use/pages.md` has the protocol.
//!
//! The shell holds the sockets and checks their tokens. The relay keeps only the digest of an admitted page's token. It
//! passes each request on, and gives what comes for a leg to the shell as an [`Event::Page`].

use std::collections::BTreeSet;

use ice::Admission;
use wire::access::{Ticket, Voucher};
use wire::{Claims, Instant, Leg, RelayId, SiteId, mail};

use crate::{Event, ForPage, Hop, PageRoute, PageStatus, Relay};
use forward::flow::Access;
use forward::signal::Signal;

impl Relay {
    /// Passes a page's request to the call's mailbox. Each `attempt` goes to a different store proxy. With
    /// `is_own`, a fetch is of the page's own fragments.
    pub fn handle_page_mail(
        &mut self,
        now: Instant,
        page: &Claims,
        attempt: u8,
        request: mail::Request,
        is_own: bool,
    ) {
        if let Some(cell) = page.cell
            && let Some(proxy) = self.parts.view.store_proxy(cell, page.leg().call, attempt)
        {
            let validity = Some(page.term().validity(&request, self.edge.wall_clock().unix_time(now)));
            self.parts.out.tell(proxy, Signal::Mail { cell, leg: page.leg(), request, validity, is_own });
            self.handle_signals(now);
        }
    }

    /// Passes a page's note to the relay `to` where the other page is thought to be, or else to all that page's edges.
    ///
    /// Those are its credential's. Relays that were added to its home since may outrank them. If its home has been
    /// removed, it is found when it writes.
    pub fn handle_page_note(&mut self, now: Instant, page: &Claims, to: Option<RelayId>, body: &[u8]) {
        let (directory, leg) = (self.parts.view.directory.clone(), page.leg().other());
        let is_homeless = !directory.sites.contains_key(&page.peer_home);
        let is_near = |&relay: &RelayId| directory.is_near(page.peer_home, leg.call, relay);
        // Two pages of one site have the same edges.
        let is_shared = |&relay: &RelayId| page.home == page.peer_home && page.names(relay);
        let relays: BTreeSet<_> = match to.filter(|&to| directory.member(to).is_some()) {
            Some(to) if is_homeless || is_near(&to) || is_shared(&to) => [to].into(),
            _ => {
                let near = directory.relays_at(page.peer_home).chain([self.parts.view.me]).filter(is_near);
                let named = page.edges.iter().map(|it| it.to_be_bytes());
                let shared = named
                    .map(|[site, index]| RelayId { site: SiteId(site), index })
                    .filter(|&it| is_shared(&it) && directory.member(it).is_some());
                directory.edges_for(page.peer_home, leg.call).chain(near).chain(shared).collect()
            }
        };
        if !self.fetch_limit.admit_note(now, page.leg(), body, relays.len()) {
            self.parts.out.counters.policed += 1;
            self.parts.out.counters.over_limit += 1;
            return;
        }
        for relay in relays {
            self.parts.out.tell(relay, Signal::Note { leg, body: body.to_vec() });
        }
        self.handle_signals(now);
    }

    /// See [`ice::Agent::note_own_password`].
    pub fn note_page_password(&mut self, leg: Leg, ufrag: &str, password: &str) {
        self.parts.webrtc.agent.note_own_password(leg, ufrag, password);
    }

    /// See [`ice::Agent::stand_by`].
    pub fn stand_by_for_page(&mut self, now: Instant, page: &Claims) {
        self.parts.webrtc.agent.stand_by(now, page.into());
        self.handle_signals(now);
    }

    /// See [`ice::Agent::let_wait`].
    pub fn let_page_wait(&mut self, now: Instant, leg: Leg, until: Instant) {
        self.parts.webrtc.agent.let_wait(now, leg, until);
    }

    /// Notes the good `token` that a page has shown. If its call is admitted, the relay will vouch for it.
    ///
    /// The edge that carries the call also gives the page a voucher to keep, since all the relays that know of the call may
    /// restart together. A standby gives none, since it is not told when the call ends.
    pub fn note_page_token(&mut self, now: Instant, leg: Leg, token: &[u8]) -> Option<Voucher> {
        let lead = self.current_lead(leg).filter(|lead| matches!(lead.admission, Admission::Admitted(..)))?;
        let is_edge = lead.edge == self.parts.view.me;
        self.edge.note_page(now, leg, token);
        is_edge.then(|| self.edge.page_voucher(now, token))
    }

    /// What the edge of `leg` last said, unless it has stopped answering and nobody has taken over.
    fn current_lead(&self, leg: Leg) -> Option<&ice::Lead> {
        let agent = &self.parts.webrtc.agent;
        agent
            .lead(leg)
            .filter(|lead| matches!(lead.admission, Admission::Refused(_)) || !agent.has_no_edge(leg))
    }

    /// Whether a relay of this fleet gave that `voucher` for a page's `token`, no longer ago than a ticket lasts.
    pub fn honours_page_voucher(&self, now: Instant, token: &[u8], voucher: Voucher) -> bool {
        self.edge.honours_page_voucher(now, token, voucher)
    }

    /// Whether a page's `token`, which has expired or lost its issuer, is in an admitted call. If that is not known here, the
    /// page's other edges are asked, and a later call may know better.
    pub fn is_page_vouched_for(&mut self, now: Instant, leg: Leg, token: &[u8]) -> bool {
        let is_vouched_for = self.edge.is_vouched_for(now, &mut self.parts, leg, token);
        self.handle_signals(now);
        is_vouched_for
    }

    /// Proof that a `page` came before its token expired. With it, it may go on waiting on another socket, at any edge.
    pub fn prove_page_joined(&self, page: &Claims) -> Ticket {
        self.edge.prove_joining(page)
    }

    /// Whether a relay of this fleet gave that `proof`.
    pub fn has_page_joined(&self, page: &Claims, proof: &Ticket) -> bool {
        self.edge.proves_joining(page, proof)
    }

    /// What the record that a page writes with `token` is stamped with.
    pub fn origin_of_page(&self, token: &[u8]) -> mail::Origin {
        self.edge.origin_of_page(token)
    }

    /// Whether the `token` of a `page` wrote its record, under a fleet secret that has been removed since. If that is not
    /// known here, the mailbox is asked, and a later call may know better.
    pub fn has_page_outlived_its_seal(&mut self, now: Instant, page: &Claims, token: &[u8]) -> bool {
        let has_outlived = self.edge.has_page_outlived_its_seal(now, &mut self.parts, page, token);
        self.handle_signals(now);
        has_outlived
    }

    /// Where the call of `leg` stands.
    pub fn page_status(&self, now: Instant, leg: Leg) -> PageStatus {
        let (status, agent, view) =
            (self.admission_of_page(now, leg), &self.parts.webrtc.agent, &self.parts.view);
        let move_to = agent.room_for_page(now, leg);
        let is_edge = status.is_admitted && agent.lead(leg).is_some_and(|lead| lead.edge == view.me);
        let is_closed = (view.is_drained() && !is_edge) || (now >= view.current_until && !status.is_admitted);
        let is_cut_off =
            self.isolation.is_cut_off() || is_closed || move_to.is_some() || agent.must_leave_by_page(leg);
        PageStatus { is_cut_off, move_to, ..status }
    }

    fn admission_of_page(&self, now: Instant, leg: Leg) -> PageStatus {
        let status = PageStatus::default();
        let Some(lead) = self.current_lead(leg) else { return status };
        match lead.admission {
            Admission::Waiting => status,
            Admission::Refused(refusal) => PageStatus { refusal: Some(refusal), ..status },
            Admission::Admitted(..) => {
                let route = self.page_route(now, leg).filter(|_| lead.edge == self.parts.view.me);
                let is_heard = self.parts.webrtc.agent.hears(now, leg);
                let refusal = self.edge.peer_denial(&self.parts, leg);
                PageStatus { is_admitted: true, is_heard, route, refusal, ..status }
            }
        }
    }

    fn page_route(&self, now: Instant, leg: Leg) -> Option<PageRoute> {
        let legs = self.edge.describe(now, &self.parts, leg.call);
        let status = legs.into_iter().find(|status| status.party == leg.party)?;
        let here = self.parts.view.directory.site_name(self.parts.view.me.site);
        let sites =
            |hops: Vec<Hop>| [here.into()].into_iter().chain(hops.into_iter().map(|it| it.to)).collect();
        let (path, backup) = (sites(status.path), status.backup.map(sites));
        Some(PageRoute { edge: status.edge, standby: status.standby, path, backup })
    }

    /// A mailbox's reply is for the leg's library session, or else for its page.
    pub(super) fn deliver_mail(&mut self, now: Instant, leg: Leg, reply: mail::Reply) {
        let Some(reply) = self.edge.take_origin(leg, reply) else { return };
        if self
            .parts
            .flows
            .get(&leg)
            .map_or(self.edge.parting(leg).is_some(), |flow| flow.access != Access::Ice)
        {
            self.edge.on_mail(now, &mut self.parts, leg, reply);
        } else {
            self.parts.out.events.push_back(Event::Page(leg, ForPage::Mail(reply)));
        }
    }
}
