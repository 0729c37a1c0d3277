//! One address at one relay: its role there, and when a term begins and ends.

mod claims;
mod sending;
mod vacancy;

use std::cmp::{Ordering, Reverse};
use std::net::IpAddr;

use wire::{Drained, Floating, Instant, RelayId, Span, Succession};

use crate::heir::{Heir, Origin, Source};
use crate::holder::Holder;
use crate::lineage::Seniority;
use crate::message::{Fitness, Report, Segment, Stamp, Standing};
use crate::probes::{HORIZON, INTERVAL, LEASE, Probes};
use crate::promises::Promises;
use crate::siblings::{Heard, Siblings};
use crate::stalls::Stalls;
use crate::stream::Records;
use crate::{Context, Event, Key, Lease, Record, Status, Term, Write};

/// A relay with no records claims an address once nobody has been heard to serve it for this long, and a second more for each
/// relay before it. To begin afresh ends every call of a holder that is only paused.
const PATIENCE: Span = Span::from_secs(2);
const PATIENCE_BY_RANK: Span = Span::from_secs(1);

/// It begins its term once it has had the address for this long, and for a little longer than a claim takes. A holder that it can't hear will
/// have taken it back by then.
const UNCONTESTED: Span = Span::from_millis(200);

/// Its patience doubles each time that happens, up to so many times.
const MOST_DOUBLINGS: u32 = 6;

/// A claim that has had no effect is repeated at growing intervals, up to this one.
const SLOWEST_REPEAT: Span = Span::from_secs(1);

/// A relay that the directory no longer lists for an address goes on reporting for this long after it has given up its records.
const FAREWELL: Span = Span::from_millis(100);

#[allow(clippy::large_enum_variant, reason = "a relay has few addresses, and holds some of them")]
enum Role {
    Spare,
    Heir(Heir),
    Holder(Holder),
}

#[derive(Default)]
struct Claims {
    /// Since when it has wanted the address, and a router has not sent it here.
    lacking_since: Option<Instant>,
    /// When the last claim was over. It is never while one is under way.
    over: Instant,
    /// When that began, and how long the last one took that is over.
    began: Instant,
    took: Span,
    /// It has got the lease by promises, and can't see whether a sibling had turned the routers away before that.
    is_owed: bool,
}

pub struct Address {
    floating: Floating,
    siblings: Siblings,
    probes: Probes,
    promises: Promises,
    role: Role,
    /// See [`Addresses::set_blocked`](crate::Addresses::set_blocked).
    pub is_blocked: bool,
    /// The latest term that this relay has held, and the latest that it has heard of.
    pub held: u64,
    known: u64,
    /// It wants the address, and can reach a router.
    is_claiming: bool,
    claims: Claims,
    /// For how long it has been connected while nobody served the address, or tried to.
    unserved: Span,
    /// How often a holder that it can't hear has taken the address back.
    defeats: u32,
    /// As the holder: the address was here then, and no other relay had served it in this term.
    sure_until: Instant,
    /// The stream of the last heir that it has given way to.
    yielded_to: Option<u64>,
    /// The tenure to which it last passed the title.
    passed_to: Option<Stamp>,
    stalls: Stalls,
    /// See [`Report::resigned`].
    resigned: Option<u64>,
    /// When it last had records that were of use.
    had_records: Option<Instant>,
    next_probe: Instant,
    /// The holder or the heir must be told something at once.
    has_news: bool,
}

impl Address {
    pub fn new(now: Instant, floating: Floating, held: u64) -> Self {
        Self {
            floating,
            siblings: Siblings::default(),
            probes: Probes::default(),
            promises: Promises::default(),
            role: Role::Spare,
            is_blocked: false,
            held,
            known: held,
            is_claiming: false,
            claims: Claims::default(),
            unserved: Span::ZERO,
            defeats: 0,
            sure_until: now,
            yielded_to: None,
            passed_to: None,
            stalls: Stalls::default(),
            resigned: None,
            had_records: None,
            next_probe: now,
            has_news: false,
        }
    }

    pub fn follow(
        &mut self,
        Succession { floating, relays }: Succession,
        drained: &Drained,
        routers: &[IpAddr],
        cx: &Context,
    ) {
        self.floating = floating;
        self.siblings.follow(cx.me, relays, drained);
        let serves = |router: &IpAddr| floating.ips().any(|it| it.is_ipv4() == router.is_ipv4());
        self.probes.set_routers(routers.iter().copied().filter(serves));
    }

