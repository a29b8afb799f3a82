//! Reads the texts that Redis's `cjson` takes for JSON, which no strict parser does.
//!
//! A string may hold any bytes, a number has any of C's forms, and a zero byte ends the text.

use mlua::{Lua, Value};
use serde::de::value::Error;
use serde::de::{DeserializeSeed, Deserializer, Error as _, MapAccess, SeqAccess, Visitor};

use crate::meter::{Meter, Stop};

pub(super) struct Parser<'a> {
    lua: &'a Lua,
    meter: &'a Meter,
    rest: &'a [u8],
    length: usize,
}

impl<'a> Parser<'a> {
    pub(super) fn new((lua, meter): (&'a Lua, &'a Meter), text: &'a [u8]) -> Self {
        let length = match memchr::memchr(0, text) {
            // This is a sign of UTF-16, of which nothing is read.
            Some(0 | 1) => 0,
            end => end.unwrap_or(text.len()),
        };
        Self { lua, meter, rest: &text[..length], length }
    }

    pub(super) fn end(&mut self) -> Result<(), Error> {
        self.skip_spaces();
        if self.rest.is_empty() { Ok(()) } else { Err(self.expected("the end")) }
    }

    fn expected(&self, what: &str) -> Error {
        let at = self.length - self.rest.len() + 1;
        Error::custom(format_args!("Expected {what} at character {at}"))
    }

    fn take_while(&mut self, is_wanted: impl Fn(&u8) -> bool) -> &'a [u8] {
        let count = self.rest.iter().take_while(|byte| is_wanted(byte)).count();
        self.rest.split_off(..count).expect("it has so many")
    }

    fn skip_spaces(&mut self) {
        self.take_while(|byte| b" \t\r\n".contains(byte));
    }

    /// Takes this sign, if it comes next.
    fn take(&mut self, sign: u8) -> bool {
        self.skip_spaces();
        self.rest.strip_prefix(&[sign]).inspect(|rest| self.rest = rest).is_some()
    }

    /// What follows an opening quote.
    fn string(&mut self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            bytes.extend_from_slice(self.take_while(|byte| !b"\"\\".contains(byte)));
            if self.rest.split_off_first()? == &b'"' {
                return Some(bytes);
            }
            let character = match self.rest.split_off_first()? {
                &same @ (b'"' | b'\\' | b'/') => same.into(),
                b'b' => '\x08',
                b'f' => '\x0c',
                b'n' => '\n',
                b'r' => '\r',
                b't' => '\t',
                b'u' => self.escaped_character()?,
                _ => return None,
            };
            bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
        }
    }

    fn escaped_character(&mut self) -> Option<char> {
        let first = self.code_unit()?;
        char::from_u32(first.into()).or_else(|| {
            self.rest = self.rest.strip_prefix(b"\\u")?;
            char::decode_utf16([first, self.code_unit()?]).next()?.ok()
        })
    }

    fn code_unit(&mut self) -> Option<u16> {
        let append = |unit, digit: &u8| Some(unit << 4 | char::from(*digit).to_digit(16)? as u16);
        self.rest.split_off(..4)?.iter().try_fold(0, append)
    }

    /// Lua reads numbers as C does.
    fn number(&self, word: &[u8]) -> mlua::Result<Option<f64>> {
        self.lua.coerce_number(Value::String(self.lua.create_string(word)?))
    }
}

impl<'de> Deserializer<'de> for &mut Parser<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.take(b'[') {
            return visitor.visit_seq(Items { parser: self, is_first: true });
        } else if self.take(b'{') {
            return visitor.visit_map(Items { parser: self, is_first: true });
        } else if self.take(b'"') {
            return visitor
                .visit_bytes(&self.string().ok_or_else(|| self.expected("a valid string"))?);
        }
        match self.take_while(|byte| byte.is_ascii_alphanumeric() || b"+-.()_".contains(byte)) {
            b"null" => visitor.visit_unit(),
            b"true" => visitor.visit_bool(true),
            b"false" => visitor.visit_bool(false),
            [] | [b'.', ..] => Err(self.expected("a value")),
            word => {
                let number = self.number(word).inspect_err(|_| _ = self.meter.stop(Stop::Memory));
                visitor.visit_f64(number.ok().flatten().ok_or_else(|| self.expected("a value"))?)
            }
        }
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

/// Those of an array or an object.
struct Items<'a, 'b> {
    parser: &'a mut Parser<'b>,
    is_first: bool,
}

impl Items<'_, '_> {
    fn has_next(&mut self, close: u8) -> Result<bool, Error> {
        if self.parser.take(close) {
            Ok(false)
        } else if std::mem::take(&mut self.is_first) || self.parser.take(b',') {
            Ok(true)
        } else {
            Err(self.parser.expected("a comma or a closing bracket"))
        }
    }
}

impl<'de> SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        self.has_next(b']')?.then(|| seed.deserialize(&mut *self.parser)).transpose()
    }
}

impl<'de> MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        if !self.has_next(b'}')? {
            return Ok(None);
        }
        self.parser.skip_spaces();
        if !self.parser.rest.starts_with(b"\"") {
            return Err(self.parser.expected("a key"));
        }
        seed.deserialize(&mut *self.parser).map(Some)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        if !self.parser.take(b':') {
            return Err(self.parser.expected("a colon"));
        }
        seed.deserialize(&mut *self.parser)
    }
}
