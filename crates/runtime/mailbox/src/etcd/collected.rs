//! Which fragments their receivers need no more.
//!
//! A store can't open a record. So a party that hangs up says beside it how far its receipts have come, and that stays in
//! its ledger. Every later incarnation goes on from that record.

use std::collections::{BTreeMap, BTreeSet};

use tonic::Status;
use wire::Leg;

use super::Client;
use super::kept::Kept;
use super::proto::KeyValue;
use crate::keys::{self, Kind};

/// Those of a group's `marks` whose fragments were collected.
pub async fn among(own: &Client, marks: &[KeyValue]) -> Result<Vec<KeyValue>, Status> {
    let legs = marks.iter().filter_map(receiver).flat_map(|leg| [leg, leg.other()]);
    let legs = Vec::from_iter(legs.collect::<BTreeSet<_>>());
    let ledgers: BTreeMap<_, _> = legs.iter().zip(Kept::of_each(own, &legs).await?).collect();
    let is_collected = |mark: &&KeyValue| {
        let both = receiver(mark).and_then(|leg| ledgers[&leg].as_ref().zip(ledgers[&leg.other()].as_ref()));
        both.is_some_and(|(to, from)| to.ledger.has_collected(&from.ledger, keys::number(&mark.key)))
    };
    Ok(marks.iter().filter(is_collected).cloned().collect())
}

/// Whom the fragment with this `mark` is for.
fn receiver(mark: &KeyValue) -> Option<Leg> {
    let Kind::Mark { of, .. } = keys::kind(&mark.key) else { return None };
    let sender = keys::sender_of(keys::ledger_of(of))?;
    (of == keys::fragment(sender, keys::number(of))).then(|| sender.other())
}
