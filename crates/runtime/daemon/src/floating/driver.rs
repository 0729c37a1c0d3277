//! The thread that runs the leases. It does nothing that can block, since a stall of 60 ms moves every address away.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use floating::{Addresses, Event, Lease, Role, Shard, Status};
use net::{Bell, Heard, Macs, Waiter};
use tracing::{info, warn};
use wire::{Directory, Floating, Instant, RelayId, SiteId, Span, Succession};

use super::conflicts::{Conflicts, Verdict};
use super::feed::{News, ToLane};
use super::hook::Hook;
use super::link::Link;
use super::upkeep::Wanted;
use crate::clock::Clock;
use crate::watchdog::Turns;

/// How many frames and orders are taken before the timers run again.
const INPUTS_IN_A_TURN: usize = 256;

/// It wakes this often with nothing to do.
const LONGEST_SLEEP: Span = Span::from_secs(10);

type Order = Box<dyn FnOnce(&mut Driver, Instant) + Send>;

/// A handle through which other threads reach the driver.
#[derive(Clone)]
pub(super) struct Remote {
    orders: Sender<Order>,
    pub bell: Arc<Bell>,
    pub turns: Turns,
}

impl Remote {
    pub fn new() -> std::io::Result<(Self, Receiver<Order>)> {
        let (orders, waiting) = mpsc::channel();
        Ok((Self { orders, bell: Arc::new(Bell::new()?), turns: Turns::default() }, waiting))
    }

    pub fn tell(&self, order: impl FnOnce(&mut Driver, Instant) + Send + 'static) {
        self.orders.send(Box::new(order)).ok();
        self.bell.ring();
    }

    /// `None` if its thread has died.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Driver, Instant) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = tokio::sync::oneshot::channel();
        self.tell(|driver, now| drop(answer.send(question(driver, now))));
        answered.await.ok()
    }
}

/// What a driver reaches beside its own state.
pub(super) struct Surroundings {
    pub link: Arc<Link>,
    pub hook: Option<Hook>,
    pub lanes: Vec<ToLane>,
    /// The thread of upkeep ends when this is dropped.
    pub upkeep: Option<Sender<Wanted>>,
    pub remote: Remote,
    pub clock: Clock,
}

pub(super) struct Driver {
    pub addresses: Addresses,
    pub around: Surroundings,
    macs: Macs,
    /// The last lease that the lanes were given, for each address that is held.
    leases: BTreeMap<IpAddr, Lease>,
    listed: Arc<[Floating]>,
    wanted: Wanted,
    pub conflicts: Conflicts,
    /// Why the kernel's tables are not as they should be.
    pub failure: Option<String>,
    pub failed_hooks: u64,
    /// The addresses whose clients the host's firewall drops.
    blocked: Vec<IpAddr>,
}

/// The addresses from which the relays of a `site` send.
pub(super) fn siblings(directory: &Directory, site: SiteId) -> Vec<IpAddr> {
    let members = directory.relays_at(site).filter_map(|it| directory.member(it));
    members.flat_map(|it| [Some(it.address.ip()), it.ipv6.map(IpAddr::V6)]).flatten().collect()
}

/// See [`Wanted::shared`].
fn shared(directory: &Directory, me: RelayId) -> Vec<(IpAddr, IpAddr)> {
    let mut all = Vec::new();
    for Succession { floating, relays } in directory.floating_of(me) {
        for sibling in relays.into_iter().filter(|&it| it != me).filter_map(|it| directory.member(it)) {
            all.extend(
                floating.ips().zip([sibling.address.ip()].into_iter().chain(sibling.ipv6.map(IpAddr::V6))),
            );
        }
    }
    all
}

impl Driver {
    pub fn new(addresses: Addresses, around: Surroundings, wanted: Wanted) -> Self {
        let (macs, leases, listed, conflicts, failure, failed_hooks, blocked) = Default::default();
        Self { addresses, around, macs, leases, listed, wanted, conflicts, failure, failed_hooks, blocked }
    }

