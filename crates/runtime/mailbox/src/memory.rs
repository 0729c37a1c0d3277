//! An in-memory mailbox with no I/O, for the simulator.

use std::collections::{BTreeMap, BTreeSet};

use wire::mail::{Claim, FETCH_LIMIT, MessageFragment, Rejection, Reply, Request};
use wire::{Instant, Leg, Span};

use crate::Limits;
use crate::rules::{Account, Ledger, receipt};

/// A store with no disk and no clock of its own. The same inputs always give the same answers.
#[derive(Clone, Debug)]
pub struct MemoryStore {
    limits: Limits,
    fragments: Expiring<(Leg, u64), Vec<u8>>,
    ledgers: Expiring<Leg, Ledger>,
}

impl MemoryStore {
    /// An empty store.
    pub fn new(limits: Limits) -> Self {
        Self { limits, fragments: Expiring::new(), ledgers: Expiring::new() }
    }

    /// Carries out `asker`'s request at `now`.
    pub fn handle(&mut self, now: Instant, asker: Leg, request: Request) -> Vec<Reply> {
        self.fragments.expire(now);
        self.ledgers.expire(now);
        match request {
            Request::Put(fragment, claim) => receipt(&fragment, self.put(now, asker, &fragment, claim)),
            Request::Fetch { from, .. } => {
                let found = self.waiting(asker.other(), from).take(FETCH_LIMIT);
                let fragments = found.map(|(number, body)| MessageFragment { number, body: body.to_vec() });
                self.ledger(asker.other()).answer(from, fragments.collect(), &self.ledger(asker))
            }
        }
    }

    /// How many fragments it held after the last request.
    pub fn fragments(&self) -> usize {
        self.fragments.entries.len()
    }

    fn put(
        &mut self,
        now: Instant,
        sender: Leg,
        fragment: &MessageFragment,
        claim: Option<Claim>,
    ) -> Result<(), Rejection> {
        let key = (sender, fragment.number);
        let waiting = self.waiting(sender, 0).count() as u64;
        let mut account = Account { ledger: self.ledger(sender), waiting };
        account.admit(fragment, claim, self.fragments.get(key).map(Vec::as_slice), self.limits.quota)?;
        self.fragments.set(key, fragment.body.clone(), now + Span::from(self.limits.fragment_lifetime()));
        self.ledgers.set(sender, account.ledger, now + Span::from(self.limits.ledger_lifetime()));
        Ok(())
    }

    fn ledger(&self, sender: Leg) -> Ledger {
        self.ledgers.get(sender).cloned().unwrap_or_default()
    }

    fn waiting(&self, sender: Leg, from: u64) -> impl Iterator<Item = (u64, &[u8])> {
        let range = self.fragments.entries.range((sender, from)..=(sender, u64::MAX));
        range.map(|(&(_, number), (_, body))| (number, body.as_slice()))
    }
}

/// A map whose entries each last until a given moment.
#[derive(Clone, Debug)]
struct Expiring<K, V> {
    entries: BTreeMap<K, (Instant, V)>,
    due: BTreeSet<(Instant, K)>,
}

impl<K: Ord + Copy, V> Expiring<K, V> {
    fn new() -> Self {
        Self { entries: BTreeMap::new(), due: BTreeSet::new() }
    }

    fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|(_, value)| value)
    }

    fn set(&mut self, key: K, value: V, until: Instant) {
        if let Some((earlier, _)) = self.entries.insert(key, (until, value)) {
            self.due.remove(&(earlier, key));
        }
        self.due.insert((until, key));
    }

    fn expire(&mut self, now: Instant) {
        while let Some(&(until, key)) = self.due.first()
            && until < now
        {
            self.due.pop_first();
            self.entries.remove(&key);
        }
    }
}
