//! Assigns site ids, which must never change, and chooses each site's neighbours.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use wire::{Directory, Site, SiteId, Span};

use super::Options;
use super::hosts::Host;
use crate::Problem;
use crate::document::{self, Document};

/// How far light gets in a millisecond, in a cable 1.5 times as long as the great circle.
const KM_PER_MS: f64 = 135.5;

/// Holds the id after the highest that a site has had, once that site is no longer in the directory.
const NEXT_SITE_FILE: &str = "next-site-id";

fn after_the_last(directory: &Directory) -> u8 {
    directory.sites.keys().last().map_or(0, |last| last.0.wrapping_add(1))
}

/// Remembers the ids of the sites in `old` that the `new` directory no longer shows to have been used.
pub(super) fn note_removed(old: &Directory, new: &Directory, out: &Path) -> Result<(), Problem> {
    let next = next_id(old, out);
    match next > after_the_last(new) {
        true => document::write_text(&out.join(NEXT_SITE_FILE), &format!("{next}\n")),
        false => Ok(()),
    }
}

fn next_id(old: &Directory, out: &Path) -> u8 {
    let recorded =
        fs::read_to_string(out.join(NEXT_SITE_FILE)).ok().and_then(|text| text.trim().parse().ok());
    recorded.unwrap_or(0).max(after_the_last(old))
}

/// The next version of the directory `old`, with the sites of `hosts` and no relays yet.
pub(super) fn sites(
    list: &Document,
    hosts: &[Host],
    old: &Directory,
    options: &Options,
    out: &Path,
) -> Result<Directory, Problem> {
    let mut directory = Directory {
        sites: BTreeMap::new(),
        link_rate: options.link_rate.unwrap_or(old.link_rate),
        ..old.clone()
    };
    // Tokens and LSAs may still name a removed site, so its id is reused last.
    let next = next_id(old, out);
    let mut unused =
        (0..=u8::MAX).map(|n| SiteId(n.wrapping_add(next))).filter(|id| !old.sites.contains_key(id));
    for host in hosts {
        let id =
            directory.site_named(&host.site).or_else(|| old.site_named(&host.site)).or_else(|| unused.next());
        let id =
            id.ok_or_else(|| list.problem_at(host.line.clone(), "there are over 256 sites", "merge some"))?;
        let known = old.sites.get(&id).map(|site| site.position).or(options.atlas.get(&host.site).copied());
        let site = directory.sites.entry(id).or_insert_with(|| Site {
            position: known.unwrap_or_default(),
            ..Site::new(&host.site, BTreeMap::new())
        });
        site.position = host.position.unwrap_or(site.position);
    }
    let remains =
        |(a, b): &(SiteId, SiteId)| directory.sites.contains_key(a) && directory.sites.contains_key(b);
    directory.links.retain(|link, _| remains(link));
    directory.prices.retain(|link, _| remains(link));
    directory.risks.values_mut().for_each(|links| links.retain(remains));
    directory.risks.retain(|_, links| !links.is_empty());
    Ok(directory)
}

/// Gives each site its neighbours, with latencies estimated from the sites' positions. Those that it had in the
/// `old` directory stay at the end of its list, since credentials name their edges.
pub(super) fn choose_neighbours(directory: &mut Directory, old: &Directory) {
    let positions: BTreeMap<_, _> = directory.sites.iter().map(|(&id, site)| (id, site.position)).collect();
    let km = |a, b| wire::distance_km(positions[&a], positions[&b]);
    directory.choose_neighbours(|a, b| Span::from_millis_f64(km(a, b) / KM_PER_MS));
    for (id, site) in &mut directory.sites {
        for former in old.sites.get(id).into_iter().flat_map(|old| &old.neighbours) {
            if positions.contains_key(former) && !site.neighbours.contains(former) {
                site.neighbours.push(*former);
            }
        }
    }
}