    /// The address is new to this relay, and the last directory had it at these `relays`.
    pub fn ask_former(&mut self, now: Instant, relays: &[RelayId], me: RelayId) {
        self.siblings.ask_former(now, relays.iter().copied().filter(|&it| it != me));
    }

    pub fn is_needed(&self, now: Instant, me: RelayId) -> bool {
        self.siblings.is_listed(me) || self.had_records.is_some_and(|it| now < it + FAREWELL)
    }

    fn fitness(&self, cx: &Context) -> Fitness {
        match (cx.is_fit, cx.is_stopping) {
            (false, _) => Fitness::Unfit,
            (true, true) => Fitness::Leaving,
            (true, false) if self.is_blocked => Fitness::Leaving,
            (true, false) => self.siblings.listed_fitness(cx.me),
        }
    }

    fn seniority(&self, now: Instant) -> Option<Seniority> {
        match &self.role {
            Role::Holder(it) if !it.is_superseded => {
                Some(it.lineage.seniority(now, &it.records, self.probes.until()))
            }
            Role::Heir(heir) => heir.seniority(now),
            _ => None,
        }
    }

    /// Whether a sibling's records have a better right to the address than this relay's, or a worse.
    fn compare(&self, now: Instant, heard: &Heard) -> Ordering {
        heard
            .report
            .seniority
            .zip(self.seniority(now))
            .map_or(Ordering::Equal, |(theirs, own)| theirs.compare(own))
    }

    fn note_lapse(&mut self, now: Instant, cx: &mut Context) {
        // While it lacks the address it answers ARP, which is a claim too.
        let claiming_until = self.claims.lacking_since.map_or(self.claims.over, |_| Instant::NEVER);
        if self.probes.lapse(now, claiming_until) {
            self.sure_until = self.probes.until() - LEASE;
            cx.counters.lapses += u64::from(matches!(&self.role, Role::Holder(it) if !it.is_superseded));
        }
    }

    pub fn on_probe(&mut self, now: Instant, router: IpAddr, sent: Instant, cx: &mut Context) {
        self.note_lapse(now, cx);
        if matches!(&self.role, Role::Holder(it) if it.is_superseded) {
            return;
        }
        let was_here = self.probes.here_since(now).is_some();
        self.probes.on_probe(now, router, sent);
        // So that a probe leaves just when the lease can begin.
        if !was_here && self.probes.here_since(now).is_some() && self.probes.leased_from().is_none() {
            self.next_probe = now + INTERVAL;
            // The heir may be about to claim.
            self.has_news |= matches!(self.role, Role::Holder(_));
        }
    }

    pub fn on_loop(&mut self, now: Instant, router: IpAddr, sent: Instant, cx: &mut Context) {
        self.note_lapse(now, cx);
        self.probes.on_loop(now, router, sent);
        self.promises.on_loop();
        if let (Role::Heir(heir), Some(at)) = (&mut self.role, self.probes.fully_connected_at(now)) {
            heir.on_connected(now, at);
        }
    }

    pub fn on_report(&mut self, now: Instant, from: RelayId, stamp: Stamp, report: Report, cx: &mut Context) {
        self.note_lapse(now, cx);
        let Some(heard) = self.siblings.on_report(now, cx.run, from, stamp, report) else { return };
        self.known = self.known.max(report.held);
        report.passed_to.iter().filter(|it| it.0 == cx.run).for_each(|it| self.probes.take_title(it.1));
        if let Role::Holder(holder) = &mut self.role {
            self.yielded_to = holder.on_report(now, from, &heard).or(self.yielded_to);
        }
        let may_be_older = heard.is_on_trial() && self.outranks_trial(now, from);
        match (self.compare(now, &heard), &mut self.role) {
            (Ordering::Greater, Role::Holder(holder)) => holder.is_superseded |= report.is_claiming,
            (Ordering::Less, Role::Holder(_)) => {}
            (Ordering::Less, Role::Heir(heir)) if cx.is_fit && heir.holder != from => heir.distrust_floors(),
            _ if may_be_older => {}
            _ => self.follow_holder(now, from, &heard, cx),
        }
        self.leave_if_replaced(now, &heard, cx);
        if let Role::Heir(heir) = &mut self.role {
            let resigned = self.siblings.all.values().filter_map(|it| it.heard?.report.resigned);
            resigned.for_each(|it| heir.on_resigned(it));
        }
        if report.asks_promise {
            self.consider_promise(now, from, stamp);
        }
        if matches!(&self.role, Role::Holder(it) if !it.is_superseded) {
            self.siblings.promised_at().into_iter().for_each(|sent| self.probes.on_promised(now, sent));
        }
    }

