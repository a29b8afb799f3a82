//! Encodes many writes in one message: each one's *head*, and later all their ciphertexts.
//!
//! A head is a byte that says which fields follow, the ciphertext's length, and those fields. The ballot is left
//! out if it is the last write's, as most of a batch's are. The ciphertexts are decoded into one allocation.

use std::io::{Error, ErrorKind, Read, Result};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use smallvec::SmallVec;

use super::{Header, MaskedFlags, Trail, Write};
use crate::formats::ballot::Ballot;
use crate::wire::MAX_FRAME;

/// The bits of a head's first byte. The lowest two are the flags, and the highest three the trail's length.
const BALLOT: u8 = 1 << 2;
const ORIGIN: u8 = 1 << 3;
const DISCARD: u8 = 1 << 4;
const TRAIL_SHIFT: u32 = 5;

#[derive(Default)]
pub(crate) struct Encoder {
    last: Ballot,
}

impl Encoder {
    #[inline]
    pub(crate) fn head(&mut self, write: &Write, out: &mut impl std::io::Write) -> Result<()> {
        let Header { ballot, inherited_origin, discard, trail, flags } = &write.header;
        let ballot = (std::mem::replace(&mut self.last, *ballot) != *ballot).then_some(ballot);
        let fields = ballot.map_or(0, |_| BALLOT)
            | inherited_origin.map_or(0, |_| ORIGIN)
            | discard.map_or(0, |_| DISCARD)
            | (trail.len() as u8) << TRAIL_SHIFT;
        (fields | flags.0, write.ciphertext.len() as u32).serialize(out)?;
        ballot.into_iter().chain(inherited_origin).try_for_each(|it| it.serialize(out))?;
        discard.iter().try_for_each(|it| it.serialize(out))?;
        trail.iter().try_for_each(|it| it.serialize(out))
    }
}

#[derive(Default)]
pub(crate) struct Decoder {
    last: Ballot,
    lengths: SmallVec<[u32; 256]>,
}

impl Decoder {
    /// The write lacks its ciphertext until [`Decoder::finish`].
    #[inline]
    pub(crate) fn head(&mut self, reader: &mut impl Read) -> Result<Write> {
        let (fields, length) = <(u8, u32)>::deserialize_reader(reader)?;
        if fields & BALLOT != 0
            && std::mem::replace(&mut self.last, Ballot::deserialize_reader(reader)?) == self.last
        {
            return Err(Error::new(
                ErrorKind::InvalidData,
                "a write repeats the last one's ballot",
            ));
        }
        let header = Header {
            ballot: self.last,
            inherited_origin: read_if(fields & ORIGIN != 0, reader)?,
            discard: read_if(fields & DISCARD != 0, reader)?,
            trail: Trail::read(fields >> TRAIL_SHIFT, reader)?,
            flags: MaskedFlags(fields & MaskedFlags::BITS),
        };
        self.lengths.push(length);
        Ok(Write { header, ciphertext: Bytes::new() })
    }

    /// Takes the writes whose heads it has read, in that order.
    pub(crate) fn finish<'a>(
        &self,
        writes: impl Iterator<Item = &'a mut Write>,
        reader: &mut impl Read,
    ) -> Result<()> {
        let total: u64 = self.lengths.iter().copied().map(u64::from).sum();
        let mut blob = Vec::with_capacity(total.min(MAX_FRAME as u64) as usize);
        if (reader.take(total).read_to_end(&mut blob)? as u64) < total {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut blob = Bytes::from(blob);
        writes
            .zip(&self.lengths)
            .for_each(|(it, length)| it.ciphertext = blob.split_to(*length as usize));
        Ok(())
    }
}

#[inline]
fn read_if<T: BorshDeserialize>(is_present: bool, reader: &mut impl Read) -> Result<Option<T>> {
    if is_present { T::deserialize_reader(reader).map(Some) } else { Ok(None) }
}
