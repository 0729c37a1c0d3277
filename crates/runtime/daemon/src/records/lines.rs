//! A stretch in a log: a JSON object whose `kind` says what it is, so that other kinds can be added.
//!
//! The reader takes such objects as JSON Lines, or inside a relay's log of either format, whatever a log collector has
//! put before each line or wrapped it in.

use std::io::{self, BufRead};

use relay::Stretch;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tracing::info;

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
enum Line<T> {
    Stretch(T),
}

/// Every line that has a stretch has this, however often its quotes were escaped.
const MARK: &str = "stretch";

pub(super) fn write(stretch: &Stretch) {
    let json = serde_json::to_string(&Line::Stretch(stretch)).expect("a stretch is plain data");
    info!(target: "call", call = stretch.call, record = %json, "stretch ended");
}

/// Gives `take` each stretch in a `log`. Returns how many lines seem to have one that is cut short or damaged.
pub fn read_log(log: impl BufRead, mut take: impl FnMut(Stretch)) -> io::Result<usize> {
    let mut damaged = 0;
    for (number, line) in log.split(b'\n').enumerate() {
        let line = line?;
        if number == 0 && str::from_utf8(&line[..line.len().min(2)]).is_err_and(|it| it.error_len().is_some())
        {
            return Err(io::Error::other("it is compressed, or is not UTF-8"));
        }
        let line = String::from_utf8_lossy(&line);
        match find(&line) {
            Some(stretch) => take(stretch),
            None => damaged += usize::from(line.contains(MARK) && line.contains("kind")),
        }
    }
    Ok(damaged)
}

fn find(text: &str) -> Option<Stretch> {
    let start = text.find("{\"").filter(|_| text.contains(MARK))?;
    let object: Value = serde_json::Deserializer::from_str(&text[start..]).into_iter().next()?.ok()?;
    match Line::deserialize(&object) {
        Ok(Line::Stretch(stretch)) => Some(stretch),
        Err(_) => object.as_object()?.values().filter_map(Value::as_str).find_map(find),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line that this format's first version wrote. Every later version must read it.
    const SAMPLE: &str = include_str!("../../../../../tests/formats/records/stretch.jsonl");

    fn read(log: &[u8]) -> (usize, usize) {
        let mut found = 0;
        let damaged = read_log(log, |_| found += 1).unwrap();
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
        for start in [&b"\x1f\x8b\x08"[..], b"\x28\xb5\x2f\xfd", b"\xff\xfe{\0"] {
            assert!(read_log(start, drop).is_err());
        }
    }
}
