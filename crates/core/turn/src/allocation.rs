//! TURN allocations (RFC 8656): each client's relayed port, permissions and channels.

use std::collections::BTreeSet;
use std::net::{SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stun_types::message::TransactionId;
use wire::prefetch::Pass;
use wire::{Bucket, Instant, Span, UserId};

use crate::Client;
use crate::authenticator::Login;
use crate::by_port::{ByPort, PortTimers};
use crate::handover::Unrecorded;
use crate::message::Question;
use crate::overlay::Near;
use crate::ports::Grant;
use crate::presence::Presence;
use crate::routes::Routes;
use crate::users::{Permit, User};

/// The longest that an allocation lasts, however often it is refreshed. As with a call's token, a credential is then
/// useless a day after it expires.
const LONGEST_LIFETIME: Span = Span::from_secs(24 * 3_600);

/// A longer RTT of a nonce may include a retransmission.
const DOUBTFUL: Span = Span::from_millis(200);

/// What a usual packet needs comes first, so that little has to be fetched.
#[repr(C)]
pub struct Allocation {
    pub client: Client,
    pub grant: Grant,
    pub presence: Presence,
    pub user: Arc<User>,
    /// The age at which its packets are late, by the terms of its login.
    pub max_age: Span,
    /// The least RTT that a nonce has shown.
    pub round_trip: Span,
    /// Another client has shown a credential at its address, and its own has not been heard since. It is sent no data.
    pub is_in_doubt: bool,
    /// It has carried checks of ICE, and anything else.
    has_checked: bool,
    pub has_carried: bool,
    pub routes: Routes,
    pub login: Login,
    /// The transaction that created it. Retransmissions of that request get the same response.
    pub made_by: TransactionId,
    /// Distinguishes it from other allocations that have had the same port.
    incarnation: u64,
    /// Its client has answered a second nonce.
    is_timed_again: bool,
    /// When its client was sent a new nonce because it seemed to wait, until it has used that.
    pub asked: Option<Instant>,
    /// Its client has been sent a new nonce in answer to a signed request, and has made no other since.
    pub owes_retry: bool,
    /// Its client has gone unheard, with nothing but a nonce to time it by.
    pub has_lagged: bool,
    /// It has sent more than checks to a peer that the overlay does not reach, or may have at a former holder.
    pub has_sent_direct: bool,
    pub expires: Instant,
    /// When it was made.
    made_at: Instant,
    /// The hash of that user's name.
    owner: UserId,
    /// Its units of the user's quota of allocations, and of the server's.
    _permits: [Permit; 2],
    pub held: Vec<Held>,
    /// On a floating address: the answers that wait for its next record.
    pub unrecorded: Unrecorded,
    /// The limit on replies to requests without a credential.
    pub replies: Bucket,
}

/// The ChannelBind of a client without ICE, whose answer waits for the overlay to admit or refuse a call.
pub struct Held {
    pub question: Question,
    pub peer: SocketAddr,
    /// The channel that it bound, which is unbound if the call is refused.
    pub channel: u16,
    pub until: Instant,
}

impl Allocation {
    /// It must be given a lifetime by [`Self::extend`].
    pub fn new(
        now: Instant,
        client: Client,
        login: Login,
        grant: Grant,
        made_by: TransactionId,
        incarnation: u64,
        (user, permits): (Arc<User>, [Permit; 2]),
    ) -> Self {
        Self {
            client,
            owner: UserId::named(login.user()),
            max_age: login.terms.deadline.max_age(),
            login,
            grant,
            made_by,
            is_in_doubt: false,
            presence: Presence::default(),
            incarnation,
            round_trip: Span::ZERO,
            is_timed_again: false,
            asked: None,
            owes_retry: false,
            has_lagged: false,
            has_checked: false,
            has_carried: false,
            has_sent_direct: false,
            expires: now,
            made_at: now,
            user,
            _permits: permits,
            held: Vec::new(),
            routes: Routes::default(),
            unrecorded: Unrecorded::default(),
            replies: Bucket::default(),
        }
    }

    /// Sets it to expire in `seconds`, capped by `LONGEST_LIFETIME`. Returns the seconds granted.
    pub fn extend(&mut self, now: Instant, seconds: u32) -> u32 {
        self.expires = (now + Span::from_secs(seconds.into())).min(self.made_at + LONGEST_LIFETIME);
        ((self.expires - now).0 / Span::from_secs(1).0) as u32
    }

    /// Takes the `life` that a former holder of its address had given it, and what that knew of its RTT.
    pub fn resume(&mut self, life: Range<Instant>, round_trip: Span, is_timed: bool) {
        (self.made_at, self.expires) = (life.start, life.end);
        (self.round_trip, self.is_timed_again) = (round_trip, is_timed);
    }

    /// Notes the `round_trip` of the nonce in the request that made it.
    pub fn time_first(&mut self, round_trip: Span) {
        self.round_trip = round_trip;
    }

    /// Notes a request whose nonce was issued this `round_trip` ago, to the millisecond.
    pub fn time(&mut self, now: Instant, round_trip: Span) {
        self.round_trip = self.round_trip.min(round_trip);
        self.is_timed_again |= round_trip <= now - self.made_at + Span::from_millis(1);
    }

    /// Notes an authenticated request from its address, which a NAT may have given to another client. That one has
    /// another name, or asks for an allocation of its own.
    pub fn note_request(&mut self, now: Instant, login: &Login, question: Question, is_allocate: bool) {
        // Its owner may have renewed its credential.
        let is_own =
            login.user() == self.login.user() && (!is_allocate || question.transaction == self.made_by);
        self.is_in_doubt = !is_own && self.client.connection.is_none();
        if is_own {
            self.presence.on_heard(now);
            self.owes_retry = false;
        }
    }

    /// Notes a `packet` from its client for a peer, and says whether that changes its record.
    #[inline]
    pub fn note_data(&mut self, now: Instant, packet: &[u8]) -> bool {
        // A newcomer at this address has no allocation, and so sends no data.
        let (was_in_doubt, before) = (std::mem::take(&mut self.is_in_doubt), self.presence.attendance);
        self.presence.on_heard(now);
        self.note_use(packet);
        // The answer to a check, or to a challenge.
        if matches!(packet, [1, 1 | 0x11, ..]) {
            self.presence.on_echo();
        }
        was_in_doubt || self.presence.attendance != before
    }

    /// Notes a `packet` to or from its client.
    #[inline]
    pub fn note_use(&mut self, packet: &[u8]) {
        *if rtp::is_stun(packet) { &mut self.has_checked } else { &mut self.has_carried } = true;
    }

    /// Whether it has never been used, and its client can do without: ICE has chosen another way, or it sees its connection close.
    pub fn is_spare(&self) -> bool {
        !self.has_carried && (self.has_checked || self.client.connection.is_some())
    }

    /// Whether the RTT to its client is known well enough to admit a call by.
    pub fn is_timed(&self) -> bool {
        self.round_trip <= DOUBTFUL || self.is_timed_again
    }

    /// Its identity in the overlay.
    pub fn near(&self) -> Near {
        Near {
            port: self.grant.port,
            incarnation: self.incarnation,
            made_at: self.made_at,
            round_trip: self.round_trip,
            terms: self.login.terms,
            user: self.login.user_id,
            owner: self.owner,
        }
    }
}

/// Every allocation, found by its port or by its client.
pub struct Allocations {
    by_port: ByPort<Option<Box<Allocation>>>,
    /// The ports of clients on UDP and IPv4. Their entries are short, so that the table stays in the cache.
    usual_ports: FxHashMap<SocketAddrV4, u16>,
    other_ports: FxHashMap<Client, u16>,
    alarms: PortTimers,
}

impl Allocations {
    /// For a range of ports that ends with the `last`.
    pub fn new(last: u16) -> Self {
        let (usual_ports, other_ports) = Default::default();
        Self { by_port: ByPort::new(last), usual_ports, other_ports, alarms: PortTimers::new(last) }
    }

    pub fn len(&self) -> usize {
        self.usual_ports.len() + self.other_ports.len()
    }

    /// The port of each, in order.
    pub fn ports(&self) -> BTreeSet<u16> {
        self.usual_ports.values().chain(self.other_ports.values()).copied().collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Allocation> {
        self.by_port.values().flatten().map(|it| &**it)
    }

    #[inline]
    pub fn port_of(&self, client: Client) -> Option<u16> {
        usual_address(client)
            .map_or_else(|| self.other_ports.get(&client), |it| self.usual_ports.get(&it))
            .copied()
    }

    #[inline]
    pub fn at(&mut self, port: u16) -> Option<&mut Allocation> {
        self.by_port.get_mut(port)?.as_deref_mut()
    }

    #[inline]
    pub fn of(&mut self, client: Client) -> Option<&mut Allocation> {
        self.at(self.port_of(client)?)
    }

    /// Reads one word of the allocation at each of these `ports`.
    pub fn find_pages(&self, ports: &[Option<u16>]) {
        let all = ports.iter().filter_map(|&port| self.by_port.get(port?)?.as_deref());
        all.for_each(|it| _ = std::hint::black_box(it.max_age));
    }

    /// Prefetches what a packet to or from the client at `port` will need.
    #[inline(always)]
    pub fn prefetch(&self, pass: Pass, port: u16) -> Option<()> {
        let entry = self.by_port.get(port)?;
        let (pass, allocation) = (pass.follow(entry)?, entry.as_deref()?);
        pass.fetch_part(allocation, 0..std::mem::offset_of!(Allocation, routes) + Routes::USUAL_BYTES);
        let pass = pass.deeper()?;
        pass.receives().then(|| pass.fetch(&allocation.user.traffic))
    }

    pub fn insert(&mut self, allocation: Allocation) {
        let port = allocation.grant.port;
        match usual_address(allocation.client) {
            Some(address) => self.usual_ports.insert(address, port),
            None => self.other_ports.insert(allocation.client, port),
        };
        *self.by_port.entry(port) = Some(allocation.into());
        self.set_alarm(port);
    }

    pub fn remove(&mut self, port: u16) {
        let Some(Allocation { client, .. }) = self.by_port.take(port).map(|it| *it) else { return };
        match usual_address(client) {
            Some(address) => self.usual_ports.remove(&address),
            None => self.other_ports.remove(&client),
        };
        self.alarms.set(port, Instant::NEVER);
    }

    /// Follows new settings. Routes are found afresh, and the allocation of each login that `is_barred` expires at once.
    pub fn follow(&mut self, is_barred: impl Fn(&Login) -> bool) {
        for port in self.ports() {
            let Some(allocation) = self.at(port) else { continue };
            allocation.routes.forget();
            if is_barred(&allocation.login) {
                allocation.expires = Instant(0);
                self.set_alarm(port);
            }
        }
    }

    /// Call this after changing an allocation's expiry, or the answers that it holds.
    pub fn set_alarm(&mut self, port: u16) {
        let Some(Some(allocation)) = self.by_port.get_mut(port) else { return };
        let due = allocation.expires.min(allocation.unrecorded.deadline());
        self.alarms.set(port, allocation.held.iter().map(|held| held.until).fold(due, Instant::min));
    }

    /// An allocation whose timer is due. It is returned again until its timer is set anew.
    pub fn next_due(&self, now: Instant) -> Option<u16> {
        self.alarms.due(now)
    }

    pub fn deadline(&self) -> Instant {
        self.alarms.deadline()
    }
}

/// The address of a `client` on UDP and IPv4.
#[inline]
fn usual_address(client: Client) -> Option<SocketAddrV4> {
    let Client { address: SocketAddr::V4(address), connection: None } = client else { return None };
    Some(address)
}
