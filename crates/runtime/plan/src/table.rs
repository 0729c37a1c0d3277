//! The table of expected calls, as a spreadsheet saves it.

use wire::{Directory, SiteId, VideoRate};

/// The most calls that a table may hold.
pub const MOST_CALLS: u64 = 20_000_000;

const COLUMNS: [&str; 5] = ["from", "to", "calls", "video_share", "video_kbps"];
const REQUIRED: usize = 3;

/// Calls of one kind that are up at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Calls {
    /// One party's home site.
    pub from: SiteId,
    /// The other's.
    pub to: SiteId,
    /// What each party sends, beside its audio.
    pub video: VideoRate,
    /// How many there are.
    pub count: u64,
}

/// What a table says.
#[derive(Debug)]
pub struct Table {
    /// Its rows, with audio and video apart.
    pub calls: Vec<Calls>,
    /// The headings of the columns that were taken for remarks.
    pub passed_over: Vec<String>,
}

/// What is wrong with a table.
#[derive(Debug, PartialEq, Eq)]
pub struct TableError {
    /// The line, from 1.
    pub line: usize,
    /// What is wrong there.
    pub what: String,
}

/// Reads values under a line of headings, separated by commas, semicolons or tabs. A title and columns of remarks are
/// passed over.
pub fn read_table(text: &str, directory: &Directory) -> Result<Table, TableError> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let is_heading = |word: &str| word.trim().trim_matches('"').eq_ignore_ascii_case(COLUMNS[0]);
    let line = text.lines().find(|line| line.split([',', ';', '\t']).any(is_heading));
    let delimiter = line.unwrap_or(&text).bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut format = csv::ReaderBuilder::new();
    format.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    // Text in memory can't fail to be read.
    let rows = format.from_reader(text.as_bytes()).into_records().flatten();
    let rows = Vec::from_iter(rows.filter(|row| row.iter().any(|cell| !cell.is_empty())));
    let error = |row: &csv::StringRecord, what| {
        // A row's offset is before any empty lines that precede it.
        let rest = text[row.position().map_or(0, |it| it.byte() as usize)..].trim_start_matches('\n');
        TableError { line: text[..text.len() - rest.len()].matches('\n').count() + 1, what }
    };

    // A sorted sheet may have rows of calls above its headings.
    let is_title = |row: &csv::StringRecord| {
        line.is_some()
            && row.iter().filter(|it| !it.is_empty()).count() < REQUIRED
            && !row.iter().any(is_heading)
    };
    let mut rows = rows.into_iter().skip_while(is_title);
    let (headings, rows) = (rows.next().unwrap_or_default(), Vec::from_iter(rows));
    let holds_row = |cell: &str| {
        let is_site = |word: &&str| find_site(word.trim(), directory).is_some();
        cell.lines().any(|line| {
            let words = Vec::from_iter(line.split(char::from(delimiter)));
            words.iter().copied().filter(is_site).count() >= 2
                && words.iter().any(|it| it.trim().parse::<f64>().is_ok())
        })
    };
    if let Some(row) = rows.iter().find(|row| row.iter().any(holds_row)) {
        return Err(error(row, "a quotation mark here makes a remark of the next row".into()));
    }
    let columns = find_columns(&headings, &rows).map_err(|what| error(&headings, what))?;
    let (mut table, mut total) = (Vec::new(), 0);
    for row in rows {
        if let Some(cell) = row
            .iter()
            .enumerate()
            .find(|(at, it)| !it.is_empty() && headings.get(*at).is_none_or(str::is_empty))
        {
            return Err(error(&row, format!("\"{}\" is under no heading", cell.1)));
        }
        let cells = columns.map(|column| column.and_then(|at| row.get(at)).unwrap_or_default());
        if columns[REQUIRED].is_some() && matches!(cells, [.., "", kbps] if !kbps.is_empty()) {
            return Err(error(&row, "video_kbps is given, but video_share is empty".into()));
        }
        if let Some([count, rest]) = split_number(&row, columns[2]).filter(|_| delimiter == b',') {
            return Err(error(
                &row,
                format!("\"{count},{rest}\" is two cells: write the number in digits alone"),
            ));
        }
        let calls = read_row(cells, directory).map_err(|what| error(&row, what))?;
        total += calls[0].count + calls[1].count;
        if total > MOST_CALLS {
            return Err(error(&row, format!("the table has over {MOST_CALLS} calls")));
        }
        table.extend(calls.into_iter().filter(|it| it.count > 0));
    }
    if table.is_empty() {
        return Err(error(&headings, "the table has no calls".into()));
    }
    let others =
        headings.iter().enumerate().filter(|&(at, it)| !it.is_empty() && !columns.contains(&Some(at)));
    Ok(Table { calls: table, passed_over: others.map(|(_, heading)| heading.into()).collect() })
}

