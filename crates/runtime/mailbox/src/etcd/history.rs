//! Whether a cell may have lost mail, as the cell itself records it.
//!
//! An *epoch* is a time in which the cell has lost nothing. It has a random name, and each possible loss begins another.
//! A cell's first number is good for its first epoch. Any later number is good for the one epoch that the directory names
//! beside it, and `meshline renew` draws such a number. So a token's `cell` says in which epoch its call began.
//!
//! Disks that were restored look just as they would after a power cut. So a cold start opens a [check](super::check),
//! and the cell answers no caller until its proxies have closed that.
//!
//! The cell also keeps a *date*, before which it knows nothing of calls under its first number. That can only add doubt.
//! It is how `61ee3f41` recorded a loss, and it shows a cell that was founded as new for a second time.
//! The proxies note each epoch's first date, and one that has moved since is a loss.
//!
//! The date's key also says whether the cell may have [shelves](super::shelf).

use tonic::Status;
use wire::Numbering;

use super::Client;
use super::check::Check;
use super::proto::{Compare, Delete, KeyValue, Operation, Put, Range, Ranged, Txn};
use crate::rules::{checked, with_checksum};
use crate::{keys, unix_time};

/// How many seconds a backend's clock may be ahead.
pub const SKEW_S: u64 = 2;

/// Comes before the date in a cell that may have shelves.
const WITH_SHELVES: &str = "shelves 0 ";

/// The date of a loss that is found at `now`: later than any call from before can claim to have begun.
pub fn date_of_loss(now: u64) -> u64 {
    now + SKEW_S + 1
}

/// The name of an epoch: how many came before it, and then 48 random bits. A cell of `61ee3f41` is in epoch 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch(pub u64);

impl Epoch {
    const RANDOM_BITS: u32 = 48;

    fn draw(losses: u16) -> Self {
        Self(u64::from(losses) << Self::RANDOM_BITS | rand::random::<u64>() >> u16::BITS)
    }

    pub(super) fn losses(self) -> u16 {
        (self.0 >> Self::RANDOM_BITS) as u16
    }

    /// The name is stored twice, since etcd has no checksums.
    fn put(self) -> Operation {
        let value = [self.0, !self.0].map(u64::to_be_bytes).concat();
        Operation::Put(Put { key: keys::EPOCH.into(), value })
    }

    pub(super) fn parse(value: &[u8]) -> Option<Self> {
        let (name, inverse) = (u64::from_be_bytes(*value.first_chunk()?), value.last_chunk()?);
        (u64::from_be_bytes(*inverse) == !name).then_some(Self(name))
    }
}

/// What a cell has recorded of its losses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// Its present epoch.
    pub epoch: Epoch,
    /// Its date, in seconds since 1970.
    pub(crate) date: u64,
    /// The date that a proxy first saw in this epoch, once that is noted.
    pub(crate) first_date: Option<u64>,
    /// The identifier of the check that is open.
    pub(crate) check: Option<u64>,
    pub(crate) has_shelves: bool,
    /// Whether the last comparison of the three databases has left them different.
    pub(crate) are_nodes_apart: bool,
}

/// One node's answer to [`History::ranges`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Recorded {
    /// The gates have yet to let the cell serve.
    #[default]
    Nothing,
    Damaged,
    History(History),
}

impl History {
    /// Whether the cell has all that it has acknowledged for a call that has this `numbering`, and began at `since`.
    pub(crate) fn is_complete_for(&self, numbering: Numbering, since: u64) -> bool {
        match numbering {
            Numbering::First => self.epoch.losses() == 0 && since >= self.date,
            Numbering::Superseded => false,
            Numbering::Renewed { epoch } => epoch == self.epoch.0 && !self.has_date_moved(),
        }
    }

    /// Whether a program of `61ee3f41` has recorded a loss in this epoch.
    pub(super) fn has_date_moved(&self) -> bool {
        self.first_date.is_some_and(|first| first != self.date)
    }

    pub(super) async fn note_first_date(self, client: &Client) -> Result<(), Status> {
        let value = with_checksum(wire::encode(&(self.epoch.0, self.date)));
        let note = Operation::Put(Put { key: keys::FIRST_DATE.into(), value });
        client.transact(self.if_date_stands(client, [note]).await?).await.map(drop)
    }

    /// Whether even a call that began now, under this `numbering`, would be told of a loss.
    pub fn is_in_doubt(&self, numbering: Numbering) -> bool {
        !self.is_complete_for(numbering, date_of_loss(unix_time()))
    }

    pub(super) fn ranges() -> [Range; 3] {
        let epoch_and_check = Range { end: [keys::CHECK, &[0]].concat(), ..Range::of(keys::EPOCH) };
        [Range::of(keys::DATE), Range::of(keys::DATE_COPY), epoch_and_check]
    }