    pub fn run(mut self, orders: &Receiver<Order>) -> ! {
        let (link, Remote { bell, turns, .. }) = (self.around.link.clone(), self.around.remote.clone());
        let (mut waiter, clock) = (Waiter::new([bell.as_fd(), link.as_fd()]), self.around.clock);
        take_priority();
        self.review(clock.now());
        loop {
            turns.count();
            bell.hush();
            let obeyed =
                orders.try_iter().take(INPUTS_IN_A_TURN).map(|order| order(&mut self, clock.now())).count();
            self.read(&link);
            self.advance(clock.now());
            if obeyed < INPUTS_IN_A_TURN {
                waiter.wait((self.addresses.deadline() - clock.now()).min(LONGEST_SLEEP).into());
            }
        }
    }

    pub fn follow(&mut self, now: Instant, me: RelayId, directory: &Directory) {
        self.addresses.follow(now, directory);
        self.wanted.siblings = siblings(directory, me.site);
        self.wanted.shared = shared(directory, me);
        self.wanted.shared.retain(|it| !self.conflicts.barred.contains(&it.0));
        self.review(now);
    }

    pub fn follow_host(&mut self, macs: Macs, failure: Option<String>) {
        (self.macs, self.failure) = (macs, failure);
    }

    pub fn set_blocked(&mut self, blocked: Vec<IpAddr>) {
        self.blocked = blocked;
        for floating in self.listed.iter() {
            self.addresses.set_blocked(floating.address, self.is_blocked(*floating));
        }
    }

    pub fn is_blocked(&self, floating: Floating) -> bool {
        floating.ips().any(|it| self.blocked.contains(&it))
    }

    pub fn holds_any(&self) -> bool {
        !self.leases.is_empty()
    }

    fn read(&mut self, link: &Link) {
        let mut buffer = [0; 2_048];
        for _ in 0..INPUTS_IN_A_TURN {
            let (heard, now) = (link.receive(&mut buffer), self.around.clock.now());
            match heard {
                Some(Heard::Datagram(datagram)) => self.addresses.handle_datagram(now, datagram),
                Some(Heard::Question(question)) => {
                    let sought =
                        self.find(question.target).filter(|it| self.addresses.answers_arp(now, it.address));
                    if sought.is_some_and(|it| self.verdict(now, it) == Verdict::Free) {
                        link.segment().inspect(|it| it.answer(&self.macs, &question));
                    }
                }
                // A router may answer for any address (proxy ARP).
                Some(Heard::Owner(ip, mac)) if !self.macs.has_router(mac) => {
                    self.find(ip).into_iter().for_each(|it| self.conflicts.note_answer(now, it, mac))
                }
                Some(_) => {}
                None => return,
            }
        }
    }

    /// A claim goes out before the probe that is to show whether it has worked.
    fn advance(&mut self, now: Instant) {
        self.addresses.advance(now);
        while let Some(event) = self.addresses.poll_event() {
            self.handle(now, event);
        }
        for (&address, told) in &mut self.leases {
            let lease = self.addresses.lease(address);
            // If a cable was pulled, the lease's last packets wait for ARP in the kernel, and would leave when it is back.
            if lease.until < told.until {
                self.around.upkeep.iter().for_each(|it| _ = it.send(self.wanted.clone()));
            }
            let before = std::mem::replace(told, lease);
            if before != lease {
                // Packets may be waiting for it. Otherwise a lane sends nothing before its next turn.
                let tell = if now >= before.horizon() { ToLane::tell } else { ToLane::leave };
                self.around.lanes.iter().for_each(|lane| tell(lane, News::Lease(address, lease)));
            }
        }
        while let Some(transmit) = self.addresses.poll_transmit() {
            self.around.link.send(&self.macs, &transmit);
        }
    }

    fn handle(&mut self, now: Instant, event: Event) {
        match event {
            Event::Claim(floating) => self.claim(now, floating),
            Event::Began(term) => {
                let (address, lease) = (term.floating.address, self.addresses.lease(term.floating.address));
                let clients =
                    term.records.iter().filter(|it| !matches!(it.key, floating::Key::Port(_))).count();
                info!(address = %term.floating, term = term.number, clients, "took a floating address");
                self.leases.insert(address, lease);
                self.tell_all(&News::Began(term, lease));
                self.review(now);
            }
            Event::Ended { address, number } => {
                info!(%address, term = number, "gave up a floating address");
                self.leases.remove(&address);
                self.tell_all(&News::Ended(address));
                self.review(now);
            }
            Event::Saved { address, term, shard: shard @ (Shard::Turn(lane) | Shard::Lane(lane)), mark } => {
                self.around.lanes[usize::from(lane)].tell(News::Saved { address, term, shard, mark })
            }
        }
    }

