//! An admission, a stretch or a refusal in a log: a JSON object whose `kind` says what it is, so that other kinds can be added.
//!
//! The reader takes such objects as JSON Lines, or inside a relay's log of either format, whatever a log collector has
//! put before each line or wrapped it in.

use std::io::{self, BufRead};

use relay::{CallRecord, Line};
use serde::Deserialize;
use serde_json::Value;
use tracing::info;

use super::Query;

/// Every line about a call has one of these pairs of words, however often its quotes were escaped.
const MARKS: [[&str; 2]; 4] =
    [["kind", "stretch"], ["kind", "admission"], ["kind", "refusal"], ["began", "parties"]];

/// How files of bzip2, zip and 7z begin. The other compressed formats don't begin with text.
const ARCHIVES: [&[u8]; 3] = [b"BZh", b"PK\x03\x04", b"7z\xbc\xaf"];

/// Logs a `line`, and returns its object.
pub(super) fn log(line: &Line) -> String {
    let (call, json) = (line.ids().0, serde_json::to_string(line).expect("a line is plain data"));
    match line {
        Line::Admission(_) => info!(target: "call", call, record = %json, "party admitted"),
        Line::Refusal(_) => info!(target: "call", call, record = %json, "party refused"),
        _ => info!(target: "call", call, record = %json, "stretch ended"),
    }
    json
}

/// Gives `take` each line of a `log` that a `query` asks for. Returns how many more seem to be cut short or damaged.
pub fn read_log(mut log: impl BufRead, query: &Query, mut take: impl FnMut(Line)) -> io::Result<usize> {
    let start = log.fill_buf()?;
    let is_binary = str::from_utf8(&start[..start.len().min(2)]).is_err_and(|it| it.error_len().is_some());
    if is_binary || ARCHIVES.iter().any(|it| start.starts_with(it)) {
        return Err(io::Error::other("it is compressed, or is not UTF-8"));
    }
    let (mut damaged, mut bytes) = (0, Vec::new());
    while log.read_until(b'\n', &mut bytes)? > 0 {
        // It may be part of a compressed file that was joined to the log.
        let is_text = str::from_utf8(&bytes).is_ok();
        if query.may_match(&bytes) {
            let (lines, is_damaged) = find(&String::from_utf8_lossy(&bytes));
            lines.into_iter().filter(|it| query.matches(it)).for_each(&mut take);
            damaged += usize::from(is_damaged || !is_text);
        } else {
            damaged += usize::from(!is_text);
        }
        bytes.clear();
    }
    Ok(damaged)
}

fn is_marked(text: &str) -> bool {
    MARKS.iter().any(|words| words.iter().all(|it| text.contains(it)))
}

/// The lines in a `text`, and whether one more is damaged. There can be several where files were joined, since one that
/// was cut short has no last newline.
fn find(text: &str) -> (Vec<Line>, bool) {
    let (mut lines, mut is_damaged, mut broken_at, mut next) = (Vec::new(), false, None, 0);
    if !is_marked(text) {
        return (lines, false);
    }
    while let Some(start) = text[next..].find("{\"").map(|it| next + it) {
        let mut objects = serde_json::Deserializer::from_str(&text[start..]).into_iter();
        let Some(Ok(object)) = objects.next() else {
            (broken_at, next) = (broken_at.or(Some(start)), start + 1);
            continue;
        };
        next = start + objects.byte_offset();
        if let Some(line) = line_in(&object) {
            is_damaged |= broken_at.take().is_some_and(|it| is_marked(&text[it..start]));
            lines.push(line);
        }
    }
    is_damaged |= lines.is_empty() || broken_at.is_some_and(|it| is_marked(&text[it..]));
    (lines, is_damaged)
}

fn line_in(object: &Value) -> Option<Line> {
    let inner = || object.as_object()?.values().filter_map(Value::as_str).find_map(|it| find(it).0.pop());
    Line::deserialize(object).ok().or_else(|| whole_record(object)).or_else(inner)
}

/// The record in a `call ended` line of release `61ee3f41`, which listed only parties that had left.
fn whole_record(object: &Value) -> Option<Line> {
    let mut record = CallRecord::deserialize(object).ok()?;
    record.is_complete |= object.get("is_complete").is_none() && record.parties.len() == 2;
    Some(Line::Record(record.into()))
}

