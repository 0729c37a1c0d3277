//! Chooses a call's name, homes and relays, and signs its credentials.

use std::cmp::min_by_key;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daemon::{Listing, Problem, secrets};
use routing::Placement;
use turn::Terms;
use wire::{
    CallId, Claims, Credential, Deadline, EDGES_AT_HOME, EdgeHint, IceKey, IceServer, Invitation, Issuer,
    RelayId, Secret, SiteId, VideoRate,
};

use crate::{TurnSetup, names};

/// The relays that a party needs: an edge and a standby.
const NEEDED: usize = 2;

/// How many names are drawn for a call at most. With two thirds of two large sites stopped, one name in six gives both
/// parties the relays that they need.
const DRAWS: usize = 64;

/// All that credentials are made from.
pub struct Mint {
    /// The fleet.
    pub listing: Arc<Listing>,
    /// The key that signs.
    pub issuer: Issuer,
    /// Without it, credentials have no `ice` part.
    pub ice_key: Option<IceKey>,
    /// Without it, they have no `iceServers`.
    pub turn: Option<TurnSetup>,
    /// The relays to avoid.
    pub out_of_service: BTreeSet<RelayId>,
    /// The relays whose floating addresses nobody serves. Clients are given their own.
    pub without_floating: BTreeSet<RelayId>,
    /// The numbers of the relays that are full or much busier than the rest, for each site whose load is known.
    pub hot_spots: BTreeMap<SiteId, Vec<u8>>,
}

/// A call to be minted. Each pair is for parties A and B.
pub struct Order {
    /// Its name. By default one is drawn.
    pub name: Option<String>,
    /// The parties' homes, unless those are out of service.
    pub sites: [SiteId; 2],
    /// The app's names for them.
    pub users: [Option<String>; 2],
    /// The most video that they may send.
    pub video: [VideoRate; 2],
    /// Both are WebRTC parties, and so may use the messages of `clients/js`.
    pub pages: bool,
    /// The greatest age at which a packet is delivered.
    pub deadline: Deadline,
    /// For how long the parties may join.
    pub valid_s: u32,
}

impl Mint {
    /// The credentials of a new call, at the time `now` in seconds since 1970.
    pub fn call(&self, order: &Order, now: u64) -> Result<[Credential; 2], Problem> {
        let Order { sites, video, pages, deadline, .. } = *order;
        let draw = || {
            let (name, secret) = self.draw_name(&sites);
            (self.placed(name, sites), secret)
        };
        let (call, secret) = order.name.clone().map_or_else(draw, |name| (name, secrets::random()));
        let homes = sites.map(|site| self.home(site, CallId::named(&call)));
        let expires = now + u64::from(order.valid_s);
        let invitation = Invitation { call, video, homes, since: now, expires, secret };
        let [a, b] = invitation.claims(&self.listing.directory).map(|claims| {
            let sub = order.users[claims.party as usize].clone();
            self.credential(Claims { sub, first_exp: Some(expires), pages, deadline, ..claims }, secret)
        });
        Ok([a?, b?])
    }

    /// The credential for `claims`, with the relays that its call has now.
    pub(crate) fn credential(&self, claims: Claims, secret: Secret) -> Result<Credential, Problem> {
        let exempt = self.named_regardless(claims.home, claims.leg().call);
        let wanted = |relay: &RelayId| exempt(relay) || self.is_in_service(relay);
        let mut credential = self.issuer.credential(&self.listing.directory, claims.clone(), secret, wanted);
        // Pages use no spares, and these URLs are an eighth of a large credential.
        credential.spares.iter_mut().for_each(|it| it.web = None);
        if credential.token.len() > wire::MAX_TOKEN {
            let remedy = "shorten the call's name, or its users'";
            return Err(Problem::new("the token would be too long for a handshake", remedy));
        }
        let Some(key) = &self.ice_key else { return Ok(credential) };
        let ice_servers = self.ice_servers_for(&claims, &credential.edges);
        let serves = |relay| !self.without_floating.contains(&relay);
        let credential = credential.with_ice(key, &self.issuer).at_floating(&self.listing.directory, serves);
        Ok(Credential { ice_servers, ..credential })
    }

