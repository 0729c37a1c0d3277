//! How messages are encoded, other than on the packet path: a version byte, then Postbag's "slim" format.
//!
//! A field is known by its position, and each struct begins with its number of fields and its length. So a field can
//! be added at the end of any struct or struct variant, however deeply nested: an older reader skips it, and a newer
//! reader takes its `#[serde(default)]` when it is absent. Tuples and tuple variants can't grow.

use postbag::cfg::Slim;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Leads every message. It changes only if old and new readers can no longer understand each other.
const VERSION: u8 = 1;

/// Bytes that can't be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message")]
pub struct Malformed;

/// Postbag's own header is left out, since [`VERSION`] does its work.
fn format() -> Slim {
    Slim::new().with_header(false)
}

/// Encodes a message.
pub fn encode<T: Serialize>(message: &T) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    postbag::serialize(format(), &mut bytes, message).expect("messages are plain data");
    bytes
}

/// The inverse of [`encode`]. Trailing bytes are ignored.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match bytes {
        [VERSION, body @ ..] => postbag::from_slice(format(), body).map_err(|_| Malformed),
        _ => Err(Malformed),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde::Deserialize;

    use super::*;
    use crate::access::{Down, Up};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Message<Hop> {
        Route { hops: Vec<Hop>, after: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Old {
        site: u8,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        site: u8,
        #[serde(default)]
        name: String,
    }

    fn route<Hop>(hop: impl Fn(u8) -> Hop) -> Message<Hop> {
        Message::Route { hops: vec![hop(1), hop(2)], after: 300 }
    }

    #[test]
    fn old_and_new_versions_read_each_other_when_a_nested_struct_gains_a_field() {
        let old = route(|site| Old { site });
        let new = |name: &str| route(|site| New { site, name: name.into() });
        assert_eq!(decode(&encode(&old)), Ok(new("")));
        assert_eq!(decode(&encode(&new("paris"))), Ok(old));
    }

    #[test]
    fn a_message_that_is_cut_short_is_refused_even_within_an_optional_field() {
        let bytes = encode(&New { site: 1, name: "paris".into() });
        for len in 0..bytes.len() {
            assert_eq!(decode::<New>(&bytes[..len]), Err(Malformed));
            assert_eq!(decode::<Old>(&bytes[..len]), Err(Malformed));
        }
    }

    #[test]
    fn a_length_beyond_the_input_is_refused_and_not_allocated() {
        let bytes = encode(&(1_u64 << 60));
        assert_eq!(decode::<Vec<u64>>(&bytes), Err(Malformed));
        assert_eq!(decode::<String>(&bytes), Err(Malformed));
    }

    proptest! {
        #[test]
        fn no_input_causes_a_panic(body in prop::collection::vec(prop_oneof![0..9_u8, any::<u8>()], 0..60)) {
            let bytes = [&[VERSION], &body[..]].concat();
            let _ = (decode::<Up>(&bytes), decode::<Down>(&bytes));
        }
    }
}
