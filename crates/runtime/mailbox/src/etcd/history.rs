//! The cell's history: the time since which it has lost nothing. It knows nothing of calls that began before then.
//!
//! The time is kept in the cell itself, under [`keys::HISTORY`]. The start-up gate sets it when it founds the cell, or
//! sees that disks were lost. But three disks that went back to one backup look just as they would after a power cut.
//! So each proxy also [remembers](super::watermark) how far the cell had come, and begins a new history if it has gone
//! back, or if another cell has taken its place.
//!
//! A wrong clock can date a loss in the future, and so spoil every call until then. The loss itself is in the past, so
//! the date is brought back to the present once all three stores and a proxy find it ahead of their clocks.
//! It never goes back before a call that a proxy knows to have been struck, and it returns if two of those clocks are put forward.
//!
//! Clocks that are behind date a loss too early. So the stores also count a new history's age, on their monotonic clocks,
//! and the first proxy to see it works out the date by its own. If nobody counts any more, it goes by how far their clocks are behind,
//! and by how far the two that began the history have been stepped since.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tracing::warn;

use super::Client;
use super::proto::{Compare, Delete, KeyValue, Operation, Put, Range, Ranged, Txn};
use crate::job::REQUEST_TIMEOUT;
use crate::{keys, unix_time};

/// How many seconds a backend's clock may be ahead.
pub const SKEW_S: u64 = 2;
/// How often a store compares the history's date with its clock.
const LOOK: Duration = Duration::from_millis(500);

/// How many seconds of difference show that a clock is wrong, and not only that a reading is old.
const WRONG_S: u64 = 5;
/// How long a history's age is kept up, if no proxy comes that checks it.
const LONGEST_AGE: Duration = Duration::from_secs(3_600);

/// The date of a loss that is found at `now`: later than any call from before can claim to have begun.
pub fn date_of_loss(now: u64) -> u64 {
    now + SKEW_S + 1
}

/// Waits until a loss's `date` has come, so that it is not told to new calls. One that is far ahead is wrong.
pub async fn wait_for(date: u64) {
    let left = Duration::from_secs(date).saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default());
    sleep(left.min(Duration::from_secs(date_of_loss(0)))).await;
}

/// The time in the answer to a read of [`keys::HISTORY`]. There is none while the key holds two, for [`decide`].
pub fn parse(range: &Ranged) -> Option<u64> {
    time_in(range.found.first()?)
}

/// The same, as the cell has it now.
pub async fn date(client: &Client) -> Result<Option<u64>, Status> {
    Ok(parse(&client.range(Range::of(keys::HISTORY)).await?))
}

fn time_in(entry: &KeyValue) -> Option<u64> {
    std::str::from_utf8(&entry.value).ok()?.parse().ok()
}

fn put_time(key: Vec<u8>, time: u64) -> Operation {
    Operation::Put(Put { key, value: time.to_string().into() })
}

/// Carries out `change` on each node on which the `condition` holds, and returns whether it does on this one.
async fn change_if(client: &Client, condition: Compare, change: Operation) -> Result<bool, Status> {
    Ok(client.transact(Txn::new(Some(condition), [change]).or_else([super::level()])).await?.succeeded)
}

/// Makes sure that the cell's history begins no earlier than `since`.
pub async fn begin(client: &Client, since: u64) -> Result<(), Status> {
    begin_between(client, since, since).await
}

/// As [`begin`], for a loss that may have struck a call that began as late as `call`.
pub async fn begin_after_call(client: &Client, since: u64, call: u64) -> Result<(), Status> {
    note_lost_call(client, call).await?;
    begin(client, since).await
}

/// Bars the date from ever being brought back before `call`, whatever the clocks say later. 0 is no call.
pub async fn note_lost_call(client: &Client, call: u64) -> Result<(), Status> {
    if call > 0 {
        client.transact(Txn::new(None, [put_time(keys::lost_call(call), call)])).await?;
    }
    Ok(())
}

