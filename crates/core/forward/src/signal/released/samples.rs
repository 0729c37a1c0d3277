//! Reads the samples in `tests/formats/messages`, and compares them with what today's types make of them.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Whether `now` says what `then` did. Fields may have been added, renamed or retired, but no variant or value changed.
fn agrees(then: &Value, now: &Value) -> bool {
    match (then, now) {
        (Value::Object(then), Value::Object(now)) => then.iter().all(|(name, then)| match now.get(name) {
            Some(now) => agrees(then, now),
            None => name.starts_with(char::is_lowercase),
        }),
        (Value::Array(then), Value::Array(now)) => {
            then.len() == now.len() && then.iter().zip(now).all(|(then, now)| agrees(then, now))
        }
        _ => then == now,
    }
}

/// Each line of the file has a message as JSON, a space, and its bytes in hexadecimal.
pub fn check<T: Serialize + DeserializeOwned>(name: &str) {
    let file = format!("{}/../../../tests/formats/messages/61ee3f41/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    let samples = std::fs::read_to_string(file).unwrap();
    assert!(samples.lines().count() > 1);
    for (json, hex) in samples.lines().map(|line| line.rsplit_once(' ').unwrap()) {
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let bytes: Vec<_> = (0..hex.len()).step_by(2).map(byte).collect();
        let message: T = wire::decode(&bytes).unwrap_or_else(|_| panic!("{json} is no longer understood"));
        let now = serde_json::to_value(message).unwrap();
        assert!(agrees(&serde_json::from_str(json).unwrap(), &now), "{json} is now read as {now}");
    }
}

#[test]
fn a_changed_variant_or_value_is_noticed() {
    use serde_json::json;
    let then = json!({"Attach": {"moves": 1, "old": 2}});
    assert!(agrees(&then, &json!({"Attach": {"moves": 1, "new": 0}})));
    assert!(!agrees(&then, &json!({"Leave": {"moves": 1, "old": 2}})));
    assert!(!agrees(&then, &json!({"Attach": {"moves": 2, "old": 1}})));
}
