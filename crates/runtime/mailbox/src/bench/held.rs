//! Fills a cell with what hours of mean calls leave in it, under the default limits.
//!
//! It writes those keys directly, since the calls themselves would take those hours.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;
use tonic::Status;
use wire::{CallId, Leg, Party};

use super::call::{TOKEN_S, record};
use crate::etcd::history::{self, Recorded};
use crate::etcd::kept::{Kept, Lifetimes};
use crate::etcd::proto::{Operation, Put, Txn};
use crate::etcd::shelf::Shelf;
use crate::etcd::{self, Client};
use crate::keys::{self, SHELF_BITS};
use crate::rules::Account;
use crate::store::LocalCell;
use crate::{Error, Limits};

/// The target's mean call: 3 million at once, and 17,000 a second.
const CALL_S: u64 = 176;
/// A party writes its record as it joins, as it hangs up, and with its last receipt.
const LAST_VERSION: u64 = 3;
/// Shelves in one transaction, which is then as large as the sweep's, and transactions in flight.
const SHELVES_AT_ONCE: u64 = 16;
const IN_FLIGHT: usize = 8;

/// Gives a new `cell` the ledgers of `rate` calls a second for this `span`.
pub fn fill(cell: &LocalCell, rate: u64, span: Duration) -> Result<(), Error> {
    let endpoints = etcd::endpoints(&cell.endpoints(0), None)?;
    let filling = async {
        let (client, mut in_flight) = (Client::new(&endpoints[0]), JoinSet::new());
        if let Recorded::History(history) = history::read(&client).await? {
            history.allow_shelves(&client).await?;
        }
        for first in (0..1 << SHELF_BITS).step_by(SHELVES_AT_ONCE as usize) {
            let all = (first..first + SHELVES_AT_ONCE).flat_map(|index| left_at(index, rate, span.as_secs()));
            in_flight.spawn(insist(client.clone(), all.collect()));
            if in_flight.len() == IN_FLIGHT {
                in_flight.join_next().await.and_then(Result::ok).transpose()?;
            }
        }
        in_flight.join_all().await.into_iter().collect::<Result<(), Status>>()
    };
    crate::runtime()?.block_on(filling).map_err(std::io::Error::other).map_err(Error::system("fill the cell"))
}

/// Tries once more, since a node that is busy with a compaction may refuse a write.
async fn insist(client: Client, puts: Vec<Operation>) -> Result<(), Status> {
    for txn in puts.chunks(100).map(|some| Txn::new(None, some.to_vec())) {
        if client.transact(txn.clone()).await.is_err() {
            sleep(Duration::from_secs(3)).await;
            client.transact(txn).await?;
        }
    }
    Ok(())
}

/// The shelf with this `index`, and the ledgers of its calls that are still going on.
fn left_at(index: u64, rate: u64, span_s: u64) -> Vec<Operation> {
    let lifetimes = Lifetimes::new(Limits::default(), u64::from(TOKEN_S).next_power_of_two());
    let span_s = span_s.min(CALL_S + lifetimes.ledger_s);
    let draw = || CallId(index << (u64::BITS - SHELF_BITS) | rand::random::<u64>() >> SHELF_BITS);
    let (mut shelf, mut puts) = (Shelf::new(&keys::shelf(draw())), Vec::new());
    for _ in (index * rate * span_s) >> SHELF_BITS..((index + 1) * rate * span_s) >> SHELF_BITS {
        let (call, ended_ago) = (draw(), rand::random_range(0..span_s).checked_sub(CALL_S));
        let legs = [Party::A, Party::B].map(|party| Leg { call, party });
        match ended_ago {
            None => puts.extend(
                legs.map(|it| Put { key: keys::ledger(it), value: kept(it, 1, lifetimes).encode(it) }),
            ),
            Some(ago) if ago >= lifetimes.mail_s => shelf.insert_ended(call, lifetimes.ledger_s - ago),
            // A new cell's clock is at 0, so the call gets shorter lifetimes in place of an earlier date.
            Some(ago) => {
                let left = Lifetimes {
                    ledger_s: lifetimes.ledger_s - ago,
                    mail_s: lifetimes.mail_s - ago,
                    ..lifetimes
                };
                legs.into_iter().for_each(|leg| shelf.insert(leg, &kept(leg, LAST_VERSION, left), 0));
            }
        }
    }
    puts.into_iter().map(Operation::Put).chain([shelf.store()]).collect()
}

fn kept(leg: Leg, version: u64, lifetimes: Lifetimes) -> Kept {
    let mut account = Account::default();
    for (record, claim) in (1..=version).map(|version| record(leg, version)) {
        account.admit(&record, Some(claim), None, 1).expect("each version follows the last");
    }
    Kept { ledger: account.ledger, lifetimes: Some(lifetimes), is_forgotten: false }
}
