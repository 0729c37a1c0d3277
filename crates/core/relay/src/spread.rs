//! The relay's part in spreading the signed directory: it carries messages between neighbours, unread.
//!
//! The shell runs the protocol (`meshline-directory`), so that no signature, hash or parse holds up a lane.

use std::collections::{BTreeMap, BTreeSet};

use routing::LinkStatus;
use trunk::Health;
use wire::{Advertised, Channel, Directory, Instant, RelayId, ShortVersion, SiteId, Span};

use crate::Relay;
use forward::signal::{Local, Signal};
use leader::time_to_notice_a_cut;

/// How often a relay tells its site leader which directory it holds.
const TELL_EVERY: Span = Span::from_secs(1);

/// How much longer than [`time_to_notice_a_cut`] a site whose relays are heard may go without a new LSA.
pub const CHANGE_OF_LEADER: Span = Span::from_secs(1);

/// About the most neighbours that a relay of this fleet has. A link usually has four gateways at each end, and a site's
/// relays share its links between them.
pub fn most_neighbours(directory: &Directory) -> usize {
    const GATEWAYS: usize = 4;
    let sizes = directory.sites.values().map(|site| site.relays.len());
    let trunks = sizes.clone().map(|size| size.min(GATEWAYS)).sum::<usize>() * GATEWAYS;
    sizes.map(|size| size + trunks / size.max(GATEWAYS)).max().unwrap_or(0)
}

impl Relay {
    /// The relays to which this one keeps trunks.
    pub fn neighbours(&self) -> Vec<RelayId> {
        [&self.parts.neighbours.siblings[..], &self.parts.neighbours.far_gateways].concat()
    }

    /// Whether a trunk works to any sibling, and to any relay at another site. Each is `None` if it keeps no such trunk.
    pub fn hears_neighbours(&self) -> [Option<bool>; 2] {
        let neighbours = &self.parts.neighbours;
        [&neighbours.siblings, &neighbours.far_gateways]
            .map(|relays| relays.iter().map(|&relay| neighbours.health(relay) < Health::Silent).max())
    }

    /// The neighbours to which no trunk works.
    pub fn silent_neighbours(&self) -> Vec<RelayId> {
        self.neighbours()
            .into_iter()
            .filter(|&it| self.parts.neighbours.health(it) >= Health::Silent)
            .collect()
    }

    /// Those of the `voters` that are out of its reach. If it leads its site, it advertises how many are there.
    ///
    /// A voter is reached only by recent word that names its directory: its own probes, or else its site's LSAs. Of the
    /// voters to which it has no trunk, this relay knows only how many their site has lost.
    pub fn voters_out_of_reach(&mut self, voters: &BTreeSet<RelayId>) -> BTreeSet<RelayId> {
        let (me, silent) = (self.parts.view.me, BTreeSet::from_iter(self.silent_neighbours()));
        let heard = &BTreeSet::from_iter(self.neighbours().into_iter().chain([me])) - &silent;
        let speaking = self.sites_with_a_recent_lsa(&heard.iter().map(|it| it.site).collect());
        let (reached, probed) = (self.sites_within_reach(&speaking), self.versions_of_neighbours());
        let is_in_link_state = |it: &RelayId| reached.contains(&it.site) && speaking.contains(&it.site);
        let is_lost = |it: &RelayId| *it != me && !probed.contains_key(it) && !is_in_link_state(it);
        let mut lost: BTreeSet<_> = voters.iter().copied().filter(is_lost).collect();
        for site in reached {
            let here = RelayId { site, index: 0 }..=RelayId { site, index: u8::MAX };
            let is_direct = heard.range(here.clone()).next().is_some();
            let (known, unknown): (Vec<RelayId>, Vec<_>) = voters
                .range(here)
                .filter(|it| !heard.contains(it))
                .partition(|it| is_direct && silent.contains(it));
            if site == me.site {
                self.parts.view.missing_voters = known.len() as u8;
            }
            let more = usize::from(self.parts.view.table.said(site, site).missing_voters())
                .saturating_sub(known.len());
            lost.extend(known.into_iter().chain(unknown.into_iter().take(more)));
        }
        lost
    }

