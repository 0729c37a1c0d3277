//! A party of ICE on a floating address, at its holder's agent and at its heir's. Whole calls are in the simulator's tests.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use ::floating::{LEASE, Lease, Record, Term};
use attack::{FLEET_SECRET, UNIX_START, World, directory, relay};
use emulation::Signer;
use ice::{Action, Agent, Delivery, Handle, Title};
use wire::access::{Down, Epoch, State, Ticket, Up};
use wire::{
    CallId, Claims, Credential, Denied, Directory, Instant, Leg, Secret, Span, UserId, VideoRate, WallClock,
};

use crate::denials::amended;
use crate::ms;

const ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 9));
const PARTY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(198, 51, 100, 1)), 5_000);
const START: Instant = Instant(60_000_000);

/// One relay's agent, in a term.
struct Holder {
    agent: Agent,
    now: Instant,
    inherited: Vec<SocketAddr>,
    record: Option<Record>,
}

impl Holder {
    fn new(index: u8, now: Instant, denied: Denied, record: Option<Record>) -> Self {
        let directory = Arc::new(Directory { denied, ..directory(&[2], 100.0) });
        let clock = WallClock::read(START, UNIX_START);
        let mut agent =
            Agent::new(START, relay(0, index).into(), directory, &[FLEET_SECRET], clock, Secret([index; 32]));
        let inherited = agent.begin_term(
            now,
            &Term {
                floating: ADDRESS.into(),
                number: 1,
                is_failover: true,
                records: record.iter().cloned().collect(),
            },
        );
        let mut holder = Self { agent, now, inherited, record };
        holder.lease(now + LEASE, Instant::NEVER);
        holder.run(LEASE);
        holder
    }

    fn lease(&mut self, from: Instant, until: Instant) {
        self.agent
            .set_lease(ADDRESS, Lease { term: 1, from, until, heir: Some(relay(0, 1)), trusts_floors: true });
    }

    fn run(&mut self, span: Span) {
        self.now += span;
        self.agent.advance(self.now);
        while let Some(write) = self.agent.poll_write() {
            self.record = write.record.map(|it| Record {
                key: write.key,
                written: self.now,
                moves: 1,
                bytes: it.into(),
            });
            self.agent.handle_saved(ADDRESS, write.mark);
        }
    }

    fn take(&mut self, datagram: &[u8]) {
        if !ice::is_stun(datagram) || self.agent.note_floating(self.now, ADDRESS, PARTY) {
            self.agent.handle_datagram(self.now, self.now, self.agent.source(PARTY), datagram);
        }
    }

    /// What the party is sent in answer to a check, and when each of those expires.
    fn check(&mut self, credential: &Credential) -> Vec<(Vec<u8>, Instant)> {
        self.agent.outbox().clear();
        self.take(&Signer::new(credential.ice.as_ref().unwrap(), 1).check(1, false));
        self.agent.outbox().with_expiry().map(|(_, _, it, expires)| (it.into(), expires)).collect()
    }

    fn attached(&mut self) -> Option<(Epoch, Option<Ticket>)> {
        let attach = |it| {
            if let Action::Signal(_, Up::Attach { epoch, ticket, .. }) = it {
                Some((epoch, ticket))
            } else {
                None
            }
        };
        std::iter::from_fn(|| self.agent.poll_action()).filter_map(attach).last()
    }

    /// The first holder, once it has admitted a party that has shown these `credentials`.
    fn admitting(credentials: &[&Credential]) -> (Self, Epoch) {
        let mut holder = Self::new(0, START, Denied::default(), None);
        for credential in credentials {
            let challenge = holder.check(credential).remove(0).0;
            holder.take(&[&[1, 0x11, 0, 0], &challenge[4..20]].concat());
        }
        holder.take(&[22; 40]);
        let (epoch, _) = holder.attached().unwrap();
        let (path, backup, video, is_late, is_fallback_site_narrow, round_trip) = Default::default();
        let state = State::Admitted {
            ticket: Ticket(vec![7]),
            path,
            backup,
            video,
            is_late,
            is_fallback_site_narrow,
            round_trip,
        };
        holder.agent.handle_signal(
            holder.now,
            leg(credentials[0]),
            &Down::Status { epoch, revision: 1, state },
        );
        holder.run(ms(1));
        (holder, epoch)
    }