/// Gives a cell its first history, which was `dated` then, and returns whether it had none. It leaves any other as it
/// is, since that may have been brought back. It then writes nothing, since the cell may be full.
pub async fn found(client: &Client, since: u64, dated: Instant) -> Result<bool, Status> {
    // A node that has the copy, and no history, is damaged.
    for key in [keys::HISTORY, keys::HISTORY_COPY] {
        if client.range(Range::of(key)).await?.count > 0 {
            return Ok(false);
        }
    }
    change_if(client, Compare::unchanged(keys::HISTORY.into(), 0), put_age(dated.elapsed())).await?;
    amend(client, |_, high| (high == 0).then_some((since, since))).await.map(|()| true)
}

/// Records a loss that the gates `dated` then, to `since` or as late as `latest`.
pub async fn record_loss(client: &Client, since: u64, latest: u64, dated: Instant) -> Result<(), Status> {
    client.transact(Txn::new(None, [put_age(dated.elapsed())])).await?;
    begin_between(client, since, latest).await
}

fn put_age(age: Duration) -> Operation {
    put_time(keys::HISTORY_AGE.into(), age.as_secs())
}

/// Writes the age of a history that this gate `dated`, until a proxy has checked it. No other gate could go on with that.
pub async fn keep_age(own: Client, dated: Instant) {
    while dated.elapsed() < LONGEST_AGE {
        sleep(LOOK).await;
        let is_there = Compare::written_since(keys::HISTORY_AGE.into(), 1);
        if let Ok(Ok(false)) =
            timeout(REQUEST_TIMEOUT, change_if(&own, is_there, put_age(dated.elapsed()))).await
        {
            return;
        }
    }
}

/// Dates a new history by this proxy's clock, if the stores' were behind that. Returns whether it still begins at `since`.
///
/// A date that differs from its copy is an error, though two nodes have it: one may be a snapshot of the other.
/// An age counts only if it is seen to be written again. The gates that kept it may have stopped long ago. The date is then
/// moved by as much as the stores' clocks have been stepped since, and are still behind.
pub async fn check_age(client: &Client, since: u64) -> Result<bool, Status> {
    let (mut first_written, mut question, began) = (None, None, Instant::now());
    let corrected = loop {
        let ranges = [keys::HISTORY, keys::HISTORY_COPY, keys::HISTORY_AGE]
            .map(|key| Operation::Range(Range::of(key)));
        let read = client.transact(Txn::new(None, ranges)).await?;
        let mut entries = read.outcomes.iter().map(|it| it.range.as_ref()?.found.first());
        let (history, copy) = (entries.next().flatten(), entries.next().flatten());
        if history
            .zip(copy)
            .is_some_and(|(it, copy)| copy.mod_revision > it.mod_revision && copy.value != it.value)
        {
            return Err(Status::data_loss("the history is damaged on this node"));
        }
        let is_same = history.and_then(time_in) == Some(since);
        let Some(age) = entries.next().flatten().filter(|_| is_same) else { return Ok(is_same) };
        let dated = time_in(age).map_or(0, |age| unix_time().saturating_sub(age));
        // No clock has dated a history that begins at 0: the cell is from before there were any.
        if since == 0 || dated <= since + WRONG_S {
            break None;
        } else if *first_written.get_or_insert(age.mod_revision) != age.mod_revision {
            break Some(dated);
        }
        let asked = match question {
            Some(asked) => asked,
            None => *question.insert(ask_for_clocks(client).await?),
        };
        if began.elapsed() > LOOK * 3 {
            let stepped = stepped_date(client, history.map_or(0, |it| it.mod_revision)).await?;
            // A date that has yet to come shows that those clocks were stepped wrong.
            let stepped = stepped.filter(|date| (since + WRONG_S..=unix_time() + WRONG_S).contains(date));
            let (date, lag) = (stepped.unwrap_or(since), lag_of_clocks(client, asked).await?);
            break lag.map(|lag| (date + lag).min(unix_time()).max(date)).or(stepped);
        }
        sleep(LOOK / 5).await;
    };
    let checked = Operation::Delete(Delete { key: keys::HISTORY_AGE.into() });
    let Some(dated) = corrected else {
        return client.transact(Txn::new(None, [checked])).await.map(|_| true);
    };
    warn!("the stores' clocks are behind this one, so the cell's history is dated by this one");
    // In one step, so that no date is moved twice.
    let is_same = Compare::holds(keys::HISTORY.into(), since.to_string().into());
    let change = Operation::Txn(Txn::new(None, [put_time(keys::HISTORY.into(), dated), checked]));
    change_if(client, is_same, change).await.map(|_| false)
}