    /// Has its probes and its site's LSAs name the directory that it has `held`, and returns what those of others name.
    /// The shell calls this several times a second. Both go ahead of media, so they show a change that a full link keeps out.
    pub fn exchange_versions(&mut self, now: Instant, held: ShortVersion) -> Advertised {
        self.parts.neighbours.endpoint.tell_directory(held);
        let neighbours = self.versions_of_neighbours();
        let (leader, view) = (self.parts.neighbours.leader(now), &mut self.parts.view);
        let sites: BTreeMap<_, _> = view.table.lsas().iter().map(|it| (it.site, it.directory)).collect();
        let is_news = sites.get(&view.me.site).is_some_and(|it| held > it.of(view.me.index));
        let here = neighbours.iter().chain([(&view.me, &held)]).filter(|(it, _)| it.site == view.me.site);
        view.versions.note(now, here.map(|(it, &version)| (it.index, version)));
        if leader != view.me && (is_news || now >= view.versions.next_told) {
            view.versions.next_told = now + TELL_EVERY;
            self.parts.out.tell(leader, Signal::Local(Local::Holds(held)));
            self.parts.send_messages(now);
        }
        Advertised { sites, neighbours }
    }

    /// The directory that each neighbour has lately named in its probes. A relay of `61ee3f41` names none.
    fn versions_of_neighbours(&self) -> BTreeMap<RelayId, ShortVersion> {
        let (neighbours, patience) =
            (&self.parts.neighbours, time_to_notice_a_cut(&self.parts.view.directory));
        let recent = |relay| {
            let held = neighbours.endpoint.directory_of(relay).filter(|it| self.now < it.at + patience)?;
            (neighbours.health(relay) < Health::Silent).then_some((relay, held.version))
        };
        self.neighbours().into_iter().filter_map(recent).collect()
    }

    fn sites_with_a_recent_lsa(&mut self, heard: &BTreeSet<SiteId>) -> BTreeSet<SiteId> {
        let (now, view) = (self.now, &mut self.parts.view);
        let patience = time_to_notice_a_cut(&view.directory);
        let mut is_recent = |&site: &SiteId| {
            let seq = view.table.seq(site);
            let seen = view.versions.lsas_seen.entry(site).or_insert((seq, now));
            if seen.0 != seq {
                *seen = (seq, now);
            }
            now < seen.1 + patience + if heard.contains(&site) { CHANGE_OF_LEADER } else { Span::ZERO }
        };
        view.directory.sites.keys().copied().filter(|it| is_recent(it)).collect()
    }

    /// Its own site, and those to which link state shows a way. If it hears no relay at all, its link state shows nothing.
    /// They must also be `speaking`, since a site on the way may never live long enough to say that its links are down.
    fn sites_within_reach(&self, speaking: &BTreeSet<SiteId>) -> BTreeSet<SiteId> {
        let view = &self.parts.view;
        let mut unreached: Vec<_> = speaking.iter().copied().filter(|&it| it != view.me.site).collect();
        let (mut reached, mut next) = (Vec::new(), 0);
        let mut from = Some(view.me.site).filter(|_| self.hears_neighbours().contains(&Some(true)));
        while let Some(here) = from {
            let works = |to: &mut SiteId| {
                // What the near end measures is proof, whatever a leader at the far end has lost.
                view.directory.has_link(here, *to)
                    && (view.table.said(here, *to).works()
                        || view.table.link(here, *to).link_status != LinkStatus::Down)
            };
            reached.extend(unreached.extract_if(.., works));
            (from, next) = (reached.get(next).copied(), next + 1);
        }
        reached.into_iter().chain([view.me.site]).collect()
    }

    /// Renews the lease on its directory. When that has run out, it sends new calls elsewhere, and keeps admitted ones.
    pub fn set_current_until(&mut self, until: Instant) {
        self.parts.view.current_until = until;
    }

    /// Sends `message` to a relay. There it becomes an [`crate::Event::Directory`].
    pub fn send_directory_message(&mut self, now: Instant, to: RelayId, channel: Channel, message: Vec<u8>) {
        let crate::Parts { out, neighbours, .. } = &mut self.parts;
        match channel {
            Channel::Spread => out.tell_neighbour(to, Signal::Directory(message)),
            Channel::Lease => out.tell_neighbour(to, Signal::Lease(message)),
            // A trunk that works needs no link state.
            Channel::Voters if neighbours.health(to) < Health::Silent => {
                out.tell_neighbour(to, Signal::Voters(message))
            }
            Channel::Voters => out.tell(to, Signal::Voters(message)),
        }
        self.parts.send_messages(now);
    }

    pub(crate) fn on_directory_message(&mut self, from: RelayId, channel: Channel, message: Vec<u8>) {
        self.parts.out.events.push_back(crate::Event::Directory(from, channel, message));
    }

    /// Sets whether its directory may be out of date. Meanwhile it answers no caller, whose token that directory might
    /// wrongly honour.
    pub fn set_catching_up(&mut self, is_catching_up: bool) {
        self.parts.view.is_catching_up = is_catching_up;
    }
}