    fn heir(&self, denied: Denied) -> Self {
        Self::new(1, self.now, denied, self.record.clone())
    }
}

fn leg(credential: &Credential) -> Leg {
    Claims::peek(&credential.token).unwrap().leg()
}

/// Credentials of one party, for each of these users.
fn credentials<const N: usize>(users: [Option<&str>; N]) -> [Credential; N] {
    let [credential, _] = World::new(directory(&[1], 100.0)).mint(VideoRate::NONE, [0, 0]);
    users.map(|user| attack::with_ice(amended(&credential, |it| it.sub = user.map(Into::into))))
}

fn users(name: &str) -> Denied {
    Denied { users: [UserId::named(name)].into(), ..Denied::default() }
}

#[test]
fn the_heir_attaches_with_the_ticket_and_sends_only_what_the_former_holder_cannot_have() {
    let [ada] = credentials([Some("ada")]);
    let (holder, epoch) = Holder::admitting(&[&ada]);
    let mut heir = holder.heir(Denied::default());
    let (later, ticket) = heir.attached().unwrap();
    assert!(heir.inherited == [PARTY] && epoch.is_before(later) && ticket == Some(Ticket(vec![7])));
    let (now, party) = (heir.now, Handle { leg: leg(&ada), slot: 0 });
    let fates =
        [now - ms(1), now].map(|sent| heir.agent.route(now, party, Title::Handed, sent.into(), &[0x80; 40]));
    assert_eq!(fates, [Delivery::Repeat, Delivery::Here { home: relay(0, 0).site }]);
}

#[test]
fn a_packet_that_comes_after_the_horizon_waits_for_the_next_lease() {
    let [ada] = credentials([None]);
    let (mut holder, _) = Holder::admitting(&[&ada]);
    let (now, party) = (holder.now, Handle { leg: leg(&ada), slot: 0 });
    let fates = [ms(20), ms(30)].map(|left| {
        holder.lease(START, now + left);
        holder.agent.route(now, party, Title::Handed, now.into(), &[0x80; 40])
    });
    assert_eq!(fates, [Delivery::Later, Delivery::Here { home: relay(0, 0).site }]);
}

#[test]
fn all_that_a_party_is_sent_expires_with_the_lease_and_with_none_it_gets_no_answer() {
    let [ada] = credentials([None]);
    let (mut holder, _) = Holder::admitting(&[&ada]);
    let (now, until) = (holder.now, holder.now + ms(10));
    holder.lease(START, until);
    assert_eq!(Vec::from_iter(holder.check(&ada).into_iter().map(|it| it.1)), [until; 2]);
    holder.agent.send(now, Handle { leg: leg(&ada), slot: 0 }, now, &[0x80; 40]);
    assert_eq!(
        holder.agent.outbox().with_expiry().last().map(|it| (it.2, it.3)),
        Some((&[0x80; 40][..], until))
    );
    holder.run(ms(10));
    assert_eq!(holder.check(&ada), []);
}

#[test]
fn the_heir_carries_on_no_party_that_its_directory_denies_by_any_credential_that_it_has_shown() {
    let [eve, ada] = credentials([Some("eve"), Some("ada")]);
    let (holder, _) = Holder::admitting(&[&eve, &ada]);
    let call = Denied { calls: [CallId::named(&ada.call)].into(), ..Denied::default() };
    let heirs = [users("bob"), users("ada"), users("eve"), call].map(|denied| holder.heir(denied));
    assert_eq!(
        heirs.map(|it| (it.inherited.len(), it.record.is_some())),
        [(1, true), (0, false), (0, false), (0, false)]
    );
}

#[test]
fn a_denied_partys_other_credential_stays_barred_at_the_heir_until_the_denial_is_undone() {
    let [unnamed, eve] = credentials([None, Some("eve")]);
    let (mut holder, _) = Holder::admitting(&[&unnamed, &eve]);
    holder
        .agent
        .set_directory(holder.now, Arc::new(Directory { denied: users("eve"), ..directory(&[2], 100.0) }));
    holder.run(ms(1));
    let mut heir = holder.heir(users("eve"));
    assert!(heir.inherited.is_empty() && heir.check(&unnamed).is_empty());
    heir.agent.set_directory(heir.now, directory(&[2], 100.0).into());
    heir.run(ms(1));
    assert!(heir.record.is_none() && !heir.check(&unnamed).is_empty());
}

