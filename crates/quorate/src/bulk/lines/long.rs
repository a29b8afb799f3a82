//! The line of a list that is too long for memory, which is written and read an element at a time.

use std::cell::Cell;
use std::fmt;
use std::io::{self, BufReader, Read, Write};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use quorate_client::spooled::{Elements, ElementsWriter};
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value, json};

/// Writes the `start` of an object and then the list's field, or nothing if the list is damaged.
pub(super) fn write(elements: &Elements, start: &[u8], output: &mut impl Write) -> Result<()> {
    let mut is_text = true;
    for portion in elements.portions() {
        is_text &= portion?.iter().all(|element| str::from_utf8(element).is_ok());
    }
    output.write_all(start)?;
    let mut before = if is_text { r#","list":["# } else { r#","list_base64":["# };
    for portion in elements.portions() {
        let mut text = Vec::new();
        for element in portion? {
            text.extend(std::mem::replace(&mut before, ",").bytes());
            match is_text {
                true => serde_json::to_writer(&mut text, str::from_utf8(&element)?)?,
                false => serde_json::to_writer(&mut text, &BASE64_STANDARD.encode(element))?,
            }
        }
        output.write_all(&text)?;
    }
    Ok(output.write_all(b"]")?)
}

/// Parses a line, and spools its list's elements. In the `T`, one empty element stands for them all. It fails
/// once it has read `most` bytes since the last element.
pub(super) fn parse<T: for<'a> Deserialize<'a>>(
    line: impl Read,
    most: usize,
) -> serde_json::Result<(T, Option<Elements>)> {
    let read = Cell::new(0);
    let line = BufReader::new(Metered { line, read: &read, most });
    let mut parser = serde_json::Deserializer::from_reader(line);
    let (fields, elements) = parser.deserialize_map(Fields(&read))?;
    parser.end()?;
    Ok((serde_json::from_value(fields.into())?, elements))
}

struct Metered<'a, R> {
    line: R,
    read: &'a Cell<usize>,
    most: usize,
}

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.read.get() > self.most {
            let text = format!("the line is longer than {} MiB, besides its list", self.most >> 20);
            return Err(io::Error::other(text));
        }
        self.line.read(buffer).inspect(|count| self.read.update(|read| read + count))
    }
}

struct Fields<'a>(&'a Cell<usize>);

impl<'de> Visitor<'de> for Fields<'_> {
    type Value = (Map<String, Value>, Option<Elements>);

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON object on each line")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let (mut fields, mut elements) = (Map::new(), None);
        while let Some(name) = map.next_key::<String>()? {
            let value = if name == "list" || name == "list_base64" {
                elements = map.next_value_seed(List { read: self.0, is_text: name == "list" })?;
                json!(Vec::from_iter(elements.iter().map(|_| "")))
            } else {
                map.next_value()?
            };
            if fields.insert(name, value).is_some() {
                return Err(Error::custom("a field occurs twice"));
            }
        }
        Ok((fields, elements))
    }
}

struct List<'a> {
    read: &'a Cell<usize>,
    is_text: bool,
}

impl<'de> DeserializeSeed<'de> for List<'_> {
    type Value = Option<Elements>;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<Self::Value, D::Error> {
        parser.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for List<'_> {
    type Value = Option<Elements>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        let mut elements = ElementsWriter::new().map_err(Error::custom)?;
        while let Some(text) = list.next_element::<String>()? {
            let element = if self.is_text { Ok(text.into()) } else { BASE64_STANDARD.decode(text) };
            let element = element.map_err(|_| Error::custom("`list_base64` is not base64"))?;
            elements.push(element).map_err(Error::custom)?;
            self.read.set(0);
        }
        elements.finish().map_err(Error::custom)
    }
}