/// The latest date that two stores' clocks give the history of this `revision`, now that they have been stepped.
async fn stepped_date(client: &Client, revision: i64) -> Result<Option<u64>, Status> {
    let all = client.range(Range { end: keys::stepped_date(3), ..Range::of(keys::stepped_date(0)) }).await?;
    let mut dates: Vec<_> =
        all.found.iter().filter(|it| it.mod_revision > revision).filter_map(time_in).collect();
    dates.sort_unstable();
    Ok(dates.into_iter().nth_back(1))
}

/// Follows the steps of the clock by which the store at `place` has just dated a history to `since`. Until a proxy has
/// checked that date, nothing else would show that it was wrong. The steps of a store that started later show nothing.
pub async fn follow_steps(own: Client, place: usize, since: u64) {
    let (began, mut written) = (Instant::now(), since);
    let beginning = || unix_time().saturating_sub(began.elapsed().as_secs());
    let first = beginning();
    loop {
        sleep(LOOK).await;
        let date = (since + beginning()).saturating_sub(first);
        if date.abs_diff(written) > WRONG_S {
            let is_same = Compare::holds(keys::HISTORY.into(), since.to_string().into());
            let change = change_if(&own, is_same, put_time(keys::stepped_date(place), date));
            if let Ok(Ok(_)) = timeout(REQUEST_TIMEOUT, change).await {
                written = date;
            }
        }
    }
}

/// Has each store write its clock. Returns a time before they do by this clock, and the revision.
async fn ask_for_clocks(client: &Client) -> Result<(u64, i64), Status> {
    let (now, question) = (unix_time(), Put { key: keys::CLOCKS_WANTED.into(), value: Vec::new() });
    match client.transact(Txn::new(None, [Operation::Put(question)])).await {
        // A cell that is full must still hand out its mail.
        Err(status) if super::is_full(&status) => Ok((now, i64::MAX)),
        answer => Ok((now, answer?.header.revision)),
    }
}

/// How far the latest of the clocks that have answered may be behind this one, if it surely is wrong. One alone shows nothing.
async fn lag_of_clocks(client: &Client, (asked_at, revision): (u64, i64)) -> Result<Option<u64>, Status> {
    let clocks = (0..3).map(|place| Operation::Range(Range::of(keys::clock(place))));
    let read = client.transact(Txn::new(None, clocks)).await?;
    let entries = read.outcomes.iter().filter_map(|it| it.range.as_ref()?.found.first());
    let answers: Vec<_> = entries.filter(|it| it.mod_revision > revision).filter_map(time_in).collect();
    let latest = answers.iter().max().filter(|&&latest| answers.len() > 1 && latest + WRONG_S < asked_at);
    Ok(latest.map(|&latest| (unix_time() + 1).saturating_sub(latest)))
}

/// The date that the cell keeps as disputed, and when it is going to come by this host's monotonic clock.
#[derive(Default)]
struct Disputed(Option<(u64, Instant)>);

/// What has become of a disputed date.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Pending,
    /// It has come by itself, which shows nothing.
    HasCome,
    /// The clock was put forward to it, or may have been while the store was off.
    ClockWasBehind,
}

impl Disputed {
    fn judge(&mut self, date: Option<u64>, now: u64) -> Verdict {
        self.0.take_if(|(known, _)| Some(*known) != date);
        let Some(date) = date else { return Verdict::Pending };
        let is_ahead = date > date_of_loss(now);
        if is_ahead && self.0.is_none() {
            self.0 = Instant::now().checked_add(Duration::from_secs(date - now)).map(|due| (date, due));
        }
        match self.0 {
            Some((_, due)) if due.saturating_duration_since(Instant::now()).as_secs() <= WRONG_S => {
                Verdict::HasCome
            }
            _ if is_ahead => Verdict::Pending,
            _ => Verdict::ClockWasBehind,
        }
    }
}