    pub(super) fn parse([date, copy, others]: [&Ranged; 3]) -> Recorded {
        let Some(date) = date.found.first() else { return Recorded::Nothing };
        let is_like_copy =
            copy.found.first().is_none_or(|it| it.mod_revision < date.mod_revision || it.value == date.value);
        let value = |key| others.found.iter().find(|it| it.key == key).map(|it| &it.value[..]);
        let epoch = value(keys::EPOCH).map_or(Some(Epoch::default()), Epoch::parse);
        let check = value(keys::CHECK).map(|value| Check::decode(value).id);
        let has_shelves = has_shelves(date);
        let noted = value(keys::FIRST_DATE).and_then(|it| wire::decode::<(u64, u64)>(checked(it)?).ok());
        let first_date = noted.filter(|&(name, _)| epoch == Some(Epoch(name))).map(|(_, date)| date);
        match (parse_date(date).filter(|_| is_like_copy), epoch) {
            (Some(date), Some(epoch)) => Recorded::History(Self {
                epoch,
                date,
                first_date,
                check,
                has_shelves,
                are_nodes_apart: value(keys::APART).is_some(),
            }),
            _ => Recorded::Damaged,
        }
    }

    /// What can still be read of a history that may be damaged.
    fn salvage(ranges @ [date, copy, others]: [&Ranged; 3]) -> Self {
        if let Recorded::History(history) = Self::parse(ranges) {
            return history;
        }
        let epoch =
            others.found.iter().find(|it| it.key == keys::EPOCH).and_then(|it| Epoch::parse(&it.value));
        let has_shelves = date.found.iter().chain(&copy.found).any(has_shelves);
        Self { epoch: epoch.unwrap_or_default(), has_shelves, ..Self::default() }
    }

    /// What records a loss, in a cell that is known to have reached an `earlier` epoch too: the epoch, the date, its copy,
    /// and the end of any check.
    fn changes_for_loss(self, earlier: Epoch) -> [Operation; 4] {
        let epoch = Epoch::draw(self.epoch.losses().max(earlier.losses()).saturating_add(1));
        let [date, copy] = put_date(self.date_after_loss(), self.has_shelves);
        [epoch.put(), date, copy, Operation::Delete(Delete { key: keys::CHECK.into() })]
    }

    /// The same in one transaction each, which is all that etcd allows while proxies are kept out.
    ///
    /// Host and guest do this at once, each with a date of its own. So a copy is written only while its date stands.
    fn steps_for_loss(self) -> [Txn; 4] {
        let [epoch, date, copy, close_check] = self.changes_for_loss(self.epoch);
        let Operation::Put(Put { key, value }) = date.clone() else { unreachable!("a date is put") };
        let copy = Txn::new(Some(Compare::holds(key, value)), [copy]).or_else([super::level()]);
        let always = |change| Txn::new(None, [change]);
        [always(epoch), always(date), copy, always(close_check)]
    }

    /// A disk's label needs the date to change with each loss.
    fn date_after_loss(self) -> u64 {
        date_of_loss(unix_time()).max(self.date + 1)
    }

    /// Lets the cell have shelves from now on.
    pub(crate) async fn allow_shelves(self, client: &Client) -> Result<(), Status> {
        client.transact(self.if_date_stands(client, put_date(self.date, true)).await?).await.map(drop)
    }

    async fn if_date_stands(
        self,
        client: &Client,
        changes: impl IntoIterator<Item = Operation>,
    ) -> Result<Txn, Status> {
        let entry = client.range(Range::of(keys::DATE)).await?.found.pop();
        let stands =
            entry.filter(|it| parse_date(it) == Some(self.date) && has_shelves(it) == self.has_shelves);
        let value = stands.ok_or(Status::aborted("the cell's date has changed"))?.value;
        Ok(Txn::new(Some(Compare::holds(keys::DATE.into(), value)), changes).or_else([super::level()]))
    }

    /// Has a proxy begin a new epoch, if the `condition` holds and nobody else has done so.
    pub(super) async fn end(
        self,
        client: &Client,
        seen: Epoch,
        condition: Option<Compare>,
    ) -> Result<(), Status> {
        let same_epoch = match self.epoch.put() {
            Operation::Put(put) if self.epoch != Epoch::default() => Compare::holds(put.key, put.value),
            _ => Compare::unchanged(keys::EPOCH.into(), 0),
        };
        let txn = Txn::new(condition.into_iter().chain([same_epoch]), self.changes_for_loss(seen));
        client.transact(txn.or_else([super::level()])).await.map(drop)
    }
}

/// The last number counts. `61ee3f41` wrote two while its stores' clocks differed, and 0.2.0 three at a cold start.
fn parse_date(entry: &KeyValue) -> Option<u64> {
    std::str::from_utf8(&entry.value).ok()?.rsplit(' ').next()?.parse().ok()
}

fn has_shelves(date: &KeyValue) -> bool {
    date.value.starts_with(WITH_SHELVES.as_bytes())
}