    fn find(&self, ip: IpAddr) -> Option<Floating> {
        self.listed.iter().copied().find(|it| it.ips().any(|it| it == ip))
    }

    /// Whether an address may be claimed. The segment is not asked about one that a relay has served, or that a hook moves.
    fn verdict(&self, now: Instant, floating: Floating) -> Verdict {
        let is_ours = |it: &Status| it.floating == floating && matches!(it.role, Role::Holder | Role::Heir);
        let is_on_segment = self.around.hook.is_none() && self.around.link.segment().is_some();
        if self.conflicts.is_barred(floating) {
            Verdict::Taken
        } else if is_on_segment && !self.addresses.status(now).iter().any(is_ours) {
            self.conflicts.verdict(now, floating)
        } else {
            Verdict::Free
        }
    }

    /// Why it can't serve one of its addresses, or any.
    pub fn problem(&self, now: Instant) -> Option<String> {
        let failure = self.failure.as_ref().map(|it| format!("cannot serve floating addresses: {it}"));
        let conflict = || self.listed.iter().find_map(|&it| self.conflicts.problem(now, it));
        let advice = match self.around.hook {
            Some(_) => "run the hook by hand",
            None => {
                "it must be a spare address of this site's network, and the routers must take gratuitous ARP"
            }
        };
        let ignored = self.addresses.status(now).into_iter().find(|it| it.is_claimed_in_vain);
        let ignored = ignored.map(|it| {
            format!("{} can't float, since the routers do not send it here ({advice})", it.floating)
        });
        let blocked = self.blocked.first().map(|it| {
            format!("this host's firewall drops the UDP for {it} (let it through: see docs/operate/floating-addresses.md)")
        });
        failure.or_else(conflict).or(ignored).or(blocked)
    }

    fn claim(&mut self, now: Instant, floating: Floating) {
        let verdict = self.verdict(now, floating);
        if let (Verdict::Unknown, Some(segment)) = (verdict, self.around.link.segment()) {
            self.conflicts.note_question(now, floating);
            floating.ips().for_each(|ip| segment.inquire(&self.macs, ip));
        }
        if verdict != Verdict::Free {
            return self.addresses.handle_claimed(now, floating.address);
        }
        let Some(hook) = self.around.hook.clone() else {
            floating.ips().for_each(|ip| self.around.link.announce(&self.macs, ip));
            return self.addresses.handle_claimed(now, floating.address);
        };
        let remote = self.around.remote.clone();
        let run = move || {
            let has_worked = hook.claim(floating);
            remote.tell(move |driver, now| {
                driver.failed_hooks += u64::from(!has_worked);
                driver.addresses.handle_claimed(now, floating.address)
            });
        };
        if let Err(error) = std::thread::Builder::new().name("floating-hook".into()).spawn(run) {
            warn!(%error, "cannot run the hook");
            self.addresses.handle_claimed(now, floating.address);
        }
    }

    /// Tells the lanes and the kernel which addresses this relay may hold, and which it does.
    fn review(&mut self, now: Instant) {
        let all = self.addresses.status(now);
        let listed: Arc<[_]> =
            all.iter().map(|it| it.floating).filter(|&it| !self.conflicts.is_barred(it)).collect();
        if listed != self.listed {
            self.listed = listed;
            self.tell_all(&News::Listed(self.listed.clone()));
        }
        self.wanted.addresses = self.listed.iter().flat_map(|it| it.ips()).collect();
        self.wanted.held =
            all.iter().filter(|it| it.role == Role::Holder).flat_map(|it| it.floating.ips()).collect();
        self.around.upkeep.iter().for_each(|it| _ = it.send(self.wanted.clone()));
    }

    fn tell_all(&self, news: &News) {
        self.around.lanes.iter().for_each(|lane| lane.tell(news.clone()));
    }
}

/// Lets this thread, and none that it starts, run before every ordinary one.
fn take_priority() {
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the kernel only reads the parameter.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK, &lowest) } != 0 {
        warn!(
            "a busy host may lose its floating addresses: allow the relay real-time priority (`LimitRTPRIO=1`)"
        );
    }
}