/// As [`begin`], and leaves it to a proxy to [`decide`] whether the history begins as late as `latest`.
async fn begin_between(client: &Client, since: u64, latest: u64) -> Result<(), Status> {
    amend(client, |low, high| Some((low.max(since), high.max(latest)))).await
}

/// If the stores' clocks differed on when the history began, this proxy's decides. So it takes two clocks that are
/// ahead to date a loss in the future, and three that are behind to date it too early.
pub async fn decide(client: &Client) -> Result<(), Status> {
    amend(client, |low, high| (low < high).then(|| (unix_time().clamp(low, high), 0))).await
}

/// For ever, has the store at `place` write its clock into the cell when it finds the date ahead of that clock.
/// It does so again when it no longer does, which withdraws the dispute, and when a proxy asks. It also keeps the history's copy up to date.
pub async fn tend(own: Client, place: usize) {
    let mut disputed = Disputed::default();
    loop {
        sleep(LOOK).await;
        _ = timeout(REQUEST_TIMEOUT, dispute(&own, place, &mut disputed)).await;
    }
}

async fn dispute(own: &Client, place: usize, disputed: &mut Disputed) -> Result<(), Status> {
    let read = async |key| own.range(Range { serializable: true, ..Range::of(key) }).await;
    let Some(history) = read(keys::HISTORY.into()).await?.found.pop() else { return Ok(()) };
    let copy = read(keys::HISTORY_COPY.into()).await?.found.pop();
    if copy.is_none_or(|copy| copy.mod_revision < history.mod_revision) {
        let put = Operation::Put(Put { key: keys::HISTORY_COPY.into(), value: history.value.clone() });
        change_if(own, Compare::holds(keys::HISTORY.into(), history.value.clone()), put).await?;
    }
    let said =
        read(keys::clock(place)).await?.found.pop().filter(|it| it.mod_revision > history.mod_revision);
    let (now, date) = (unix_time(), time_in(&history));
    let disputes = |clock| date > Some(date_of_loss(clock));
    let kept = read(keys::DISPUTED_DATE.into()).await?.found.pop();
    let former = kept.as_ref().and_then(time_in);
    let verdict = disputed.judge(former, now);
    if disputes(now) && former < date {
        let put = Operation::Put(Put { key: keys::DISPUTED_DATE.into(), value: history.value.clone() });
        change_if(own, Compare::holds(history.key.clone(), history.value.clone()), put).await?;
    } else if let Some(kept) = kept.filter(|_| verdict == Verdict::HasCome) {
        let forget = Operation::Delete(Delete { key: kept.key.clone() });
        change_if(own, Compare::holds(kept.key, kept.value), forget).await?;
    }
    let is_vindicated = verdict == Verdict::ClockWasBehind && date.is_some() && former > date;
    second_former_date(own, place, former.filter(|_| is_vindicated)).await?;
    let question = read(keys::CLOCKS_WANTED.into()).await?.found.pop();
    let is_asked =
        question.is_some_and(|it| it.mod_revision > said.as_ref().unwrap_or(&history).mod_revision);
    if is_asked || disputes(now) != said.as_ref().and_then(time_in).is_some_and(disputes) {
        if disputes(now) {
            warn!("the cell's last loss is dated ahead of this clock, so new calls are told of it too");
        }
        let unchanged = Compare::unchanged(history.key, history.mod_revision);
        change_if(own, unchanged, put_time(keys::clock(place), now)).await?;
    }
    Ok(())
}