fn put_date(date: u64, has_shelves: bool) -> [Operation; 2] {
    let value = format!("{}{date}", if has_shelves { WITH_SHELVES } else { "" });
    [keys::DATE, keys::DATE_COPY]
        .map(|key| Operation::Put(Put { key: key.into(), value: value.clone().into() }))
}

/// A gate's reading of its own node. It takes one range at a time, which is all that etcd allows while proxies are kept out.
pub async fn read(client: &Client) -> Result<Recorded, Status> {
    Ok(History::parse(read_ranges(client).await?.each_ref()))
}

async fn read_ranges(client: &Client) -> Result<[Ranged; 3], Status> {
    let [date, copy, others] = History::ranges();
    // The copy is written second and read first, so that it never seems to be newer and different.
    let copy = client.range(copy).await?;
    Ok([client.range(date).await?, copy, client.range(others).await?])
}

/// Gives a cell that has no history its first epoch, and this `date`.
pub async fn found(client: &Client, date: u64) -> Result<(), Status> {
    // A node that has the copy, and no date, is damaged.
    if read(client).await? != Recorded::Nothing || client.range(Range::of(keys::DATE_COPY)).await?.count > 0 {
        return Ok(());
    }
    // Both founders do this. The date comes after the epoch, since proxies wait for it.
    let puts = [Epoch::draw(0).put()].into_iter().chain(put_date(date, false));
    for (key, put) in [keys::EPOCH, keys::DATE, keys::DATE_COPY].into_iter().zip(puts) {
        let is_absent = Compare::unchanged(key.into(), 0);
        client.transact(Txn::new(Some(is_absent), [put]).or_else([super::level()])).await?;
    }
    Ok(())
}

/// Has a gate begin a new epoch, while it keeps proxies out.
pub async fn record_loss(client: &Client) -> Result<(), Status> {
    for step in History::salvage(read_ranges(client).await?.each_ref()).steps_for_loss() {
        client.transact(step).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(date: &str, copy: &str, epoch: Option<Vec<u8>>) -> Recorded {
        let range = |key: &[u8], value: Option<Vec<u8>>| {
            let entry = value.map(|value| KeyValue { key: key.into(), value, ..KeyValue::default() });
            Ranged { found: entry.into_iter().collect(), ..Ranged::default() }
        };
        let [date, copy] = [date, copy].map(|value| range(keys::DATE, Some(value.into())));
        History::parse([&date, &copy, &range(keys::EPOCH, epoch)])
    }

    #[test]
    fn a_number_is_good_for_one_epoch_and_no_date_makes_up_for_that() {
        let [first, second] =
            [0, 1].map(|losses| History { epoch: Epoch::draw(losses), date: 500, ..History::default() });
        let renewed = Numbering::Renewed { epoch: second.epoch.0 };
        assert!(
            first.is_complete_for(Numbering::First, 500) && !first.is_complete_for(Numbering::First, 499)
        );
        assert!(!second.is_complete_for(Numbering::First, u64::MAX));
        assert!(
            second.is_complete_for(renewed, 0) && !second.is_complete_for(Numbering::Superseded, u64::MAX)
        );
        for other in [first, History { epoch: Epoch::draw(1), ..second }] {
            assert!(!other.is_complete_for(renewed, u64::MAX));
        }
    }

    #[test]
    fn a_founding_that_was_dated_ahead_is_in_doubt_until_it_is_renewed() {
        let history = History { epoch: Epoch::draw(0), date: unix_time() + 3_600, ..History::default() };
        assert!(history.is_in_doubt(Numbering::First));
        assert!(!history.is_in_doubt(Numbering::Renewed { epoch: history.epoch.0 }));
    }

    #[test]
    fn a_released_cell_is_in_its_first_epoch_and_keeps_its_latest_date() {
        let history = Recorded::History(History { date: 900, ..History::default() });
        assert_eq!([parse("900", "900", None), parse("500 900", "500 900", None)], [history; 2]);
    }

    #[test]
    fn a_damaged_date_costs_neither_the_count_of_losses_nor_the_mark_for_shelves() {
        let range = |change| {
            let Operation::Put(Put { key, value }) = change else { unreachable!() };
            Ranged { found: vec![KeyValue { key, value, ..KeyValue::default() }], ..Ranged::default() }
        };
        let (epoch, [date, _], [_, copy]) = (Epoch::draw(2), put_date(901, true), put_date(900, true));
        let history = History::salvage([date, copy, epoch.put()].map(range).each_ref());
        assert_eq!(history, History { epoch, has_shelves: true, ..History::default() });
    }

    #[test]
    fn a_flipped_bit_in_the_date_or_the_epoch_is_not_believed() {
        assert_eq!(parse("901", "900", None), Recorded::Damaged);
        let Operation::Put(Put { value, .. }) = Epoch::draw(1).put() else { unreachable!() };
        assert_ne!(parse("900", "900", Some(value.clone())), Recorded::Damaged);
        for bit in 0..8 * value.len() {
            let mut flipped = value.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(parse("900", "900", Some(flipped)), Recorded::Damaged);
        }
    }
}