    /// The TURN servers of a party. They reach only the fleet, and last as long as its token.
    ///
    /// The last of its `edges` at home come first. A party that loses its edge and its server at once is silent for seconds.
    /// See journal/decisions/clients/one-way-to-join.md.
    fn ice_servers_for(&self, claims: &Claims, edges: &[EdgeHint]) -> Vec<IceServer> {
        let (call, (user, terms)) = (claims.leg().call, Terms::of_party(claims));
        let at_home = edges.iter().rev().map(|it| it.id).filter(|it| it.site == claims.home);
        self.ice_servers(at_home, (claims.home, call), &user, terms)
    }

    /// The TURN servers of a `user` near `site`, who has no call.
    pub(crate) fn ice_servers_near(&self, site: SiteId, user: &str, terms: Terms) -> Vec<IceServer> {
        let draw = CallId::named(&self.draw_name(&[site]).0);
        self.ice_servers([].into_iter(), (self.home(site, draw), draw), user, terms)
    }

    /// Two servers, or none if the fleet has no TURN. Those that are `preferred` come before the edges of `call`.
    fn ice_servers(
        &self,
        preferred: impl Iterator<Item = RelayId>,
        (home, call): (SiteId, CallId),
        user: &str,
        terms: Terms,
    ) -> Vec<IceServer> {
        let (Some(setup), directory) = (&self.turn, &self.listing.directory) else { return Vec::new() };
        let has_turn = |it: &RelayId| !setup.without.contains(it);
        let usual = turn::servers_for(directory, home, call, has_turn, |it| self.is_in_service(it));
        let mut relays = Vec::from_iter(preferred.filter(|it| has_turn(it) && self.is_in_service(it)));
        for relay in usual {
            relays.extend((!relays.contains(&relay)).then_some(relay));
        }
        relays.truncate(NEEDED);
        let is_heard = |it: &RelayId| !setup.unheard.contains(&it.site);
        if !relays.iter().any(is_heard) {
            let is_sure = |it: &RelayId| has_turn(it) && is_heard(it) && self.is_in_service(it);
            if let Some(&sure) = turn::servers_for(directory, home, call, is_sure, |_| true).first() {
                relays.truncate(NEEDED - 1);
                relays.push(sure);
            }
        }
        let floating = |it| directory.floating_for(it, call).filter(|_| !self.without_floating.contains(&it));
        let relays = Vec::from_iter(relays.into_iter().map(|it| (it, floating(it))));
        setup.servers(directory, &relays, &self.issuer.turn_name(user, terms))
    }

    fn is_in_service(&self, relay: &RelayId) -> bool {
        !self.out_of_service.contains(relay)
    }

    /// Which relays a credential names even if they are out of service.
    fn named_regardless(&self, home: SiteId, call: CallId) -> impl Fn(&RelayId) -> bool {
        let (left, out): (Vec<_>, Vec<_>) =
            self.listing.directory.edges_for(home, call).partition(|it| self.is_in_service(it));
        let at_home = left.iter().filter(|it| it.site == home).count();
        // If too few are left, the fault may be in our own view of them, and naming all does no harm.
        let names_all = left.len() < NEEDED || at_home == 0;
        // A sibling may be back in a moment, and a WebRTC party can't add a candidate later.
        move |relay| names_all || at_home < NEEDED && relay.site == home && out.contains(relay)
    }

    /// `site`, or if all its relays are out of service, the site that they would send `call` to.
    fn home(&self, site: SiteId, call: CallId) -> SiteId {
        let directory = &self.listing.directory;
        let serves = |&site: &SiteId| directory.relays_at(site).any(|it| self.is_in_service(&it));
        [site].into_iter().chain(directory.fallback_sites(site, call)).find(serves).unwrap_or(site)
    }