/// Votes for the `former` date, or withdraws that vote. It takes two stores to restore it, since one clock may just be ahead.
async fn second_former_date(own: &Client, place: usize, former: Option<u64>) -> Result<(), Status> {
    let all = Range { end: keys::former_date(3), serializable: true, ..Range::of(keys::former_date(0)) };
    let (key, votes) = (keys::former_date(place), own.range(all).await?.found);
    if votes.iter().find(|vote| vote.key == key).and_then(time_in) != former {
        let vote = former.map_or(Operation::Delete(Delete { key: key.clone() }), |date| put_time(key, date));
        own.transact(Txn::new(None, [vote])).await?;
    } else if let Some(date) = former
        && votes.iter().filter(|vote| time_in(vote) == former).count() > 1
    {
        warn!("the stores' clocks were behind when the cell's last loss was dated anew, so that is undone");
        begin(own, date).await?;
    }
    Ok(())
}

/// Brings the history's date back to the latest of this proxy's clock and the stores', if all three dispute it.
pub async fn bring_back(client: &Client) -> Result<(), Status> {
    let [key, end] = keys::clocks();
    let ranges = [Range::of(keys::HISTORY), Range { end, ..Range::of(key) }].map(Operation::Range);
    let read = client.transact(Txn::new(None, ranges)).await?;
    let mut entries = read.outcomes.into_iter().filter_map(|it| it.range).flat_map(|it| it.found);
    let Some(history) = entries.next().filter(|it| it.key == keys::HISTORY) else { return Ok(()) };
    let clocks: Vec<_> = entries.collect();
    let disputes = |place| {
        clocks.iter().any(|it| it.key == keys::clock(place) && it.mod_revision > history.mod_revision)
    };
    let date = date_of_loss(clocks.iter().filter_map(time_in).fold(unix_time(), u64::max));
    if (0..3).all(disputes) && time_in(&history) > Some(date) {
        let unchanged = Compare::unchanged(history.key.clone(), history.mod_revision);
        if change_if(client, unchanged, put_time(history.key, date)).await? {
            warn!(date, "a wrong clock had dated the cell's last loss in the future, so it is dated anew");
        }
    }
    Ok(())
}

/// Changes the earliest and the latest time at which the history may begin. Each of its transactions has one
/// operation, which is all that etcd takes while the gate keeps proxies out.
async fn amend(client: &Client, change: impl Fn(u64, u64) -> Option<(u64, u64)>) -> Result<(), Status> {
    let ordered = |(low, high): (u64, u64)| (low, high.max(low));
    loop {
        let read = client.transact(Txn::new(None, [Operation::Range(Range::of(keys::HISTORY))])).await?;
        let entry = read.outcomes.first().and_then(|outcome| outcome.range.as_ref()?.found.first());
        let text = entry.and_then(|entry| std::str::from_utf8(&entry.value).ok()).unwrap_or_default();
        let mut times = text.split(' ').map(|time| time.parse().unwrap_or(0));
        let old = ordered((times.next().unwrap_or(0), times.next().unwrap_or(0)));
        let value = match change(old.0, old.1).map(ordered) {
            Some((low, high)) if low < high => format!("{low} {high}"),
            Some((low, _)) => low.to_string(),
            None => return Ok(()),
        };
        if value == text {
            return Ok(());
        }
        // Another gate or proxy may record a later loss meanwhile. And if this node's value is damaged, the others keep theirs.
        let put = Operation::Put(Put { key: keys::HISTORY.into(), value: value.into() });
        let unchanged = match entry {
            Some(entry) => Compare::holds(keys::HISTORY.into(), entry.value.clone()),
            None => Compare::unchanged(keys::HISTORY.into(), 0),
        };
        if change_if(client, unchanged, put).await? {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_that_was_brought_back_returns_only_if_the_clock_is_put_forward_to_it() {
        let mut disputed = Disputed::default();
        let verdicts = [1_410, 1_411, 5_012].map(|now| disputed.judge(Some(5_000), now));
        assert_eq!(verdicts, [Verdict::Pending, Verdict::Pending, Verdict::ClockWasBehind]);
        assert_eq!(disputed.judge(None, 5_013), Verdict::Pending);

        let (mut restarted, mut come_by_itself) =
            (Disputed::default(), Disputed(Some((5_000, Instant::now()))));
        assert_eq!(restarted.judge(Some(5_000), 5_012), Verdict::ClockWasBehind);
        assert_eq!(come_by_itself.judge(Some(5_000), 5_000), Verdict::HasCome);
    }
}