    /// Whether this relay has records that may be newer than those of a `holder` on trial.
    fn outranks_trial(&self, now: Instant, holder: RelayId) -> bool {
        match &self.role {
            Role::Holder(it) => it.trial.is_none(),
            Role::Heir(it) => it.is_ready(now) && it.holder != holder,
            Role::Spare => false,
        }
    }

    /// As an heir whose holder has long been silent: leaves if a sibling is an heir too, and still hears its holder.
    fn leave_if_replaced(&mut self, now: Instant, heard: &Heard, cx: &Context) {
        if let Role::Heir(heir) = &self.role
            && matches!(heard.report.standing, Standing::Heir { is_ready: true, .. })
            && (!heard.report.is_claiming && heard.report.fitness > Fitness::Unfit)
            && (heir.may_be_dismissed(heard.after, cx.grace()) && self.compare(now, heard).is_ge())
        {
            self.role = Role::Spare;
        }
    }

    /// A holder has asked for a promise, in the report with this `stamp`.
    fn consider_promise(&mut self, now: Instant, holder: RelayId, stamp: Stamp) {
        self.promises.on_asked(now);
        let is_willing = match &self.role {
            Role::Holder(_) => false,
            Role::Heir(heir) if heir.is_ready(now) => {
                heir.holder == holder && self.promises.are_loops_lost(now)
            }
            _ => true,
        };
        if is_willing && !self.is_claiming && self.claims.over != Instant::NEVER {
            self.probes.forget(now);
            let sibling = self.siblings.all.entry(holder).or_default();
            (sibling.promised, sibling.last_told) = (Some(stamp), None);
        }
    }

    fn asks_promise(&self, now: Instant) -> bool {
        matches!(&self.role, Role::Holder(it) if !it.is_superseded) && self.probes.are_lost(now)
    }

    /// Takes the role that a sibling's report leaves to this relay, if that is a holder.
    fn follow_holder(&mut self, now: Instant, from: RelayId, heard: &Heard, cx: &Context) {
        let Standing::Holder { is_leased, appointment, .. } = heard.report.standing else { return };
        let appointment = appointment.filter(|it| it.run == cx.run && cx.is_fit);
        if is_leased {
            self.defeats = 0;
        }
        match (&mut self.role, appointment) {
            (Role::Holder(holder), _) => {
                let rank = |relay| Reverse((self.siblings.rank(relay), relay));
                let own = (self.probes.leased_from().is_some(), holder.term, rank(cx.me));
                holder.is_superseded |= !holder.is_succeeding(now, from, heard)
                    && (is_leased, heard.report.held, rank(from)) > own;
            }
            (Role::Heir(heir), Some(it))
                if heir.appointment.stream == it.stream || heir.has_awaited(now, &it) =>
            {
                heir.on_confirmed(heard, it);
                self.has_news |= (it.is_asked || self.is_claiming) && heir.promise(heard);
            }
            (role, Some(it))
                if is_leased || (matches!(role, Role::Spare) && heard.report.left > Span::ZERO) =>
            {
                let heir = Heir::new(from, heard, it, Source::Nothing, Records::new());
                (self.role, self.has_news) = (Role::Heir(heir), true);
                // The address may have been here until a moment ago, and that is no takeover.
                self.probes.forget(now);
            }
            (Role::Heir(heir), _) if is_leased || (heir.holder, heir.run) == (from, heard.run) => {
                (self.resigned, self.role) = (Some(heir.appointment.stream), Role::Spare);
                self.siblings.tell_all();
            }
            _ => {}
        }
    }

    pub fn on_segment(&mut self, now: Instant, from: (RelayId, u64), segment: Segment) {
        if let Role::Heir(heir) = &mut self.role
            && ((heir.holder, heir.run), heir.appointment.stream) == (from, segment.stream)
        {
            heir.copy.on_segment(now, segment);
            self.has_news = true;
        }
    }

