//! Fills a cell with what hours of mean calls leave in it, under the default limits.
//!
//! It writes those keys directly, since the calls themselves would take those hours.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;
use tonic::Status;
use wire::{CallId, Party};

use super::call::TOKEN_S;
use super::script::Script;
use crate::etcd::expiry::{self, Groups};
use crate::etcd::history::{self, Recorded};
use crate::etcd::kept::Kept;
use crate::etcd::lifetimes::Lifetimes;
use crate::etcd::proto::{Operation, Put, Txn};
use crate::etcd::shelf::Shelf;
use crate::etcd::{self, Client};
use crate::keys::{self, SHELF_BITS};
use crate::rules::Account;
use crate::store::LocalCell;
use crate::{Error, Limits};

/// The target's mean call: 3 million at once, and 17,000 a second. One that is missed only rings.
const CALL_S: u64 = 176;
const RINGING_S: u64 = 8;
/// One in so many missed calls is read back.
const SAMPLE_ONE_IN: u64 = 256;
/// Shelves that are written together, the most bytes in one transaction, and transactions in flight.
const SHELVES_AT_ONCE: u64 = 16;
const BYTES_AT_ONCE: usize = 1 << 20;
const IN_FLIGHT: usize = 8;

/// Gives a new `cell` what `rate` calls a second leave in this `span`, if their invitations have so many `bytes`.
/// Returns some calls whose mail is waiting.
pub fn fill(cell: &LocalCell, rate: u64, span: Duration, bytes: usize) -> Result<Vec<CallId>, Error> {
    let endpoints = etcd::endpoints(&cell.endpoints(0), None)?;
    let (span_s, groups) =
        (span.as_secs().min(CALL_S + lifetimes(true).ledger_s), Groups::new(Limits::default()));
    let mut calls = Filling { rate, span_s, bytes, groups, missed: Vec::new() };
    let filling = async {
        let (client, mut in_flight) = (Client::new(&endpoints[0]), JoinSet::new());
        if let Recorded::History(history) = history::read(&client).await? {
            history.allow_shelves(&client).await?;
        }
        for first in (0..1 << SHELF_BITS).step_by(SHELVES_AT_ONCE as usize) {
            let countdown = expiry::wind_up([calls.groups.take(token_s(true), 0)].into_iter());
            let all = (first..first + SHELVES_AT_ONCE).flat_map(|index| calls.left_at(index));
            in_flight.spawn(insist(client.clone(), [countdown].into_iter().chain(all).collect()));
            if in_flight.len() == IN_FLIGHT {
                in_flight.join_next().await.and_then(Result::ok).transpose()?;
            }
        }
        in_flight.join_all().await.into_iter().collect::<Result<(), Status>>()
    };
    crate::runtime()?
        .block_on(filling)
        .map_err(std::io::Error::other)
        .map_err(Error::system("fill the cell"))?;
    Ok(calls.missed)
}

/// Tries once more, since a node that is busy with a compaction may refuse a write.
async fn insist(client: Client, puts: Vec<Operation>) -> Result<(), Status> {
    let parts = puts.iter().map(Operation::encoded_len).sum::<usize>().div_ceil(BYTES_AT_ONCE / 2);
    for txn in puts.chunks(puts.len().div_ceil(parts).min(100)).map(|some| Txn::new(None, some.to_vec())) {
        if client.transact(txn.clone()).await.is_err() {
            sleep(Duration::from_secs(3)).await;
            client.transact(txn).await?;
        }
    }
    Ok(())
}

/// What the calls of one shelf have left.
struct Filling {
    rate: u64,
    span_s: u64,
    bytes: usize,
    groups: Groups,
    /// Some of the missed calls, whose mail has over an hour left.
    missed: Vec<CallId>,
}