/// The cell in this `column` and the next, if they look like one number that a thousands separator has split.
fn split_number(row: &csv::StringRecord, column: Option<usize>) -> Option<[&str; 2]> {
    let [count, rest] = [row.get(column?)?, row.get(column? + 1)?];
    (rest.len() == 3 && rest.starts_with('0') && rest.bytes().all(|it| it.is_ascii_digit()))
        .then_some([count, rest])
}

fn find_site(name: &str, directory: &Directory) -> Option<SiteId> {
    directory.site_named(name).or_else(|| directory.site_named(&name.to_lowercase()))
}

fn find_columns(
    headings: &csv::StringRecord,
    rows: &[csv::StringRecord],
) -> Result<[Option<usize>; 5], String> {
    let mut columns = [None; 5];
    for (at, heading) in headings.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
        let known = COLUMNS.iter().position(|it| it.eq_ignore_ascii_case(&heading.replace(' ', "_")));
        // One with a number, or about video, may be a known column whose heading is misspelt.
        let mut cells = rows.iter().filter_map(|row| row.get(at)).filter(|it| !it.is_empty()).peekable();
        let has_words = cells.peek().is_some() && cells.all(|it| it.starts_with(char::is_alphabetic));
        if known.is_none() && has_words && !heading.to_lowercase().contains("video") {
            continue;
        }
        let known = known.ok_or_else(|| format!("\"{heading}\" is no known heading"))?;
        if columns[known].replace(at).is_some() {
            return Err(format!("\"{heading}\" heads two columns"));
        }
    }
    match columns[..REQUIRED].iter().position(Option::is_none) {
        Some(missing) => Err(format!("there is no column \"{}\"", COLUMNS[missing])),
        None => Ok(columns),
    }
}

/// One row's calls without video, and those with it.
fn read_row([from, to, count, share, kbps]: [&str; 5], directory: &Directory) -> Result<[Calls; 2], String> {
    let site =
        |name| find_site(name, directory).ok_or_else(|| format!("the directory has no site \"{name}\""));
    let whole = |cell: &str, least: u64, most: u64| {
        let number =
            cell.strip_suffix(".0").unwrap_or(cell).parse().ok().filter(|it| (least..=most).contains(it));
        number.ok_or_else(|| {
            format!("\"{cell}\" is not a whole number from {least} to {most}, in digits alone")
        })
    };
    let (from, to, count) = (site(from)?, site(to)?, whole(count, 0, MOST_CALLS)?);
    let is_drained = |site| {
        directory.drained.has_site(site)
            || directory.relays_at(site).count() > 0 && crate::relays_in_use(directory, site) == 0
    };
    if let Some(site) = [from, to].into_iter().find(|&it| count > 0 && is_drained(it)) {
        return Err(format!(
            "{} is drained, so list its callers at the sites that take them",
            directory.site_name(site)
        ));
    }
    let video = match kbps {
        "" => VideoRate::USUAL,
        _ => VideoRate(whole(kbps, VideoRate::LEAST.0.into(), VideoRate::MOST.0.into())? as u32),
    };
    let share = match share {
        "" if kbps.is_empty() => 0.0,
        "" => 1.0,
        _ => read_share(share).ok_or_else(|| format!("\"{share}\" is not a share, such as 0.25 or 25%"))?,
    };
    let with_video = (count as f64 * share).round() as u64;
    Ok([
        Calls { from, to, video: VideoRate::NONE, count: count - with_video },
        Calls { from, to, video, count: with_video },
    ])
}