    pub fn on_claimed(&mut self, now: Instant) {
        (self.claims.over, self.claims.took, self.next_probe) = (now, now - self.claims.began, now);
        self.probes.on_claimed(now);
    }

    pub fn write(&mut self, now: Instant, write: Write) {
        if let Role::Holder(holder) = &mut self.role
            && holder.term == write.term
        {
            holder.write(now, write);
        }
    }

    pub fn advance(&mut self, now: Instant, cx: &mut Context) {
        self.note_lapse(now, cx);
        let is_tick = now >= self.next_probe;
        if is_tick {
            self.next_probe = now + INTERVAL;
            self.count_unserved(now, cx.me);
        }
        self.pass_title(now);
        self.await_successor(now, cx);
        self.renew_term(now, cx);
        self.begin_or_end(now, cx);
        self.hold(now, cx);
        self.claim(now, cx);
        if is_tick {
            self.probe(now, cx);
        }
        self.report(now, is_tick, cx);
        self.send_records(now, cx);
        if matches!(&self.role, Role::Holder(_))
            || matches!(&self.role, Role::Heir(it) if it.is_in_touch(now))
        {
            self.had_records = Some(now);
        }
        // A loop leaves just when it can show that the holder has failed.
        if let Role::Heir(heir) = &self.role
            && heir.due() > now
        {
            self.next_probe = self.next_probe.min(heir.due());
        }
    }

    pub fn deadline(&self) -> Instant {
        match &self.role {
            Role::Holder(it) if it.is_superseded => self.next_probe.min(self.lease().horizon()),
            _ => self.next_probe,
        }
    }

    fn has_records(&self, now: Instant) -> bool {
        match &self.role {
            Role::Holder(_) => true,
            Role::Heir(heir) => heir.is_ready(now),
            Role::Spare => false,
        }
    }

    /// As a holder whose lease has ended: gives way to an heir that had the address before then, and may lack a router.
    fn pass_title(&mut self, now: Instant) {
        if let Role::Holder(holder) = &mut self.role
            && let Some(heard) = holder.ready_heir().and_then(|it| self.siblings.heard(it))
            && let Some(since) =
                heard.report.tenure.filter(|_| heard.is_recent(now) && heard.report.is_claiming)
            && self.probes.pass_title(now, heard.at_latest(since))
        {
            holder.is_superseded = true;
            self.yielded_to = holder.heir.as_ref().map(|it| it.stream.id);
            self.passed_to = Some((heard.run, since));
            self.siblings.tell_all();
        }
    }

    fn begin_or_end(&mut self, now: Instant, cx: &mut Context) {
        let (here_since, horizon) = (self.probes.here_since(now), self.lease().horizon());
        // To get the address back, a holder that lives needs about as long as it last did, or as this relay did.
        let may_hold = |relay| !matches!(&self.role, Role::Heir(heir) if heir.holder != relay);
        let theirs =
            self.siblings.all.iter().filter(|it| may_hold(*it.0)).filter_map(|it| it.1.heard.as_ref());
        let own = self.claims.took.max(now.min(self.claims.over) - self.claims.began);
        let took = theirs.map(|it| it.report.claim_took).fold(own, Span::max);
        let uncontested = UNCONTESTED + (took + took / 2).max(cx.slowest_claim());
        match &self.role {
            Role::Holder(holder) => {
                // Its heir may have served and failed while this relay could not see, and then its records are old.
                let has_no_hope = self.unserved >= PATIENCE && self.probes.leased_from().is_none();
                if has_no_hope || (holder.is_superseded && now >= horizon) {
                    self.step_down(cx);
                    self.probes.forget(now);
                }
            }
            Role::Heir(heir) if heir.is_ready(now) && cx.is_fit => {
                if self.probes.is_undisputed(now)
                    && let Role::Heir(heir) = std::mem::replace(&mut self.role, Role::Spare)
                {
                    cx.counters.inherited += 1;
                    let is_late = cx.has_hook && heir.may_be_dismissed(now + LEASE * 2, cx.grace());
                    self.begin(now, Some(heir.origin()), heir.copy.records, cx);
                    if let Role::Holder(holder) = &mut self.role {
                        holder.trial = is_late.then_some(now + uncontested);
                    }
                }
            }
            _ if !self.is_vacant(now, cx) => {}
            _ if here_since
                .is_some_and(|since| now >= since + uncontested || self.is_surely_vacant(now, cx.me)) =>
            {
                cx.counters.begun_empty += 1;
                self.begin(now, None, Records::new(), cx);
            }
            _ if self.is_claiming && self.claims.lacking_since.is_none() && self.probes.is_elsewhere(now) => {
                (self.defeats, self.unserved) = ((self.defeats + 1).min(MOST_DOUBLINGS), Span::ZERO);
            }
            _ => {}
        }
    }

