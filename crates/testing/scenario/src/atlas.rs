//! Every city that a scenario may name, and the round trips between them.

use std::path::Path;
use std::sync::LazyLock;

use wire::Span;

use crate::error::{Error, read};
use crate::{City, modelled};

/// The built-in world, or a folder with `sites.csv` and `rtt.csv`.
#[derive(Clone, Debug)]
pub struct Atlas {
    /// Where the round trips come from, for reports.
    pub origin: String,
    /// The cities, in the order listed.
    pub cities: Vec<City>,
    rtts: Vec<Option<Span>>,
}

impl Atlas {
    /// 140 cities on six continents. Its round trips are modelled from distance, not measured.
    pub fn built_in() -> &'static Self {
        static BUILT_IN: LazyLock<Atlas> = LazyLock::new(|| {
            let sheet =
                Sheet { path: Path::new("cities.csv"), text: include_str!("../../../../data/cities.csv") };
            let cities = sheet.cities().expect("the built-in cities are well formed");
            let rtts = cities.iter().flat_map(|a| cities.iter().map(move |b| Some(modelled::rtt(a, b))));
            let origin = "built in: round trips are modelled from distance, not measured".into();
            Atlas { origin, rtts: rtts.collect(), cities }
        });
        &BUILT_IN
    }

    /// The world in `folder`, or the built-in one.
    pub fn open(folder: Option<&Path>) -> Result<Self, Error> {
        let Some(folder) = folder else { return Ok(Self::built_in().clone()) };
        let remedy = "--world takes a folder that holds sites.csv and rtt.csv";
        let (sites, rtts) = (folder.join("sites.csv"), folder.join("rtt.csv"));
        let cities = Sheet { path: &sites, text: &read(&sites, remedy)? }.cities()?;
        let rtts = Sheet { path: &rtts, text: &read(&rtts, remedy)? }.rtts(&cities)?;
        Ok(Self { origin: "round trips from a world folder".into(), cities, rtts })
    }

    /// The round trip between two of `cities`, by index, if the atlas has it.
    pub fn rtt(&self, a: usize, b: usize) -> Option<Span> {
        self.rtts[a * self.cities.len() + b]
    }
}

/// Comma-separated values under a line of headings. None of the columns that matter needs quoting.
struct Sheet<'a> {
    path: &'a Path,
    text: &'a str,
}

impl<'a> Sheet<'a> {
    fn cities(&self) -> Result<Vec<City>, Error> {
        let mut cities: Vec<City> = Vec::new();
        for (line, [name, continent, lat, lon, weight]) in
            self.rows(["site", "continent", "lat", "lon", "weight"])?
        {
            if cities.iter().any(|city| city.name == name) {
                return Err(self.error(line, format!("\"{name}\" is listed twice"), "remove one"));
            }
            cities.push(City {
                name: name.into(),
                continent: continent.into(),
                lat: self.number(line, lat, -90.0, 90.0)?,
                lon: self.number(line, lon, -180.0, 180.0)?,
                weight: self.number(line, weight, 0.0, 1e12)?,
            });
        }
        Ok(cities)
    }

    fn rtts(&self, cities: &[City]) -> Result<Vec<Option<Span>>, Error> {
        let mut rtts = vec![None; cities.len() * cities.len()];
        for (line, [a, b, rtt]) in self.rows(["a", "b", "rtt_ms"])? {
            let find = |name: &str| {
                let unknown = || self.error(line, format!("unknown site \"{name}\""), "add it to sites.csv");
                cities.iter().position(|city| city.name == name).ok_or_else(unknown)
            };
            let (a, b) = (find(a)?, find(b)?);
            let rtt = Some(Span::from_millis_f64(self.number(line, rtt, 0.0, 1e6)?));
            rtts[a * cities.len() + b] = rtt;
            rtts[b * cities.len() + a] = rtt;
        }
        Ok(rtts)
    }

    /// Each row's line index, and its cells under `headings`.
    fn rows<const N: usize>(&self, headings: [&str; N]) -> Result<Vec<(usize, [&'a str; N])>, Error> {
        let cells = |line: &'a str| line.split(',').map(|cell| cell.trim().trim_matches('"')).collect();
        let mut lines = self.text.lines().enumerate().filter(|(_, line)| !line.trim().is_empty());
        let found: Vec<&str> = lines.next().map(|(_, line)| cells(line)).unwrap_or_default();
        let mut columns = [0; N];
        for (column, heading) in columns.iter_mut().zip(headings) {
            let remedy = format!("begin the file with the line {}", headings.join(","));
            let missing = || self.error(0, format!("there is no column \"{heading}\""), &remedy);
            *column = found.iter().position(|&cell| cell == heading).ok_or_else(missing)?;
        }
        let row = |(index, line)| {
            let row: Vec<&str> = cells(line);
            if row.len() != found.len() {
                let problem = format!("{} cells under {} headings", row.len(), found.len());
                return Err(self.error(index, problem, "give one cell for each heading"));
            }
            Ok((index, columns.map(|column| row[column])))
        };
        lines.map(row).collect()
    }

    fn number(&self, line: usize, cell: &str, least: f64, most: f64) -> Result<f64, Error> {
        cell.parse().ok().filter(|value| (least..=most).contains(value)).ok_or_else(|| {
            self.error(line, format!("\"{cell}\" won't do"), &format!("use a number from {least} to {most}"))
        })
    }

    fn error(&self, index: usize, problem: String, remedy: &str) -> Error {
        let line = self.text.lines().nth(index).map(|text| (index + 1, text.into()));
        Error { path: self.path.into(), line, problem, remedy: remedy.into() }
    }
}
