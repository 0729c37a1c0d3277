//! A batch of fetches: one linearizable read, so that each ledger is consistent with its fragments.
//!
//! Another node must have the same ledgers, and agree on whether the first fragment is there.

use tonic::Status;
use wire::Leg;
use wire::mail::{Assurance, FETCH_LIMIT, MessageFragment, RECORD, Reply, Request, Source};

use super::confirm::{Opinions, read};
use super::contact::Nodes;
use super::kept::Kept;
use super::proto::{KeyValue, Range, Ranged};
use super::task::{Holds, Scope, Task};
use super::{Client, Proxy};
use crate::keys;

/// The sender's ledger, the requester's, the sender's fragments, and the call's shelf.
type Found = [Ranged; 4];

/// What two nodes must agree on.
#[derive(PartialEq)]
struct View {
    theirs: Kept,
    own: Kept,
    has_first: bool,
}

impl View {
    /// `None` if too little was read.
    fn of(task: &Task, [theirs, own, fragments, shelf]: &Found) -> Result<Option<Self>, Status> {
        let ((sender, from), shelf) = (wanted(task), task.with_shelf(shelf));
        let both = Kept::find(sender, theirs, shelf)?.zip(Kept::find(sender.other(), own, shelf)?);
        // The second node only counts.
        let has_first =
            fragments.found.first().map_or(fragments.count > 0, |it| keys::number(&it.key) == from);
        let view = both.map(|(theirs, own)| Self { theirs, own, has_first });
        Ok(view.filter(|it| task.scope >= Scope::Fragments || !it.theirs.ledger.lists_from(from)))
    }
}

impl Proxy {
    /// A ledger and its fragments disagree if a fragment has expired, but also if a key is corrupt. So that is an error,
    /// unless this read is already a second opinion.
    pub(super) async fn fetch(&self, nodes: &Nodes, tasks: &mut [Task]) -> Result<(), Status> {
        let uses = self.uses(nodes, tasks).await?;
        let [for_first, for_second] =
            [true, false].map(|is_first| tasks.iter().map(|it| ranges(it, is_first)).collect());
        let before = self.watermark.get();
        let mut others = Opinions::ask(&nodes.others, for_second, before.stamp);
        let mut first = read(nodes.chosen.clone(), for_first, before.stamp).await?;
        separate_ledgers(tasks, &mut first.items);
        let (mut left, mut outcome) = (Vec::new(), Ok(()));
        for (task, found) in tasks.iter().zip(&first.items) {
            left.push(View::of(task, found).map_err(|status| outcome = Err(status)).unwrap_or(None));
        }
        while left.iter().any(Option::is_some) {
            let mut second =
                others.next().await.ok_or(Status::data_loss("no other node has the same ledgers"))?;
            separate_ledgers(tasks, &mut second.items);
            let Some(recorded) = self.compare(nodes, before, &first, &second).await? else { continue };
            // A proxy that knows only one node has no other copy to offer.
            let node = (first.member != second.member).then_some(first.member as u32);
            for (place, (task, theirs)) in tasks.iter_mut().zip(&second.items).enumerate() {
                let is_shared =
                    |ours: &mut View| View::of(task, theirs).is_ok_and(|it| it.as_ref() == Some(ours));
                if let Some(view) = left[place].take_if(is_shared) {
                    let replies = answer(&nodes.chosen, task, view, &first.items[place]).await;
                    let finish = |it| self.finish(&mut task.job, recorded, &uses, name_source(node, it));
                    outcome = replies.map(finish).and(outcome);
                } else if task.tries == 0 {
                    // Most likely a write came between the two reads. The next batch is cheaper than a third node.
                    left[place] = None;
                }
            }
        }
        outcome
    }
}

/// Whose fragments a fetch wants, and from which number.
fn wanted(task: &Task) -> (Leg, u64) {
    match task.job.request {
        Request::Fetch { from, .. } => (task.job.asker.other(), from),
        Request::Put(..) => unreachable!("puts and fetches are batched apart"),
    }
}

