//! Gives new sites and relays their numbers, and chooses each site's neighbours.

use std::collections::BTreeMap;
use std::path::Path;

use wire::{Directory, RelayId, SiteId, Span};

use crate::Problem;
use config::record::Record;

/// How far light gets in a millisecond, in a cable 1.5 times as long as the great circle.
const KM_PER_MS: f64 = 135.5;

/// At how many of a site's neighbours a credential names edges.
const NAMED_NEIGHBOURS: usize = 2;

/// An id for a new relay at `site`, which none of these `directories` lists, and its generation. The first has the last word
/// on sites.
///
/// The number is one that has had the fewest keys, so a site goes through all 256 before it uses one again. Relays that an
/// earlier version removed are known only by their folders, and their numbers are never used again.
pub(super) fn unused(
    site: &str,
    directories: &[(&Directory, &Record)],
    out: &Path,
) -> Result<(RelayId, u32), Problem> {
    let first = directories[0].0;
    let drafted =
        directories.iter().filter_map(|(it, _)| it.site_named(site)).find(|id| !first.sites.contains_key(id));
    let id = first.site_named(site).or(drafted).or_else(|| unused_site(directories, out));
    let id = id.ok_or_else(|| Problem::new("there are over 256 sites", "merge some"))?;
    let free = |relay: RelayId| {
        let name = format!("{site}/{}", relay.index);
        let generation = directories.iter().map(|(_, record)| record.former_keys(&name)).max()?;
        let is_taken = directories.iter().any(|(it, _)| it.member(relay).is_some())
            || generation == 0 && out.join(name.replace('/', "-")).exists();
        (!is_taken).then_some((relay, generation))
    };
    let free = || (0..=u8::MAX).filter_map(|index| free(RelayId { site: id, index }));
    let best = free().find(|it| it.1 == 0).or_else(|| free().min_by_key(|it| it.1));
    best.ok_or_else(|| Problem::new("this site has 256 relays already", "split it in two"))
}

/// Tokens and LSAs may still name a removed site, so its id is reused last.
fn unused_site(directories: &[(&Directory, &Record)], out: &Path) -> Option<SiteId> {
    let noted = super::older_folders::next_site(out);
    let used =
        directories.iter().flat_map(|(it, record)| it.sites.keys().copied().chain(record.used_sites()));
    let next = used.max().map_or(0, |last| last.0.wrapping_add(1)).max(noted.unwrap_or(0));
    let is_free = |id: &SiteId| directories.iter().all(|(it, _)| !it.sites.contains_key(id));
    (0..=u8::MAX).map(|n| SiteId(n.wrapping_add(next))).find(is_free)
}

/// The `directory` with the neighbours that suit it, by latencies that are estimated from the sites' positions.
fn chosen(directory: &Directory) -> Directory {
    let positions: BTreeMap<_, _> = directory.sites.iter().map(|(&id, site)| (id, site.position)).collect();
    let mut chosen = directory.clone();
    chosen.choose_neighbours(|a, b| {
        Span::from_millis_f64(wire::distance_km(positions[&a], positions[&b]) / KM_PER_MS)
    });
    chosen
}

/// Brings the sites' neighbours up to date with what has changed since the `old` directory. Former ones stay at the end of
/// a list, since credentials name their edges. A list that was not chosen here only gains sites, at its end: new ones, and
/// others if those that it names have lost their relays.
pub(super) fn choose_neighbours(directory: &mut Directory, old: &Directory) {
    let (before, after) = (chosen(old), chosen(directory));
    for (id, site) in directory.sites.iter_mut() {
        let (best, mut more) = (&after.sites[id], after.sites[id].neighbours.clone());
        let had: Vec<_> = site.neighbours.iter().copied().filter(|it| old.sites.contains_key(it)).collect();
        let is_edited = |was: &wire::Site| !had.starts_with(&was.neighbours) || site.spread != was.spread;
        // Only a site that is put back has a list, and is not in the old directory.
        if before.sites.get(id).map_or(!site.neighbours.is_empty(), is_edited) {
            let relays = site.neighbours.iter().filter_map(|it| Some(after.sites.get(it)?.relays.len()));
            let (empty, others): (Vec<_>, Vec<_>) = relays.partition(|&it| it == 0);
            let is_short = !empty.is_empty() && others.len() < NAMED_NEIGHBOURS;
            more.retain(|it| is_short || !old.sites.contains_key(it));
        } else {
            std::mem::swap(&mut site.neighbours, &mut more);
            site.spread = best.spread;
        }
        more.retain(|it| !site.neighbours.contains(it));
        site.neighbours.extend(more);
        site.neighbours.retain(|it| after.sites.contains_key(it));
    }
}

/// Chooses neighbours for each site that has none.
pub(super) fn fill_in_neighbours(directory: &mut Directory) {
    let best = chosen(directory);
    for (id, site) in directory.sites.iter_mut().filter(|(_, site)| site.neighbours.is_empty()) {
        (site.neighbours, site.spread) = (best.sites[id].neighbours.clone(), best.sites[id].spread);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edited_list_gains_other_sites_when_its_own_lose_their_relays() {
        let identity = wire::Identity::new(&wire::Secret([0; 32]));
        let member = wire::Member::new(([127, 0, 0, 1], 1).into(), &identity, wire::Rate::from_mbps(1e3));
        let site = |id| (SiteId(id), wire::Site::new("", [(0, member.clone())].into()));
        let mut old = Directory::new((0..5).map(site).collect(), member.rate);
        old.sites.get_mut(&SiteId(0)).unwrap().neighbours = vec![SiteId(4), SiteId(3)];
        let mut new = old.clone();
        choose_neighbours(&mut new, &old);
        assert_eq!(new.sites[&SiteId(0)].neighbours, [4, 3].map(SiteId));
        [4, 3].into_iter().for_each(|id| new.sites.get_mut(&SiteId(id)).unwrap().relays.clear());
        choose_neighbours(&mut new, &old);
        assert_eq!(new.sites[&SiteId(0)].neighbours, [4, 3, 1, 2].map(SiteId));
    }
}
