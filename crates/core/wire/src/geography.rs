//! Choices that rest on where sites are: how far apart they lie, and which cell stores a call's messages.

use crate::{CallId, CellId, Directory, SiteId, Span, mix};

const EARTH_RADIUS_KM: f64 = 6_371.0;

/// The speed of light in glass fibre.
const KM_PER_MS: f64 = 205.0;

/// Cells that are no farther than the nearest plus this share its calls. It is about 15 ms of round trip.
const REGION_KM: f64 = 1_000.0;

/// The great-circle distance between two positions, each in degrees north and east, by the haversine formula.
pub fn distance_km(a: (f64, f64), b: (f64, f64)) -> f64 {
    let of = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
    let haversine = of(a.0 - b.0) + a.0.to_radians().cos() * b.0.to_radians().cos() * of(a.1 - b.1);
    2.0 * EARTH_RADIUS_KM * haversine.min(1.0).sqrt().asin()
}

impl Directory {
    /// The RTT of a straight fibre between two sites, if both have a position. Zero north and zero east is none.
    pub fn light_round_trip(&self, a: SiteId, b: SiteId) -> Option<Span> {
        let position = |site| Some(self.sites.get(&site)?.position).filter(|&it| it != (0.0, 0.0));
        Some(Span((2_000.0 * distance_km(position(a)?, position(b)?) / KM_PER_MS) as u64))
    }

    /// The cell for a new call that is placed from `home`: one of the nearest, by rendezvous hashing. A cell is taken
    /// to be where its first proxy is.
    ///
    /// Only the backend chooses. Both tokens name the cell, so no change of the directory moves a call.
    pub fn cell_for(&self, home: SiteId, call: CallId) -> Option<CellId> {
        let position = |site| Some(self.sites.get(&site)?.position);
        let here = position(home);
        let km = |cell: &CellId| {
            let there = self.cells[cell].proxies.first().and_then(|proxy| position(proxy.site));
            here.zip(there).map_or(f64::INFINITY, |(here, there)| distance_km(here, there))
        };
        let open = self.cells.keys().filter(|cell| !self.retiring.contains(cell));
        let open: Vec<_> = open.map(|cell| (km(cell), *cell)).collect();
        let nearest = open.iter().map(|&(km, _)| km).reduce(f64::min)?;
        let near = open.into_iter().filter(|&(km, _)| km <= nearest + REGION_KM);
        near.map(|(_, cell)| self.present_number(cell)).max_by_key(|cell| mix(call.0, cell.0.into()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::{Cell, Rate, RelayId, Site};

    #[test]
    fn calls_are_shared_by_the_cells_of_their_region_and_go_to_no_other() {
        let [london, paris, sydney, singapore] = [(51.5, -0.1), (48.9, 2.3), (-33.9, 151.2), (1.4, 103.8)];
        let site = |position| Site { position, ..Site::new("", BTreeMap::new()) };
        let sites = (0..).map(SiteId).zip([london, paris, sydney, singapore].map(site)).collect();
        let mut directory = Directory::new(sites, Rate::ZERO);
        assert_eq!(directory.cell_for(SiteId(0), CallId(1)), None);

        let cell_at = |site| Cell { proxies: vec![RelayId { site: SiteId(site), index: 0 }] };
        directory.cells = (0..3).map(|site| (CellId(site.into()), cell_at(site))).collect();
        let used = |home| -> BTreeSet<_> {
            (0..50).flat_map(|call| directory.cell_for(SiteId(home), CallId(call))).map(|it| it.0).collect()
        };
        assert_eq!([0, 2, 3].map(used), [[0, 1].into(), [2].into(), [2].into()]);

        directory.retiring = [CellId(0), CellId(2)].into();
        assert!((0..50).all(|call| directory.cell_for(SiteId(0), CallId(call)) == Some(CellId(1))));
    }
}