/// What the first node reads for a task, or what the second does.
fn ranges(task: &Task, is_first: bool) -> [Option<Range>; 4] {
    let (sender, from) = wanted(task);
    let first_wanted = || Range::of(keys::fragment(sender, from));
    let fragments = match task.scope {
        // With no fragments between them, the two ledgers are neighbours.
        Scope::Ledgers => {
            let [key, end] = keys::of_call(sender.call);
            return [Some(Range { end, limit: 2, ..Range::of(key) }), None, None, None];
        }
        _ if is_first => Some(Range { end: keys::end(sender), limit: FETCH_LIMIT as i64, ..first_wanted() }),
        _ => Some(Range { count_only: true, ..first_wanted() }),
    };
    let [theirs, own] = [sender, sender.other()].map(|leg| Some(Range::of(keys::ledger(leg))));
    [theirs, own, fragments, task.with_shelf(sender.call).map(|call| Range::of(keys::shelf(call)))]
}

/// Puts two ledgers that were read as one range where each would have been.
fn separate_ledgers(tasks: &[Task], items: &mut [Found]) {
    for (task, [theirs, own, ..]) in tasks.iter().zip(items).filter(|(task, _)| task.scope == Scope::Ledgers)
    {
        for entry in std::mem::take(&mut theirs.found) {
            match keys::sender_of(&entry.key) {
                Some(leg) if leg == task.job.asker => own.found.push(entry),
                Some(leg) if leg == task.job.asker.other() => theirs.found.push(entry),
                _ => {}
            }
        }
    }
}

async fn answer(client: &Client, task: &mut Task, view: View, found: &Found) -> Result<Vec<Reply>, Status> {
    let ((sender, from), [at_theirs, at_own, fragments, _]) = (wanted(task), found);
    let theirs = view.theirs.mend(client, sender, at_theirs).await?;
    let own = view.own.mend(client, sender.other(), at_own).await?;
    task.found[sender.party as usize] = Some(Holds::of(&theirs, at_theirs, from));
    task.found[sender.other().party as usize] = Some(Holds::of(&own, at_own, 1));

    let fragment = |it: &KeyValue| MessageFragment { number: keys::number(&it.key), body: it.value.clone() };
    let mut fragments: Vec<_> = fragments.found.iter().map(fragment).collect();
    let packed = theirs.packed.range(from..);
    fragments.extend(packed.map(|(&number, body)| MessageFragment { number, body: body.clone() }));
    if !theirs.packed.is_empty() {
        fragments.sort_by_key(|it| it.number);
        fragments.truncate(FETCH_LIMIT);
    }
    // A store of 0.2.0 keeps collected mail for longer than its call's records.
    fragments.retain(|it| !theirs.is_forgotten || theirs.ledger.contains(it.number));
    // A record is also the fragment with its number. Only earlier releases gave that a key, which may be out of date.
    if let Some(record) = theirs.ledger.own_record().filter(|_| from == RECORD) {
        fragments.retain(|it| it.number != RECORD);
        fragments.insert(0, MessageFragment { number: RECORD, body: record.body.clone() });
        fragments.truncate(FETCH_LIMIT);
    }
    if !theirs.ledger.agrees_with(from, &fragments) && task.doubts == 0 {
        return Err(Status::data_loss("a ledger and its fragments disagree"));
    }
    let assurance = if own.is_forgotten { Assurance::Unknown } else { theirs.assurance() };
    Ok(assurance.qualify(theirs.ledger.answer(from, fragments, &own.ledger)))
}

/// Says in the answer to a fetch which `node` its fragments are from.
fn name_source(node: Option<u32>, mut replies: Vec<Reply>) -> Vec<Reply> {
    if let (Some(node), [first, .., Reply::Fetched { records, .. }]) = (node, &mut replies[..]) {
        records.source = Source::of(node, first);
    }
    replies
}
