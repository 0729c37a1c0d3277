//! Reads the cells after a run, so that the judge can tell mail that still waits from mail that is gone.

use std::collections::BTreeMap;
use std::sync::mpsc;

use check::{LeftInCell, Recording, Run};
use emulation::{Call, StoreNode};
use mailbox::{Mailbox, Role};
use wire::mail::{Reply, Request};
use wire::{Claims, Credential, Leg, Numbering};

use crate::Store;
use crate::addresses::Service;
use crate::world::World;

/// A cell that leaves so many requests in a row unanswered is not asked again. Each takes 3 s at most.
const TRIES: usize = 5;

/// What the cells hold of each sender with an undelivered message. `placed` has the run's calls, by their numbers.
pub fn read(world: &World, placed: &[Call], run: &Run, recordings: &[Recording]) -> Vec<LeftInCell> {
    let open = |(cell, sites): (usize, &Vec<_>)| {
        let address =
            |node| world.network.addresses.store(StoreNode { cell, node }, Service::Client).to_string();
        let config = mailbox::Config::etcd((0..sites.len()).map(address).collect());
        Some((cell, Mailbox::open_as(&config, Role { voters: None, ..Role::ALONE }).ok()?))
    };
    let senders =
        if world.options.store == Store::Etcd { check::undelivered(run, recordings) } else { Vec::new() };
    let cells = world.fleet.cells.iter().enumerate().filter(|_| !senders.is_empty());
    let mut proxies: BTreeMap<_, _> = cells.filter_map(open).collect();
    let left = |(check::Call { number, .. }, sender): (_, wire::Party)| {
        let minted = world.fleet.mint_for(placed.get(number as usize)?, World::validity());
        let receiver = &minted[sender.other() as usize].credential;
        let claims = Claims::peek(&receiver.token).ok()?;
        let (cell, proxy) = proxies.remove_entry(&claims.cell?.0.into())?;
        let seqs = waiting_for(&proxy, claims.leg(), receiver)?;
        proxies.insert(cell, proxy);
        Some(LeftInCell { call: number, sender, seqs })
    };
    senders.into_iter().filter_map(left).collect()
}

/// The numbers of the messages that the cell has for `receiver`, if it answers.
fn waiting_for(proxy: &Mailbox, leg: Leg, receiver: &Credential) -> Option<Vec<u64>> {
    let (mut seqs, mut from) = (Vec::new(), 1);
    loop {
        let ask = |_| {
            let (sender, answer) = mpsc::channel();
            proxy.ask(leg, Numbering::First, None, Request::fetch(from), move |replies| {
                _ = sender.send(replies)
            });
            answer.recv().ok().filter(|replies| !replies.is_empty())
        };
        let (replies, asked_from) = ((0..TRIES).find_map(ask)?, from);
        for reply in replies {
            if let Reply::MessageFragment(fragment) = reply {
                from = fragment.number + 1;
                seqs.extend(caller::stored_seq(receiver, fragment));
            }
        }
        if from == asked_from {
            return Some(seqs);
        }
    }
}
