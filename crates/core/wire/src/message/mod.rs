//! How messages are encoded, other than on the packet path: a version byte, then Postbag's "slim" format.
//!
//! A field is known by its position, and each struct begins with its number of fields and its length. So a field can
//! be added at the end of any struct or struct variant, however deeply nested: an older reader skips it, and a newer
//! reader takes its `#[serde(default)]` when it is absent. Tuples and tuple variants can't grow.

mod reader;
mod writer;

use postbag::cfg::Slim;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::reader::Reader;
use self::writer::Writer;

/// Leads every message. It changes only if old and new readers can no longer understand each other.
const VERSION: u8 = 1;

/// The bytes that are allocated for a message at first: enough for most that carry a ticket.
const USUAL_LENGTH: usize = 256;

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
    let mut writer = Writer(Vec::with_capacity(USUAL_LENGTH));
    writer.0.push(VERSION);
    match message.serialize(&mut writer) {
        Ok(()) => writer.0,
        Err(_) => encode_by_postbag(message),
    }
}

fn encode_by_postbag<T: Serialize>(message: &T) -> Vec<u8> {
    let mut bytes = vec![VERSION];
    postbag::serialize(format(), &mut bytes, message).expect("messages are plain data");
    bytes
}

/// The inverse of [`encode`]. Trailing bytes are ignored.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    let [VERSION, body @ ..] = bytes else { return Err(Malformed) };
    T::deserialize(&mut Reader::new(body))
        .or_else(|_| postbag::from_slice(format(), body).map_err(|_| Malformed))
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

    type Numbers = ((bool, u8, u16, u32, u64), (i8, i16, i32, i64), (f32, f64));

    #[derive(Serialize, Deserialize)]
    enum Shape {
        Unit,
        Newtype(Option<Numbers>),
        Tuple(String, [u8; 3], ()),
        Struct {
            bytes: Vec<u8>,
            inner: Vec<Shape>,
            #[serde(default, skip_serializing_if = "Option::is_none")]
            address: Option<std::net::SocketAddr>,
        },
    }

    /// Whether the quick reader takes these `bytes`. If it does, Postbag must read the same from them.
    fn is_read_quickly<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
        let Ok(quick) = T::deserialize(&mut Reader::new(&bytes[1..])) else { return false };
        assert_eq!(encode(&quick), encode(&postbag::from_slice::<T, false>(format(), &bytes[1..]).unwrap()));
        true
    }

    /// The lengths cover each size of a length field, the one that is escaped, and the first chunk's end.
    #[test]
    fn the_quick_writer_and_reader_agree_with_postbag_at_every_length() {
        for length in (0..300).chain(16_370..16_390).chain(65_520..65_540) {
            let inner = vec![Shape::Struct { bytes: vec![200; length], inner: Vec::new(), address: None }];
            let message = (Shape::Struct { bytes: vec![1], inner, address: None }, Old { site: 7 });
            assert_eq!(encode(&message), encode_by_postbag(&message), "{length}");
            assert!(is_read_quickly::<(Shape, Old)>(&encode(&message)) || length > 65_000, "{length}");
        }
    }

    #[test]
    fn what_the_quick_writer_declines_is_still_encoded() {
        let message = (std::collections::BTreeMap::from([(1_u8, 'é')]), u128::MAX);
        assert_eq!(decode(&encode(&message)), Ok(message));
    }

    proptest! {
        #[test]
        fn the_quick_writer_and_reader_agree_with_postbag_on_every_shape(damage: u8, numbers: Option<Numbers>, name: String, address: Option<std::net::SocketAddr>) {
            let inner = vec![Shape::Unit, Shape::Newtype(numbers), Shape::Tuple(name, [0, 128, 255], ())];
            let (message, mut writer) = (Shape::Struct { bytes: Vec::new(), inner, address }, Writer(vec![VERSION]));
            prop_assert!(message.serialize(&mut writer).is_ok());
            prop_assert_eq!(&writer.0, &encode_by_postbag(&message));
            prop_assert!(is_read_quickly::<Shape>(&writer.0));
            for (at, byte) in (1..writer.0.len()).flat_map(|at| [0, 1, 125, 128, damage].map(|byte| (at, byte))) {
                let mut damaged = writer.0.clone();
                damaged[at] = byte;
                is_read_quickly::<Shape>(&damaged);
            }
        }

        #[test]
        fn no_input_causes_a_panic(body in prop::collection::vec(prop_oneof![0..9_u8, any::<u8>()], 0..60)) {
            let bytes = [&[VERSION], &body[..]].concat();
            let _ = (decode::<Up>(&bytes), decode::<Down>(&bytes));
            let _ = (is_read_quickly::<Up>(&bytes), is_read_quickly::<Down>(&bytes));
        }
    }
}
