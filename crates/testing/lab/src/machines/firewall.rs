//! Cuts and congestion between real hosts, by nftables. The rules match only the relays' own addresses and ports.
//!
//! The receiving host drops the datagrams, since the sender's kernel would tell the relay.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use emulation::{Change, Harm};
use scenario::{Capacity, Discipline, LinkHarm, World};
use wire::{SiteId, Span};

use super::layout::Layout;

/// A policer holds at least one full packet.
const LEAST_BURST: u64 = 1_500;

/// The faults that have rules on this host, each in a table of its own. Dropping it removes them.
#[derive(Default)]
pub struct Firewall(BTreeSet<usize>);

impl Firewall {
    /// Fails unless rules can be made here.
    pub fn check() -> Result<()> {
        nft("list tables")
    }

    pub fn apply(&mut self, change: &Change, world: &World, layout: &Layout) -> Result<()> {
        match *change {
            Change::Begin(fault, Harm::Link([a, b], harm), _) => {
                let ways = [(a, b), (b, a)].into_iter().take(if harm == (LinkHarm::Cut { one_way: true }) {
                    1
                } else {
                    2
                });
                let rule = |(from, to)| {
                    let limit = limit(harm, world, [from, to], layout.site(to).0.len())?;
                    Some(format!("{} {limit} drop; ", between([from, to], layout)))
                };
                let rules: String = ways.filter(|&(_, to)| layout.is_here(to)).filter_map(rule).collect();
                if !rules.is_empty() {
                    nft(&format!(
                        "table {} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}",
                        table(fault)
                    ))?;
                    self.0.insert(fault);
                }
                Ok(())
            }
            Change::Undo(fault) if self.0.remove(&fault) => remove(fault),
            Change::Begin(..) | Change::Undo(_) => Ok(()),
        }
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        self.0.iter().for_each(|&fault| drop(remove(fault)));
    }
}

/// Which datagrams `harm` drops, as the rest of a rule. `None` if no rule can do that harm.
/// Each of the receiving site's `hosts` polices an equal share of a rate.
pub fn limit(harm: LinkHarm, world: &World, [from, to]: [SiteId; 2], hosts: usize) -> Option<String> {
    match harm {
        LinkHarm::Cut { .. } => Some(String::new()),
        LinkHarm::Congest(Capacity::Rate(rate), keys) => {
            let (buffer, rate) = (world.link(from, to).buffer.with(keys), rate / hosts as u64);
            let (each_second, burst) = (rate.bytes_in(Span::from_secs(1)), rate.bytes_in(buffer.depth));
            let rule =
                format!("limit rate over {each_second} bytes/second burst {} bytes", burst.max(LEAST_BURST));
            (buffer.discipline == Discipline::Policer).then_some(rule)
        }
        LinkHarm::Congest(Capacity::LoadShare(_), _) | LinkHarm::Degrade(_) => None,
    }
}

fn table(fault: usize) -> String {
    format!("ip meshline_fault_{fault}")
}

fn remove(fault: usize) -> Result<()> {
    nft(&format!("delete table {}", table(fault)))
}

/// The part of a rule that matches what the relays of one site send to those of another.
pub fn between([from, to]: [SiteId; 2], layout: &Layout) -> String {
    let ((sources, sports), (targets, dports)) = (layout.site(from), layout.site(to));
    let [sports, dports] = [sports, dports].map(|it| format!("{}-{}", it.start, it.end - 1));
    let [sources, targets] =
        [sources, targets].map(|it| Vec::from_iter(it.iter().map(ToString::to_string)).join(", "));
    format!("ip saddr {{ {sources} }} ip daddr {{ {targets} }} udp sport {sports} udp dport {dports}")
}

pub fn nft(command: &str) -> Result<()> {
    tool("nft", command).map(drop)
}

/// Runs a `program` that changes the network, and gives what it printed.
pub fn tool(program: &str, words: &str) -> Result<String> {
    let output = Command::new(program).args(words.split_whitespace()).output();
    let output = output
        .with_context(|| format!("a cut or congestion needs {program}: install nftables and iproute2"))?;
    ensure!(
        output.status.success(),
        "{program}, which needs root, said: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
