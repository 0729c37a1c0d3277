//! A quick writer of Postbag's slim format, for the shapes that messages have.
//!
//! Postbag's own writer allocates twice for each struct and makes a call for each byte of a ticket. That was a fifth of
//! a takeover's work. This one writes the same bytes into one buffer, and declines whatever is [`Unusual`].

use serde::ser::{self, Impossible, Serialize};

/// A sequence of this length has it written twice, since once means that the length is unknown.
pub(super) const ESCAPED_LENGTH: usize = 125;

/// A struct of this many bytes is written in chunks.
pub(super) const CHUNK: usize = u16::MAX as usize;

/// A value that is left to Postbag: a map, a character, a sequence of unknown length or a very long struct.
#[derive(Debug, thiserror::Error)]
#[error("left to postbag")]
pub(super) struct Unusual;

impl ser::Error for Unusual {
    fn custom<T>(_: T) -> Self {
        Self
    }
}

impl serde::de::Error for Unusual {
    fn custom<T>(_: T) -> Self {
        Self
    }
}

type Written = Result<(), Unusual>;

/// Appends values to its buffer.
pub(super) struct Writer(pub Vec<u8>);

/// A struct that is being written, and the place of its length.
pub(super) struct Block<'a>(&'a mut Writer, usize);

impl Writer {
    #[inline]
    fn raw(&mut self, bytes: &[u8]) -> Written {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn varint(&mut self, mut value: u64) -> Written {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.raw(&[value as u8])
    }

    fn zigzag(&mut self, value: i64) -> Written {
        self.varint(((value << 1) ^ (value >> 63)) as u64)
    }

    fn block(&mut self, fields: usize) -> Result<Block<'_>, Unusual> {
        self.varint(fields as u64)?;
        let at = self.0.len();
        self.0.push(0);
        Ok(Block(self, at))
    }
}

impl Block<'_> {
    /// Fills in the length. One byte was left for it, which is enough for most.
    fn close(self) -> Written {
        let Self(writer, at) = self;
        let (end, length) = (writer.0.len(), writer.0.len() - at - 1);
        if length >= CHUNK {
            return Err(Unusual);
        }
        writer.0[at] = length as u8;
        if length >= 0x80 {
            writer.0[at] |= 0x80;
            writer.varint(length as u64 >> 7)?;
            let added = writer.0.len() - end;
            writer.0[at + 1..].rotate_right(added);
        }
        Ok(())
    }
}

/// Defines the methods for values that have no parts.
macro_rules! scalars {
    ($($method:ident($value:ident: $type:ty) => $how:ident($form:expr);)*) => {$(
        #[inline]
        fn $method(self, $value: $type) -> Written {
            self.$how($form)
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Writer {
    type Ok = ();
    type Error = Unusual;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Impossible<(), Unusual>;
    type SerializeStruct = Block<'a>;
    type SerializeStructVariant = Block<'a>;

    scalars! {
        serialize_bool(value: bool) => raw(&[value.into()]);
        serialize_u8(value: u8) => raw(&[value]);
        serialize_i8(value: i8) => raw(&value.to_le_bytes());
        serialize_u16(value: u16) => varint(value.into());
        serialize_u32(value: u32) => varint(value.into());
        serialize_u64(value: u64) => varint(value);
        serialize_i16(value: i16) => zigzag(value.into());
        serialize_i32(value: i32) => zigzag(value.into());
        serialize_i64(value: i64) => zigzag(value);
        serialize_f32(value: f32) => raw(&value.to_le_bytes());
        serialize_f64(value: f64) => raw(&value.to_le_bytes());
        serialize_str(value: &str) => serialize_bytes(value.as_bytes());
        serialize_unit_struct(_name: &'static str) => raw(&[]);
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_char(self, _: char) -> Written {
        Err(Unusual)
    }

    fn serialize_bytes(self, value: &[u8]) -> Written {
        self.varint(value.len() as u64)?;
        self.raw(value)
    }

    fn serialize_none(self) -> Written {
        self.raw(&[0])
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Written {
        self.raw(&[1])?;
        value.serialize(self)
    }

    fn serialize_unit(self) -> Written {
        Ok(())
    }

    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Written {
        self.varint(index.into())
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Written {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Written {
        self.varint(index.into())?;
        value.serialize(self)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Unusual> {
        let length = length.ok_or(Unusual)?;
        if length == ESCAPED_LENGTH {
            self.varint(length as u64)?;
        }
        self.varint(length as u64).map(|()| self)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Unusual> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self, Unusual> {
        Ok(self)
    }

    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Self, Unusual> {
        self.varint(index.into()).map(|()| self)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Self::SerializeMap, Unusual> {
        Err(Unusual)
    }

    fn serialize_struct(self, _: &str, fields: usize) -> Result<Block<'a>, Unusual> {
        self.block(fields)
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        index: u32,
        _: &str,
        fields: usize,
    ) -> Result<Block<'a>, Unusual> {
        self.varint(index.into())?;
        self.block(fields)
    }
}

/// Implements the traits for parts that simply follow each other.
macro_rules! unframed {
    ($($kind:ident::$method:ident),*) => {$(
        impl ser::$kind for &mut Writer {
            type Ok = ();
            type Error = Unusual;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Written {
                value.serialize(&mut **self)
            }

            fn end(self) -> Written {
                Ok(())
            }
        }
    )*};
}

unframed!(
    SerializeSeq::serialize_element,
    SerializeTuple::serialize_element,
    SerializeTupleStruct::serialize_field,
    SerializeTupleVariant::serialize_field
);

/// Implements the traits for named fields.
macro_rules! framed {
    ($($kind:ident),*) => {$(
        impl ser::$kind for Block<'_> {
            type Ok = ();
            type Error = Unusual;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, _: &'static str, value: &T) -> Written {
                value.serialize(&mut *self.0)
            }

            fn end(self) -> Written {
                self.close()
            }
        }
    )*};
}

framed!(SerializeStruct, SerializeStructVariant);