    /// A name that gives the parties at `sites` relays that are in service, and its secret.
    ///
    /// Relays work out a call's edges from its name, so others can't be put in their place. But the name is ours to
    /// choose. See journal/decisions/clients/a-service-that-mints.md.
    fn draw_name(&self, sites: &[SiteId]) -> (String, Secret) {
        let draw = || {
            let secret = secrets::random();
            let name = names::of_secret(&secret);
            let call = CallId::named(&name);
            let shortfall = sites.iter().map(|&site| self.shortfall(self.home(site, call), call)).max();
            (shortfall.unwrap_or(0), (name, secret))
        };
        (1..DRAWS)
            .fold(draw(), |best, _| if best.0 == 0 { best } else { min_by_key(best, draw(), |it| it.0) })
            .1
    }

    /// `name`, or a variant of it that gives the parties at `sites` [better edges](Placement), if the load of both is known.
    fn placed(&self, name: String, sites: [SiteId; 2]) -> String {
        if !sites.iter().all(|it| self.hot_spots.contains_key(it)) {
            return name;
        }
        let shunned = |it: RelayId| !self.is_in_service(&it) || self.hot_spots[&it.site].contains(&it.index);
        let has_relays = |call| sites.iter().all(|&site| self.shortfall(site, call) == 0);
        let number = Placement::new(&self.listing.directory, sites, shunned).search(&name, has_relays);
        Placement::variant(&name, number)
    }

    /// How many more of the needed relays a party could have at `home`, if its call were not `call`.
    fn shortfall(&self, home: SiteId, call: CallId) -> usize {
        let [first, last] = [0, u8::MAX].map(|index| RelayId { site: home, index });
        if self.out_of_service.range(first..=last).next().is_none() {
            return 0;
        }
        let (directory, serves) = (&self.listing.directory, |it: &RelayId| self.is_in_service(it));
        let named = directory.ranked(home, call).take(EDGES_AT_HOME);
        directory.relays_at(home).filter(serves).take(NEEDED).count()
            - named.filter(serves).take(NEEDED).count()
    }
}

#[cfg(test)]
mod tests {
    use wire::{Directory, Identity, Member, Rate, Site};

    use super::*;

    /// Mints a call from site 0 to site 1 many times, in three sites of 60.
    fn calls(is_out: impl Fn(&RelayId) -> bool) -> (Mint, Vec<Credential>) {
        calls_in_sites_of(60, is_out)
    }

    fn calls_in_sites_of(size: u8, is_out: impl Fn(&RelayId) -> bool) -> (Mint, Vec<Credential>) {
        let member =
            Member::new(([127, 0, 0, 1], 7_400).into(), &Identity::new(&Secret([1; 32])), Rate::ZERO);
        let site = |id: u8| {
            let relays = (0..size).map(|index| (index, member.clone())).collect();
            let neighbours = [1, 2].map(|step| SiteId((id + step) % 3)).into();
            (SiteId(id), Site { neighbours, ..Site::new(format!("site-{id}"), relays) })
        };
        let directory = Directory::new((0..3).map(site).collect(), Rate::ZERO);
        let mint = Mint {
            out_of_service: directory.relays().filter(is_out).collect(),
            listing: Listing { directory, admin: Default::default() }.into(),
            issuer: Issuer::new(&Secret([2; 32])),
            without_floating: BTreeSet::new(),
            hot_spots: BTreeMap::new(),
            ice_key: None,
            turn: None,
        };
        let credentials = many_calls(&mint);
        (mint, credentials)
    }

    fn many_calls(mint: &Mint) -> Vec<Credential> {
        let order = Order {
            name: None,
            sites: [SiteId(0), SiteId(1)],
            users: [None, None],
            video: [VideoRate::NONE; 2],
            pages: false,
            deadline: Deadline::USUAL,
            valid_s: 60,
        };
        (0..200).flat_map(|_| mint.call(&order, 0).unwrap()).collect()
    }

