//! A quick reader of Postbag's slim format, for the shapes that `writer` writes.
//!
//! Postbag's own reader allocates for each struct, and passes each byte through every struct around it. That was half of
//! a takeover's work. This one reads from a slice. Whatever it declines is left to Postbag, which alone refuses a message.

use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

use super::writer::{CHUNK, ESCAPED_LENGTH, Unusual};

/// No message has its parts nested more deeply.
const DEEPEST: u8 = 24;

type Read<T> = Result<T, Unusual>;

/// Takes values from the front of its bytes.
pub(super) struct Reader<'de> {
    bytes: &'de [u8],
    depth: u8,
}

/// The parts of a struct, tuple or sequence, and how many are left.
struct Parts<'a, 'de>(&'a mut Reader<'de>, usize);

impl<'de> Reader<'de> {
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { bytes, depth: 0 }
    }

    #[inline]
    fn array<const N: usize>(&mut self) -> Read<[u8; N]> {
        let (first, rest) = self.bytes.split_first_chunk().ok_or(Unusual)?;
        self.bytes = rest;
        Ok(*first)
    }

    fn flag(&mut self) -> Read<bool> {
        match self.array()? {
            [byte @ (0 | 1)] => Ok(byte == 1),
            _ => Err(Unusual),
        }
    }

    /// A number in its shortest form, seven bits to a byte.
    fn varint<T: TryFrom<u64>>(&mut self) -> Read<T> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let [byte] = self.array()?;
            let bits = u64::from(byte & 0x7f);
            if (bits << shift) >> shift != bits || byte == 0 && shift > 0 {
                break;
            }
            value |= bits << shift;
            if byte < 0x80 {
                return value.try_into().map_err(|_| Unusual);
            }
        }
        Err(Unusual)
    }

    fn zigzag<T: TryFrom<i64>>(&mut self) -> Read<T> {
        let value: u64 = self.varint()?;
        ((value >> 1) as i64 ^ -((value & 1) as i64)).try_into().map_err(|_| Unusual)
    }

    /// Bytes that follow their length.
    fn counted(&mut self) -> Read<&'de [u8]> {
        let length = self.varint()?;
        self.bytes.split_off(..length).ok_or(Unusual)
    }

    fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        if self.depth == DEEPEST {
            return Err(Unusual);
        }
        self.depth += 1;
        let value = read(self);
        self.depth -= 1;
        value
    }
}

/// Defines the methods for values that have no parts.
macro_rules! scalars {
    ($reader:ident: $($method:ident => $visit:ident($value:expr);)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
            let $reader = self;
            visitor.$visit($value)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Reader<'de> {
    type Error = Unusual;

    scalars! { reader:
        deserialize_bool => visit_bool(reader.flag()?);
        deserialize_u8 => visit_u8(u8::from_le_bytes(reader.array()?));
        deserialize_i8 => visit_i8(i8::from_le_bytes(reader.array()?));
        deserialize_u16 => visit_u16(reader.varint()?);
        deserialize_u32 => visit_u32(reader.varint()?);
        deserialize_u64 => visit_u64(reader.varint()?);
        deserialize_i16 => visit_i16(reader.zigzag()?);
        deserialize_i32 => visit_i32(reader.zigzag()?);
        deserialize_i64 => visit_i64(reader.zigzag()?);
        deserialize_f32 => visit_f32(f32::from_le_bytes(reader.array()?));
        deserialize_f64 => visit_f64(f64::from_le_bytes(reader.array()?));
        deserialize_string => visit_string(str::from_utf8(reader.counted()?).map_err(|_| Unusual)?.to_owned());
        deserialize_byte_buf => visit_byte_buf(reader.counted()?.to_vec());
    }

    serde::forward_to_deserialize_any!(i128 u128 char str bytes map unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Read<V::Value> {
        Err(Unusual)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        if self.flag()? { self.nested(|reader| visitor.visit_some(reader)) } else { visitor.visit_none() }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Read<V::Value> {
        self.nested(|reader| visitor.visit_newtype_struct(reader))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        let length = self.varint()?;
        if length == ESCAPED_LENGTH && self.varint::<usize>()? != length {
            return Err(Unusual);
        }
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Read<V::Value> {
        self.nested(|reader| visitor.visit_seq(Parts(reader, length)))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Read<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Read<V::Value> {
        let (fields, bytes) = (self.varint()?, self.counted()?);
        if bytes.len() >= CHUNK {
            return Err(Unusual);
        }
        Reader { bytes, depth: self.depth }.deserialize_tuple(fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Read<V::Value> {
        self.nested(|reader| visitor.visit_enum(reader))
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_, 'de> {
    type Error = Unusual;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Read<Option<T::Value>> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.1.min(self.0.bytes.len()))
    }
}

impl<'de> de::EnumAccess<'de> for &mut Reader<'de> {
    type Error = Unusual;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Read<(T::Value, Self)> {
        Ok((seed.deserialize(self.varint::<u32>()?.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'de> {
    type Error = Unusual;

    fn unit_variant(self) -> Read<()> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Read<T::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Read<V::Value> {
        de::Deserializer::deserialize_tuple(self, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&'static str], visitor: V) -> Read<V::Value> {
        de::Deserializer::deserialize_struct(self, "", fields, visitor)
    }
}