    fn begin(&mut self, now: Instant, origin: Option<Origin>, records: Records, cx: &mut Context) {
        let number = self.known + 1;
        (self.held, self.known, self.unserved) = (number, number, Span::ZERO);
        let inherited = records.iter().map(|(&key, it)| Record {
            key,
            written: it.written,
            moves: number.saturating_sub(it.term),
            bytes: it.bytes.clone(),
        });
        cx.events.push_back(Event::Began(Term {
            floating: self.floating,
            number,
            is_failover: origin.is_some_and(|it| !it.has_asked),
            records: inherited.collect(),
        }));
        origin.iter().filter(|it| !it.has_asked).for_each(|it| self.stalls.on_takeover(now, it.run));
        let mut holder = Holder::new(now, number, origin, records, cx);
        holder.keep_former_holder(now, &self.siblings, cx);
        self.role = Role::Holder(holder);
        self.sure_until = now;
        self.siblings.tell_all();
    }

    fn end_term(&mut self, cx: &mut Context) -> Option<Holder> {
        let Role::Holder(holder) = std::mem::replace(&mut self.role, Role::Spare) else { return None };
        cx.events.push_back(Event::Ended { address: self.floating.address, number: holder.term });
        cx.counters.ended += 1;
        self.unserved = Span::ZERO;
        Some(holder)
    }

    pub fn step_down(&mut self, cx: &mut Context) {
        if let Some(heir) = self.end_term(cx).and_then(|it| it.into_heir(cx.run, &self.siblings)) {
            (self.role, self.has_news) = (Role::Heir(heir), true);
        }
    }

    /// As a holder whose address has gone to an heir that has yet to report a term: becomes that relay's heir, as it was promised. If that has died,
    /// this one takes the address back with its records. Its next term must be later than any that the other has begun unheard.
    fn await_successor(&mut self, now: Instant, cx: &mut Context) {
        if let Role::Holder(holder) = &self.role
            && self.probes.leased_from().is_none()
            && (holder.is_superseded || self.probes.is_elsewhere(now) || self.claims.over >= self.sure_until)
            && let Some((successor, heard, stream)) = holder.presumed_successor(now, &self.siblings)
            && let Some(holder) = self.end_term(cx)
        {
            self.known += 1;
            let records = (holder.lineage, holder.into_saved());
            let heir =
                Heir::presumed((successor, &heard), (stream, self.known), self.probes.until(), records);
            self.role = Role::Heir(heir);
            self.probes.forget(now);
        }
    }

    /// As a holder that has taken its address back, perhaps from an heir that it had given up: begins a term that is later than any of
    /// that relay's, since the far ends of the calls follow the latest.
    fn renew_term(&mut self, now: Instant, cx: &mut Context) {
        if let Role::Holder(holder) = &self.role
            && (cx.has_hook && holder.lost_heir.is_some() && !holder.is_superseded && holder.trial.is_none())
            && (self.probes.leased_from().is_none() && self.claims.over >= self.sure_until)
            && self.probes.is_undisputed(now)
            && self.probes.here_since(now).is_some_and(|it| holder.is_unchallenged(now, &self.siblings, it))
            && let Some(mut holder) = self.end_term(cx)
        {
            self.known = self.known.max(holder.term + 1);
            let origin =
                holder.lost_heir.take().map(|it| Origin::after(&it, holder.term + 1, holder.lineage));
            self.begin(now, origin, holder.into_saved(), cx);
        }
    }