#[cfg(test)]
mod tests {
    use wire::UserId;

    use super::*;

    /// A line that this format's first version wrote. Every later version must read it.
    const SAMPLE: &str = include_str!("../../../../../tests/formats/records/stretch.jsonl");

    fn read(log: &[u8]) -> (usize, usize) {
        let mut found = 0;
        let damaged = read_log(log, &Query::default(), |_| found += 1).unwrap();
        (found, damaged)
    }

    #[test]
    fn a_stretch_is_found_in_either_format_of_log_and_however_that_was_collected() {
        let object = SAMPLE.trim();
        let text = format!("2027-01-08T12:00:00Z  INFO call: stretch ended call=\"0\" record={object}");
        let json = serde_json::json!({ "message": "stretch ended", "record": object }).to_string();
        let docker = serde_json::json!({ "log": format!("{json}\n"), "stream": "stderr" }).to_string();
        let later = object.replacen("\"call\"", "\"user\":\"ab\",\"call\"", 1);
        let journal = format!("Jan 08 12:00:00 host meshline[7]: {json}\r");
        let log = format!(
            "\u{feff}{object}\n{text}\n{json}\n{docker}\n{journal}\n\0\0\n{{\"kind\":\"other\"}}\n{later}"
        );
        assert_eq!(read(log.as_bytes()), (6, 0));
    }

    #[test]
    fn a_line_that_is_cut_short_is_counted_and_a_compressed_log_is_refused() {
        assert_eq!(read(format!("{}\n{SAMPLE}", &SAMPLE[..200]).as_bytes()), (1, 1));
        assert_eq!(read(&[SAMPLE.as_bytes(), b"\x1f\x8b\x08"].concat()), (1, 1));
        for start in [&b"\x1f\x8b\x08"[..], b"\x28\xb5\x2f\xfd", b"\xff\xfe{\0", b"BZh91AY", b"PK\x03\x04"] {
            assert!(read_log(start, &Query::default(), drop).is_err());
        }
    }

    #[test]
    fn a_file_that_is_cut_anywhere_hides_no_line_of_the_next() {
        let formats: [fn(&str) -> String; 3] = [
            str::to_owned,
            |object| format!("INFO call: stretch ended record={object}"),
            |object| serde_json::json!({ "record": object }).to_string(),
        ];
        let (first, second) = (find(SAMPLE).0[0].ids().0.to_owned(), "0123456789abcdef");
        for wrap in formats {
            let (torn, good) = (wrap(SAMPLE.trim()), wrap(&SAMPLE.trim().replace(&first, second)));
            let joined = |length| format!("{}{good}\n", &torn[..length]).into_bytes();
            for length in 0..=torn.len() {
                let mut found = 0;
                read_log(&joined(length)[..], &Query::of_call(second), |_| found += 1).unwrap();
                assert_eq!(found, 1, "after {}", &torn[..length]);
            }
            assert_eq!([200, torn.len()].map(|length| read(&joined(length))), [(1, 1), (2, 0)]);
        }
    }

    #[test]
    fn a_query_finds_its_user_or_call_within_its_times_in_any_wrapping() {
        let Some(Line::Stretch(mut stretch)) = find(SAMPLE).0.pop() else {
            panic!("the sample is a stretch")
        };
        stretch.user = Some(UserId::named("ada").to_string());
        let (call, admitted, ended) = (stretch.call.to_uppercase(), stretch.admitted, stretch.ended);
        let own = log(&Line::Stretch(stretch));
        let text = format!("{own}\n{}", serde_json::json!({ "record": own }));
        let count = |query: Query| {
            let mut found = 0;
            read_log(text.as_bytes(), &query, |_| found += 1).unwrap();
            found
        };
        assert_eq!(
            [
                Query::of_call(&call),
                Query::of_user(UserId(u64::from_str_radix(&call, 16).unwrap())),
                Query::of_user(UserId::named("bob"))
            ]
            .map(count),
            [2, 0, 0]
        );
        let times = [(ended, ended + 1), (ended + 1, ended + 2), (0, admitted), (0, admitted + 1)];
        let within = |(since, until)| Query {
            since: Some(since),
            until: Some(until),
            ..Query::of_user(UserId::named("ada"))
        };
        assert_eq!(times.map(within).map(count), [2, 0, 0, 2]);
    }
}
