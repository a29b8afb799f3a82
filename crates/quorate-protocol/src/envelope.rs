//! A record's plaintext: the value, the name, the name's length, a delete flag and the format.
//!
//! The value comes first so that a read can hand over the decrypted buffer without moving it. A
//! delete is as long as a write of an empty value, so servers can't tell the two apart.

use crate::error::Reason;
use crate::record::{MAX_NAME, MAX_VALUE};

const FORMAT: u8 = 1;
const TRAILER: usize = 4;

/// A key's name and its value, which is `None` after a delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope<'a> {
    /// The key's name.
    pub name: &'a [u8],
    /// Its value.
    pub value: Option<&'a [u8]>,
}

impl<'a> Envelope<'a> {
    /// The caller has checked the name's length.
    pub fn encode(self) -> Vec<u8> {
        let [low, high] = (self.name.len() as u16).to_le_bytes();
        let trailer = [low, high, self.value.is_none().into(), FORMAT];
        [self.value.unwrap_or_default(), self.name, &trailer].concat()
    }

    /// Reads a plaintext, unless no client may write it.
    pub fn decode(plaintext: &'a [u8]) -> Option<Self> {
        let (body, &[low, high, deleted, format]) = plaintext.split_last_chunk::<TRAILER>()?;
        let name_length = u16::from_le_bytes([low, high]).into();
        let (value, name) = body.split_at(body.len().checked_sub(name_length)?);
        match (format, deleted, value) {
            _ if name.len() > MAX_NAME || value.len() > MAX_VALUE => None,
            (FORMAT, 0, _) => Some(Self { name, value: Some(value) }),
            (FORMAT, 1, []) => Some(Self { name, value: None }),
            _ => None,
        }
    }
}

/// The value of `name`, given its record's plaintext if it has a record.
pub fn value<'a>(name: &[u8], found: Option<&'a [u8]>) -> Result<Option<&'a [u8]>, Reason> {
    let Some(plaintext) = found else { return Ok(None) };
    let envelope = Envelope::decode(plaintext).filter(|envelope| envelope.name == name);
    Ok(envelope.ok_or(Reason::Malformed)?.value)
}

/// Like [`value`], but reuses the buffer.
pub fn into_value(name: &[u8], found: Option<Vec<u8>>) -> Result<Option<Vec<u8>>, Reason> {
    let length = value(name, found.as_deref())?.map(<[u8]>::len);
    Ok(found.zip(length).map(|(mut plaintext, length)| {
        plaintext.truncate(length);
        plaintext
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_format_is_pinned() {
        assert_eq!(Envelope { name: b"k", value: Some(b"vv") }.encode(), b"vvk\x01\0\0\x01");
        assert_eq!(Envelope { name: b"k", value: None }.encode(), b"k\x01\0\x01\x01");
    }

    #[test]
    fn a_delete_is_as_long_as_an_empty_value_and_reads_differently() {
        let [deleted, empty] = [None, Some(&b""[..])].map(|v| Envelope { name: b"k", value: v });
        assert_eq!(deleted.encode().len(), empty.encode().len());
        assert_eq!(into_value(b"k", Some(deleted.encode())), Ok(None));
        assert_eq!(into_value(b"k", Some(empty.encode())), Ok(Some(vec![])));
    }

    /// A backup that held one could not be restored past it.
    #[test]
    fn what_no_client_may_write_is_not_read() {
        let reads = |name, value| {
            let (name, value) = (vec![0; name], vec![0; value]);
            Envelope::decode(&Envelope { name: &name, value: Some(&value) }.encode()).is_some()
        };
        assert!(reads(MAX_NAME, MAX_VALUE));
        assert!(!reads(MAX_NAME + 1, 0) && !reads(0, MAX_VALUE + 1));
    }

    #[test]
    fn other_names_and_formats_are_refused() {
        let other = Envelope { name: b"other", value: Some(b"v") }.encode();
        for bad in [&other[..], b"", b"k\x01\0\0\x02", b"k\x09\0\0\x01", b"vk\x01\0\x01\x01"] {
            assert_eq!(value(b"k", Some(bad)), Err(Reason::Malformed));
        }
    }
}