    /// As the holder: gets the lease, keeps an heir, and tells the shards what is saved.
    fn hold(&mut self, now: Instant, cx: &mut Context) {
        let is_undisputed = self.probes.is_undisputed(now);
        let Role::Holder(holder) = &mut self.role else { return };
        // An address that comes back with no claim has never left. Otherwise the heir must say that it has not served.
        // That of a new term can't have, while the term's first tenure lasts.
        let has_stayed = self.claims.over < self.sure_until
            || (holder.is_new(now) && self.probes.tenure().is_some_and(|it| it <= self.sure_until));
        let may_go_on = |since| has_stayed || holder.is_unchallenged(now, &self.siblings, since);
        if is_undisputed && !holder.is_superseded && self.probes.here_since(now).is_some_and(may_go_on) {
            let had_lease = self.probes.leased_from().is_some();
            self.probes.try_lease(now);
            if let Some(from) = self.probes.leased_from().filter(|_| !had_lease) {
                holder.on_leased(from, self.claims.over >= self.sure_until);
            }
        }
        if self.probes.leased_from().is_none()
            && let Some(since) = self.probes.promised_since(now)
            && (!holder.is_superseded && holder.is_unchallenged(now, &self.siblings, since))
        {
            self.probes.lease_by_promises(now, since);
            holder.on_leased(since + LEASE, true);
            self.claims.is_owed = true;
        }
        let leased_from = self.probes.leased_from();
        holder.trial.take_if(|until| now >= *until && leased_from.is_some());
        if !holder.is_superseded && (leased_from.is_some() || holder.is_new(now)) {
            let before = holder.stage();
            leased_from.into_iter().for_each(|from| holder.review_heir(now, from, &self.siblings, cx));
            holder.fill_heir(now, &self.siblings, cx);
            self.has_news |= holder.stage() != before;
        }
        let (address, term) = (self.floating.address, holder.term);
        cx.events.extend(holder.take_saved().into_iter().map(|(shard, mark)| Event::Saved {
            address,
            term,
            shard,
            mark,
        }));
    }

    pub fn lease(&self) -> Lease {
        let Role::Holder(holder) = &self.role else { return Lease::default() };
        Lease {
            term: holder.term,
            from: holder.leased_from() - (LEASE - HORIZON),
            until: self.probes.leased_from().map_or(Instant(0), |_| self.probes.until()),
            heir: holder.standby(),
            trusts_floors: holder.trusts_floors(),
        }
    }

    pub fn answers_arp(&self, now: Instant) -> bool {
        let is_leased = self.probes.leased_from().is_some() && now < self.probes.until();
        is_leased
            || (self.is_claiming && now < self.next_probe + INTERVAL && self.claims.lacking_since.is_some())
    }

    pub fn is_handing_over(&self, now: Instant, cx: &Context) -> bool {
        let mut fitter =
            self.siblings.candidates(now).filter(|it| self.siblings.fitness(it.0) > self.fitness(cx));
        match &self.role {
            Role::Holder(_) => fitter.next().is_some(),
            // Its holder is filling a relief, or has yet to get the lease. If that has died, this relay is about to take over.
            Role::Heir(heir) if heir.is_ready(now) && cx.is_fit => {
                self.is_claiming || fitter.any(|it| it.0 != heir.holder || !it.1.is_leased())
            }
            _ => false,
        }
    }

    pub fn status(&self, now: Instant, me: RelayId) -> Status {
        let (role, heir, records) = match &self.role {
            Role::Holder(holder) => (crate::Role::Holder, holder.ready_heir(), &holder.records),
            Role::Heir(heir) if heir.is_ready(now) => (crate::Role::Heir, Some(me), &heir.copy.records),
            Role::Heir(heir) => (crate::Role::Filling, None, &heir.copy.records),
            Role::Spare => (crate::Role::Spare, None, &Records::new()),
        };
        let other = self.siblings.recent(now).find(|it| it.1.is_leased()).map(|it| it.0);
        let holder = if now < self.lease().until { Some(me) } else { other };
        // A spare sends nothing through them while the address is served.
        let is_probing = role != crate::Role::Spare || other.is_none();
        let silent_routers = self.probes.silent_routers(now).filter(|_| is_probing).collect();
        let has_allocations = records.range(Key::Allocation(0)..=Key::Allocation(u16::MAX)).next().is_some();
        let (floating, term, records) = (self.floating, self.known, records.range(..Key::Port(0)).count());
        let is_claimed_in_vain =
            self.claims.lacking_since.is_some_and(|it| self.claims.began >= it + SLOWEST_REPEAT);
        Status {
            floating,
            role,
            holder,
            heir,
            term,
            records,
            has_allocations,
            silent_routers,
            is_claimed_in_vain,
        }
    }
}