#[test]
fn a_party_that_has_gone_leaves_no_record() {
    let (mut holder, _) = Holder::admitting(&[&credentials([None])[0]]);
    assert!(holder.record.is_some());
    holder.run(ice::FORGOTTEN);
    assert!(holder.record.is_none());
}

#[test]
fn a_record_with_any_byte_changed_does_no_harm() {
    let (holder, _) = Holder::admitting(&[&credentials([Some("ada")])[0]]);
    let record = holder.record.unwrap();
    for (place, byte) in
        (0..record.bytes.len()).flat_map(|place| [0, 1, 0x7f, 0xff].map(|byte| (place, byte)))
    {
        let mut bytes = record.bytes.to_vec();
        bytes[place] = byte;
        let heir = Holder::new(
            1,
            holder.now,
            Denied::default(),
            Some(Record { bytes: bytes.into(), ..record.clone() }),
        );
        assert_eq!(heir.record.is_some(), !heir.inherited.is_empty(), "byte {place} as {byte}");
    }
}

#[test]
fn a_socket_that_has_used_a_floating_address_is_later_served_at_the_hosts_own() {
    let [ada] = credentials([None]);
    let (mut holder, _) = Holder::admitting(&[&ada]);
    holder.agent.end_term(holder.now, ADDRESS);
    holder.run(Span::from_secs(2));
    let Holder { mut agent, now, .. } = holder;
    agent.outbox().clear();
    agent.handle_datagram(
        now,
        now,
        agent.source(PARTY),
        &Signer::new(ada.ice.as_ref().unwrap(), 1).check(1, false),
    );
    // A party's first answer is held for a while.
    agent.advance(now + ms(100));
    let sent = BTreeSet::from_iter(agent.outbox().with_expiry().map(|it| (it.2[0], it.3)));
    assert_eq!(sent, [(0, Instant::NEVER), (1, Instant::NEVER)].into(), "a challenge and an answer");
}

/// A packet of Opus, or of video, that was made at this time.
fn media(ssrc: u32, number: u16, made: Instant, khz: u64, bytes: usize) -> Vec<u8> {
    let counts =
        [&number.to_be_bytes()[..], &((made.0 * khz / 1_000) as u32).to_be_bytes(), &ssrc.to_be_bytes()];
    [&[0x80, 96][..], &counts.concat(), &vec![number as u8; bytes]].concat()
}

/// The party's echoes and its media are in a queue, which grows to 0.7 s. Its address moves meanwhile.
#[test]
fn a_queue_on_a_partys_uplink_still_counts_at_the_heir() {
    for (khz, bytes) in [(48, 60), (90, 1_100)] {
        let [ada] = credentials([None]);
        let (mut holder, _) = Holder::admitting(&[&ada]);
        let (mut uplink, mut ages) = (std::collections::VecDeque::new(), Vec::new());
        for number in 0..450 {
            if number == 400 {
                holder = holder.heir(Denied::default());
            }
            let (now, queue) = (holder.now, ms(700.min(u64::from(number).saturating_sub(100) * 10)));
            uplink.push_back((now + queue, now, media(7, number, now, khz, bytes)));
            for (_, datagram) in holder.agent.outbox().iter().filter(|it| it.1.starts_with(&[0, 1])) {
                uplink.push_back((now + queue, now, [&[1, 0x11, 0, 0], &datagram[4..20]].concat()));
            }
            holder.agent.outbox().clear();
            if number % 100 == 0 {
                uplink.push_back((
                    now + queue,
                    now,
                    Signer::new(ada.ice.as_ref().unwrap(), 1).check(2 + u64::from(number), false),
                ));
            }
            while let Some((_, sent, datagram)) = uplink.pop_front_if(|it| it.0 <= now) {
                holder.agent.note_floating(now, ADDRESS, PARTY);
                let media = holder.agent.handle_datagram(now, now, holder.agent.source(PARTY), &datagram);
                ages.extend(media.filter(|_| number >= 400).map(|it| (now - sent, now - it.sent)));
            }
            holder.run(ms(20));
        }
        assert!(ages.len() >= 20, "{ages:?}");
        assert!(
            ages.iter().all(|&(age, believed)| believed + ms(40) >= age),
            "packets pass for fresh: {ages:?}"
        );
    }
}