impl Filling {
    /// The shelf with this `index`, and the keys of its calls that are still going on.
    fn left_at(&mut self, index: u64) -> Vec<Operation> {
        let draw = || CallId(index << (u64::BITS - SHELF_BITS) | rand::random::<u64>() >> SHELF_BITS);
        let (mut shelf, mut puts, calls) =
            (Shelf::new(&keys::shelf(draw())), Vec::new(), self.rate * self.span_s);
        for _ in (index * calls) >> SHELF_BITS..((index + 1) * calls) >> SHELF_BITS {
            let script = Script { call: draw(), bytes: self.bytes };
            let length_s = if script.is_missed() { RINGING_S } else { CALL_S };
            match rand::random_range(0..self.span_s).checked_sub(length_s) {
                None => puts.extend(self.going_on(script)),
                Some(ago) => self.shelve(&mut shelf, script, ago),
            }
        }
        shelf.prune(0);
        puts.into_iter().chain([shelf.store()]).collect()
    }

    fn going_on(&self, script: Script) -> Vec<Operation> {
        let (mut puts, caller) = (Vec::new(), script.leg(Party::A));
        for party in [Party::A, Party::B].into_iter().filter(|&it| script.records(it) > 0) {
            let (leg, kept) = (script.leg(party), Kept { packed: BTreeMap::new(), ..kept(script, party, 1) });
            puts.push(Operation::Put(Put { key: keys::ledger(leg), value: kept.encode(leg) }));
        }
        let group = self.groups.take(token_s(true), script.pieces() as usize);
        let pieces = (0..script.pieces()).map(|place| script.piece(place).0);
        puts.extend(pieces.flat_map(|it| group.put(keys::fragment(caller, it.number), it.body)));
        puts
    }

    /// A new cell's clock is at 0, so a call that ended so long `ago` gets shorter lifetimes in place of an earlier date.
    fn shelve(&mut self, shelf: &mut Shelf, script: Script, ago: u64) {
        let (with_mail, without) = (lifetimes(true), lifetimes(false));
        if !script.is_missed() && ago >= (with_mail.mail_s - with_mail.collection_s).max(without.mail_s) {
            return shelf.insert_ended(script.call, with_mail.ledger_s.saturating_sub(ago));
        }
        for party in [Party::A, Party::B].into_iter().filter(|&it| script.records(it) > 0) {
            let mut kept = kept(script, party, script.records(party));
            if let Some(it) = &mut kept.lifetimes {
                (it.ledger_s, it.mail_s) = (it.ledger_s.saturating_sub(ago), it.mail_s.saturating_sub(ago));
            }
            shelf.insert(script.leg(party), &kept, 0);
        }
        let is_waiting = script.is_missed() && ago + 3_600 < with_mail.mail_s;
        self.missed
            .extend((is_waiting && script.call.0.is_multiple_of(SAMPLE_ONE_IN)).then_some(script.call));
    }
}

/// What a proxy adds to the retention for a sender that `has_mail`, or has none.
fn token_s(has_mail: bool) -> u64 {
    u64::from(TOKEN_S).next_power_of_two() + if has_mail { Limits::default().collection_s() } else { 0 }
}

fn lifetimes(has_mail: bool) -> Lifetimes {
    let (limits, token_s) = (Limits::default(), token_s(has_mail));
    Lifetimes { collection_s: limits.collection_within(token_s), ..Lifetimes::new(limits, token_s) }
}

/// A party's ledger after so many `writes` of its record, with its fragments packed.
fn kept(script: Script, party: Party, writes: u64) -> Kept {
    let (mut account, count) = (Account::default(), if party == Party::A { script.pieces() } else { 0 });
    let pieces = Vec::from_iter((0..count).map(|place| script.piece(place)));
    let later = (2..=writes).map(|nth| script.record(party, nth));
    for (fragment, claim) in [script.record(party, 1)].into_iter().chain(pieces.clone()).chain(later) {
        account.admit(&fragment, Some(claim), None, u64::MAX).expect("each put follows the last");
    }
    let packed = pieces.into_iter().map(|(it, _)| (it.number, it.body)).collect();
    Kept {
        ledger: account.ledger,
        lifetimes: Some(lifetimes(count > 0)),
        is_forgotten: false,
        may_pack: true,
        packed,
    }
}
