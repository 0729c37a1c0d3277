//! Decides which site a new host is at, and where that lies. Neighbours, cells and packets' ages are worked out from the
//! position, so none is guessed.

use wire::{Directory, RelayId, distance_km};

use super::hosts::Host;
use crate::Problem;

/// The cities that need no `at=`, under the headings `site,continent,lat,lon,weight`.
const CITIES: &str = include_str!("../../../../../data/cities.csv");

/// A host's `at=` may be this far from its site's position, which is under a millisecond.
const SAME_PLACE_KM: f64 = 100.0;

/// The position of a site that has none.
const NOWHERE: (f64, f64) = (0.0, 0.0);

/// The position that the site of a new `host` has once the host is in the `directory`.
pub(super) fn position(host: &Host, directory: &Directory) -> Result<(f64, f64), Problem> {
    let name = &host.site;
    if let Some(site) = directory.site_named(name).map(|id| &directory.sites[&id]) {
        return match host.position {
            Some(given) if site.position == NOWHERE => Ok(given),
            Some(given) if distance_km(given, site.position) > SAME_PLACE_KM => Err(Problem::new(
                format!("the site `{name}` is at={},{} and not here", site.position.0, site.position.1),
                "take `at=` off this line, or give this place another name",
            )),
            _ => Ok(site.position),
        };
    }
    if let Some(other) = directory.sites.values().find(|it| plain(&it.name) == plain(name)) {
        let what = format!("`{name}` would be a second site beside `{}`", other.name);
        return Err(Problem::new(what, "spell the two alike, or make them differ by more"));
    }
    host.position.or_else(|| city(name)).ok_or_else(|| {
        let what = format!("it is not known where `{name}` is");
        Problem::new(what, "add its latitude and longitude to the site's first line, as in `at=51.5,-0.1`")
    })
}

/// A note for each site that has no position. `61ee3f41` made those without a word.
pub(super) fn without_a_position(directory: &Directory) -> impl Iterator<Item = String> {
    directory.sites.values().filter(|site| site.position == NOWHERE).map(|site| {
        format!(
            "{} has no position, so its neighbours and cells are a guess: add `at=NORTH,EAST`.",
            site.name
        )
    })
}

/// A note for each relay whose floating addresses no sibling could take over.
pub(super) fn without_an_heir(directory: &Directory) -> impl Iterator<Item = String> {
    let is_alone = |&id: &RelayId| directory.floating_from(id).iter().any(|it| it.relays.len() == 1);
    directory.relays().filter(is_alone).map(|id| {
        let name = directory.relay_name(id);
        format!("The floating addresses of {name} have NO HEIR: give some to a sibling with the same port, lanes and families.")
    })
}

/// A name without its capitals, `-` and `_`.
fn plain(name: &str) -> String {
    name.to_lowercase().replace(['-', '_'], "")
}

fn city(name: &str) -> Option<(f64, f64)> {
    let mut rows = CITIES.lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
    let row = rows.find(|row| plain(row[0]) == plain(name))?;
    Some((row[2].parse().ok()?, row[3].parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_city_has_a_position_and_a_name_of_its_own() {
        assert!(CITIES.starts_with("site,continent,lat,lon,"));
        let names = CITIES.lines().skip(1).map(|line| line.split(',').next().unwrap());
        let places =
            std::collections::BTreeSet::from_iter(names.map(|it| format!("{:?}", city(it).unwrap())));
        assert_eq!(places.len(), 140);
    }
}