fn read_share(cell: &str) -> Option<f64> {
    let (number, whole) = cell.strip_suffix('%').map_or((cell, 1.0), |percent| (percent.trim_end(), 100.0));
    let share = number.replace(',', ".").parse::<f64>().ok()? / whole;
    (0.0..=1.0).contains(&share).then_some(share)
}

#[cfg(test)]
mod tests {
    use wire::{Rate, Site};

    use super::*;

    fn read(text: &str) -> Result<Vec<Calls>, TableError> {
        let sites = (0..)
            .map(SiteId)
            .zip(["london", "paris", "oslo"].map(|name| Site::new(name, Default::default())));
        let mut directory = Directory::new(sites.collect(), Rate::ZERO);
        directory.drained.sites.insert(SiteId(2));
        read_table(text, &directory).map(|table| table.calls)
    }

    #[test]
    fn a_table_reads_the_same_however_it_was_saved() {
        let plain = "from,to,calls,video_share\nlondon,paris,100,0.25\n";
        let calls = |video, count| Calls { from: SiteId(0), to: SiteId(1), video, count };
        for text in [
            plain,
            &plain.replace('\n', "\r\n"),
            &plain.replace('\n', "\r"),
            &plain.replace(',', "\t"),
            "\nFrom;To;Calls;Video share;\n\"London\"; paris ;100;0,25;\n;;;;",
            "Calls, from June\n\nfrom;to;calls;video_share;Remarks\nlondon;paris;100.0;0,25;up by 5%",
            "video_share,calls,to,from,video_kbps\n25 %,100,paris,london",
        ] {
            assert_eq!(
                read(text),
                Ok(vec![calls(VideoRate::NONE, 75), calls(VideoRate::USUAL, 25)]),
                "{text}"
            );
        }
    }

    #[test]
    fn an_error_names_its_line_and_its_cause() {
        for (text, line, cause) in [
            ("", 1, "no column \"from\""),
            ("from,to,calls,vidoe_share\n", 1, "vidoe_share"),
            ("from,to,calls,vidoe_share\nlondon,paris,1,none\nparis,paris,1,.5\n", 1, "vidoe_share"),
            ("london,paris,1\nfrom,to,calls\nparis,paris,1\n", 1, "no known heading"),
            ("from,to,calls,video_share,video_kbps\nlondon,paris,1,,800\n", 2, "video_share is empty"),
            ("from,to,calls,video\nlondon,paris,1,yes\n", 1, "\"video\" is no known heading"),
            (
                "from,to,calls,remarks\nlondon,paris,1,peak\nparis,paris,1,\"\nlondon,london,9,\"\n",
                3,
                "quotation mark",
            ),
            ("from,to,calls,to\n", 1, "two columns"),
            ("from,to,calls\nlondon,paris,0\n", 1, "no calls"),
            ("from,to,calls\r\n\r\nlondon,rome,1\r\n", 3, "rome"),
            ("from,to,calls\noslo,paris,0\nlondon,oslo,1\n", 3, "oslo is drained"),
            ("from,to,calls\nlondon,paris,1,000\n", 2, "under no heading"),
            ("from,to,calls,video_share,video_kbps\nlondon,paris,2,000\n", 2, "digits alone"),
            ("from,to,calls,video_share,video_kbps\nlondon,paris,2,001\n", 2, "digits alone"),
            ("from,to,calls,video_share,video_kbps\nlondon,paris,2,500\n", 2, "not a share"),
            ("from;to;calls\nlondon;paris;1.000\n", 2, "digits alone"),
            ("from,to,calls,video_share\nlondon,paris,10,25\n", 2, "not a share"),
            ("from,to,calls\nlondon,paris,20000000\nparis,paris,1\n", 3, "over 20000000"),
        ] {
            let error = read(text).unwrap_err();
            assert!(error.line == line && error.what.contains(cause), "{text}: {error:?}");
        }
    }
}
