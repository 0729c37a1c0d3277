//! The overlay's part in a [term on a floating address](crate::handover).

use floating::{Holding, Key, Record};
use party::{Carried, Pairing};
use wire::{Instant, embedded};

use super::{Context, Far, MOST_PAIRS, Near, Overlay, SharedState};
use crate::Counters;
use crate::by_port::{ByPort, PortTimers};
use crate::users::CallQuotas;

impl SharedState {
    /// The record of the allocation at `port` must be written again, if it has one.
    pub(super) fn touch(&mut self, port: u16) {
        if self.holding.is_some() {
            self.touched.insert(port);
        }
    }
}

impl Overlay {
    pub fn begin_term(&mut self, holding: Holding) {
        self.shared.hellos.own = holding.floating().address;
        self.shared.holding = Some(holding);
    }

    pub fn end_term(&mut self, now: Instant, counters: &mut Counters) {
        for (port, _) in self.shared.calls_by_owner.iter().map(|it| it.1).collect::<Vec<_>>() {
            let cx = &mut Context { now, shared: &mut self.shared, counters };
            self.pairs.take(port).iter().for_each(|pair| pair.abandon(cx));
        }
        counters.unleased += self.shared.unleased.len() as u64;
        let last = self.shared.commons.last_port;
        (self.pairs, self.alarms, self.shared.unleased) =
            (ByPort::new(last), PortTimers::new(last), Default::default());
        (self.shared.calls, self.shared.calls_by_owner, self.shared.news, self.shared.touched) =
            Default::default();
    }

    pub fn holding(&self) -> Option<&Holding> {
        self.shared.holding.as_ref()
    }

    pub fn holding_mut(&mut self) -> Option<&mut Holding> {
        self.shared.holding.as_mut()
    }

    /// When no more may be sent to clients.
    #[inline]
    pub fn lease_end(&self) -> Instant {
        self.holding().map_or(Instant::NEVER, |it| it.lease().until)
    }

    /// The packets that have waited for a later lease, if there are any.
    pub fn take_unleased(&mut self) -> Option<wire::Batch<(Instant, embedded::Packet)>> {
        self.has_unleased().then(|| std::mem::take(&mut self.shared.unleased))
    }

    pub fn has_unleased(&self) -> bool {
        !self.shared.unleased.is_empty()
    }

    pub fn touch(&mut self, port: u16) {
        self.shared.touch(port);
    }

    /// A port whose record is out of date, until that is [written](Self::write).
    pub fn first_touched(&self) -> Option<u16> {
        self.shared.touched.first().copied()
    }

    /// The pairs of the allocation at `port`, and those of their calls that are admitted.
    pub fn state(&self, now: Instant, port: u16) -> (Vec<Pairing>, Vec<Carried>) {
        let pairs = self.pairs.get(port).into_iter().flatten().filter(|it| !it.is_released());
        (pairs.clone().map(|it| it.pairing(now)).collect(), pairs.filter_map(|it| it.carried(now)).collect())
    }

    pub fn write(&mut self, port: u16, record: Option<Vec<u8>>) {
        self.shared.touched.remove(&port);
        let Some(holding) = &mut self.shared.holding else { return };
        let mark = holding.write(Key::Allocation(port), record);
        self.pairs.get_mut(port).into_iter().flatten().for_each(|pair| pair.on_written(mark));
    }

    /// Carries on a pair from a former holder's `record`, with its call if that is one of the `calls`.
    pub fn resume(
        &mut self,
        now: Instant,
        (near, far): (Near, Far),
        (pairing, calls, record): (Pairing, &[Carried], &Record),
        quotas: CallQuotas,
        counters: &mut Counters,
    ) {
        let id = self.find_or_make(now, near, far, MOST_PAIRS);
        self.with(now, id, counters, |pair, cx| {
            let call = calls.iter().find(|it| it.leg == pair.leg);
            pair.resume(cx, pairing, call, record, quotas)
        });
    }
}
