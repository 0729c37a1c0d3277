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

/// Comma-separated values under a line of headings. The headings may have capitals.
struct Sheet<'a> {
    path: &'a Path,
    text: &'a str,
}

impl Sheet<'_> {
    fn cities(&self) -> Result<Vec<City>, Error> {
        let mut cities: Vec<City> = Vec::new();
        for (at, [name, continent, lat, lon, weight]) in
            self.rows(["site", "continent", "lat", "lon", "weight"])?
        {
            if cities.iter().any(|city| city.name == name) {
                return Err(self.error(at, format!("\"{name}\" is listed twice"), "remove one"));
            }
            cities.push(City {
                name,
                continent,
                lat: self.number(at, &lat, -90.0, 90.0)?,
                lon: self.number(at, &lon, -180.0, 180.0)?,
                weight: self.number(at, &weight, 0.0, 1e12)?,
            });
        }
        Ok(cities)
    }

    fn rtts(&self, cities: &[City]) -> Result<Vec<Option<Span>>, Error> {
        let mut rtts = vec![None; cities.len() * cities.len()];
        for (at, [a, b, rtt]) in self.rows(["a", "b", "rtt_ms"])? {
            let find = |name: &str| {
                let unknown = || self.error(at, format!("unknown site \"{name}\""), "add it to sites.csv");
                cities.iter().position(|city| city.name == name).ok_or_else(unknown)
            };
            let (a, b) = (find(&a)?, find(&b)?);
            let rtt = Some(Span::from_millis_f64(self.number(at, &rtt, 0.0, 1e6)?));
            if rtts[a * cities.len() + b].is_some_and(|earlier| Some(earlier) != rtt) {
                return Err(self.error(
                    at,
                    "this pair is listed twice, with different times".into(),
                    "keep one row",
                ));
            }
            rtts[a * cities.len() + b] = rtt;
            rtts[b * cities.len() + a] = rtt;
        }
        Ok(rtts)
    }

    /// Each row's offset in the text, and its cells under `headings`.
    fn rows<const N: usize>(&self, headings: [&str; N]) -> Result<Vec<(usize, [String; N])>, Error> {
        let mut format = csv::ReaderBuilder::new();
        let reader =
            format.has_headers(false).flexible(true).trim(csv::Trim::All).from_reader(self.text.as_bytes());
        // Text in memory can't fail to be read.
        let mut rows = reader.into_records().flatten().filter(|row| row.iter().any(|cell| !cell.is_empty()));
        let found = rows.next().unwrap_or_default();
        let mut columns = [0; N];
        for (column, heading) in columns.iter_mut().zip(headings) {
            let remedy = format!(
                "begin the file with the line {}, and separate all cells by commas",
                headings.join(",")
            );
            let missing = || self.error(0, format!("there is no column \"{heading}\""), &remedy);
            *column = found.iter().position(|cell| cell.eq_ignore_ascii_case(heading)).ok_or_else(missing)?;
        }
        let row = |row: csv::StringRecord| {
            let at = row.position().map_or(0, |it| it.byte() as usize);
            if row.len() != found.len() {
                let problem = format!("{} cells under {} headings", row.len(), found.len());
                return Err(self.error(at, problem, "give one cell for each heading"));
            }
            Ok((at, columns.map(|column| row[column].to_owned())))
        };
        rows.map(row).collect()
    }

    fn number(&self, at: usize, cell: &str, least: f64, most: f64) -> Result<f64, Error> {
        cell.parse().ok().filter(|value| (least..=most).contains(value)).ok_or_else(|| {
            self.error(at, format!("\"{cell}\" won't do"), &format!("use a number from {least} to {most}"))
        })
    }

    fn error(&self, at: usize, problem: String, remedy: &str) -> Error {
        // A row's offset is before any empty lines that precede it.
        let start = self.text.len() - self.text[at..].trim_start_matches(['\r', '\n']).len();
        let index = self.text[..start].matches('\n').count();
        let line = self.text.lines().nth(index).map(|text| (index + 1, text.into()));
        Error { path: self.path.into(), line, problem, remedy: remedy.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cities(text: &str) -> Result<Vec<(String, f64)>, Error> {
        let cities = Sheet { path: Path::new("sites.csv"), text }.cities()?;
        Ok(cities.into_iter().map(|city| (city.name, city.lat)).collect())
    }

    #[test]
    fn a_pair_may_be_listed_twice_only_with_one_time() {
        let sheet = |text| Sheet { path: Path::new("any.csv"), text };
        let cities = sheet("site,continent,label,lat,lon,weight\na,europe,A,1,1,1\nb,europe,B,2,2,1")
            .cities()
            .unwrap();
        assert!(sheet("a,b,rtt_ms\na,b,10\nb,a,10").rtts(&cities).is_ok());
        assert_eq!(sheet("a,b,rtt_ms\na,b,10\nb,a,200").rtts(&cities).unwrap_err().line.unwrap().0, 3);
    }

    #[test]
    fn a_sheet_means_the_same_however_a_spreadsheet_has_saved_it() {
        let plain = "site,continent,label,lat,lon,weight\nlondon,europe,London,51.5,-0.1,1\n";
        let variants = [
            format!("\u{feff}{plain}"),
            format!("{plain},,,,,\n"),
            plain.replace("London", "\"London, UK\""),
            plain.replace("site,", "Site, "),
            plain.replace('\n', "\r\n\r\n"),
        ];
        for text in variants {
            assert_eq!(cities(&text).unwrap(), [("london".into(), 51.5)], "{text:?}");
        }
        let wrong = plain.replace('\n', "\r\n\r\n").replace("51.5", "north");
        assert_eq!(cities(&wrong).unwrap_err().line.unwrap().0, 3);
    }
}