    #[test]
    fn parties_are_put_on_facing_relays_with_room_once_the_load_of_both_sites_is_known() {
        let (mut mint, _) = calls_in_sites_of(6, |_| false);
        Arc::get_mut(&mut mint.listing).unwrap().directory.link_rate = Rate::from_mbps(1e3);
        let edges = |calls: &[Credential]| {
            BTreeSet::from_iter(calls.chunks(2).map(|it| (it[0].edges[0].id, it[1].edges[0].id)))
        };
        let [a, b] = [(0, 1), (1, 0)]
            .map(|(a, b)| routing::Gateways::of(&mint.listing.directory, SiteId(a), SiteId(b)).ranked);
        mint.hot_spots.insert(SiteId(0), vec![a[0].index]);
        assert!(edges(&many_calls(&mint)).len() > 20);

        mint.hot_spots.insert(SiteId(1), Vec::new());
        let placed = many_calls(&mint);
        assert_eq!(edges(&placed), a.into_iter().zip(b).skip(1).collect());
        for Credential { call, secret, .. } in placed {
            assert!(!names::is_of_another(&call, &secret) && names::is_of_another(&call, &Secret([0; 32])));
        }
    }

    #[test]
    fn with_two_thirds_stopped_every_party_has_running_relays_that_the_others_expect() {
        let (mint, credentials) = calls(|relay| relay.index >= 20);
        for Credential { token, edges, spares, .. } in credentials {
            let claims = Claims::peek(&token).unwrap();
            let expected = mint.listing.directory.ice_candidates(claims.home, claims.leg().call);
            assert!(edges.iter().all(|it| expected.contains(&it.id) && claims.names(it.id)));
            let running = edges.iter().filter(|it| it.id.site == claims.home && it.id.index < 20).count();
            // The draws leave one party in 100,000 with a single relay at home.
            assert!(running == 1 || running > 1 && edges.iter().chain(&spares).all(|it| it.id.index < 20));
        }
    }

    #[test]
    fn a_partys_only_sibling_is_named_though_it_is_down() {
        for Credential { token, edges, .. } in calls_in_sites_of(2, |relay| relay.index == 1).1 {
            let home = Claims::peek(&token).unwrap().home;
            let down = Vec::from_iter(edges.iter().map(|it| it.id).filter(|it| it.index == 1));
            assert_eq!(down, [RelayId { site: home, index: 1 }]);
        }
    }

    #[test]
    fn a_dark_sites_parties_are_at_home_at_its_neighbour() {
        for credential in calls(|relay| relay.site == SiteId(1)).1 {
            let Claims { home, peer_home, .. } = Claims::peek(&credential.token).unwrap();
            assert_eq!([home.min(peer_home), home.max(peer_home)], [SiteId(0), SiteId(2)]);
            assert!(credential.edges.iter().all(|it| it.id.site != SiteId(1)));
        }
    }

    #[test]
    fn a_party_at_a_site_that_has_never_answered_gets_one_turn_server_elsewhere() {
        let (mut mint, _) = calls_in_sites_of(2, |_| false);
        let mut sites_of_servers = |unheard: &[u8]| {
            let (urls, unheard) = (vec!["{site}".into()], unheard.iter().copied().map(SiteId).collect());
            mint.turn = Some(TurnSetup { secret: "s".into(), urls, without: BTreeSet::new(), unheard });
            let terms = Terms { expires: 9, deadline: Deadline::USUAL, video: None, is_fleet_only: true };
            Vec::from_iter(mint.ice_servers_near(SiteId(0), "ada", terms).into_iter().flat_map(|it| it.urls))
        };
        assert_eq!(sites_of_servers(&[]), ["site-0"; 2]);
        assert_eq!(sites_of_servers(&[0, 1]), ["site-0", "site-2"]);
        assert_eq!(sites_of_servers(&[0, 1, 2]), ["site-0"; 2]);
    }

    #[test]
    fn a_service_that_reaches_no_relay_names_them_all() {
        assert!(calls(|_| true).1.iter().all(|it| (it.edges.len(), it.spares.len()) == (7, 16)));
    }
}
