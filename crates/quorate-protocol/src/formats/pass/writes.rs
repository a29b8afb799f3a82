//! The encoding of fetched writes, as a [column](crate::formats::write::column). Neighbours in a log mostly share their
//! signer, their signature and the upper part of their paths.

use std::borrow::Borrow;
use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::MAX_ASKED;
use crate::bounded;
use crate::crypto::{Digest, PublicKey, Signature};
use crate::formats::batch::SignedWrite;
use crate::formats::write::column::{Decoder, Encoder};
use crate::merkle::{MAX_DEPTH, Path};
use crate::record::Proof;

/// How a proof differs from the one before. Its own siblings follow, from the leaf's level upward.
#[derive(BorshSerialize, BorshDeserialize)]
struct Delta {
    signer: Option<PublicKey>,
    signature: Option<Signature>,
    sides: u16,
    own: u8,
    inherited: u8,
}

fn blank() -> Proof {
    Proof { signer: PublicKey([0; 32]), signature: Signature([0; 64]), path: Path::default() }
}

fn shared(one: &Path, other: &Path) -> usize {
    let pairs = one.siblings.iter().rev().zip(other.siblings.iter().rev());
    pairs.take_while(|(one, other)| one == other).count()
}

fn write_proof(
    Proof { signer, signature, path }: &Proof,
    last: &Proof,
    out: &mut impl Write,
) -> Result<()> {
    let inherited = shared(path, &last.path);
    let own = &path.siblings[..path.siblings.len() - inherited];
    let delta = Delta {
        signer: Some(*signer).filter(|it| *it != last.signer),
        signature: Some(*signature).filter(|it| *it != last.signature),
        sides: path.sides,
        own: own.len() as u8,
        inherited: inherited as u8,
    };
    delta.serialize(out)?;
    own.iter().try_for_each(|sibling| out.write_all(&sibling.0))
}

fn read_proof(last: &Proof, reader: &mut impl Read) -> Result<Proof> {
    let Delta { signer, signature, sides, own, inherited } = Delta::deserialize_reader(reader)?;
    let (own, inherited, upper) = (usize::from(own), usize::from(inherited), &last.path.siblings);
    if own + inherited > MAX_DEPTH || inherited > upper.len() {
        return Err(Error::new(ErrorKind::InvalidData, "a path is too long"));
    }
    let mut siblings = Vec::with_capacity(own + inherited);
    siblings.resize(own, Digest([0; 24]));
    siblings.iter_mut().try_for_each(|sibling| reader.read_exact(&mut sibling.0))?;
    siblings.extend_from_slice(&upper[upper.len() - inherited..]);
    let path = Path { sides, siblings };
    if signer == Some(last.signer)
        || signature == Some(last.signature)
        || shared(&path, &last.path) != inherited
    {
        return Err(Error::new(ErrorKind::InvalidData, "a proof repeats part of the last one"));
    }
    let (signer, signature) = (signer.unwrap_or(last.signer), signature.unwrap_or(last.signature));
    Ok(Proof { signer, signature, path })
}

pub(super) fn write<W: Borrow<SignedWrite>>(
    writes: &[Option<W>],
    out: &mut impl Write,
) -> Result<()> {
    let (mut encoder, mut last) = (Encoder::default(), &blank());
    (writes.len() as u32).serialize(out)?;
    for signed in writes {
        signed.is_some().serialize(out)?;
        if let Some(SignedWrite { write, proof }) = signed.as_ref().map(W::borrow) {
            encoder.head(write, out)?;
            write_proof(proof, std::mem::replace(&mut last, proof), out)?;
        }
    }
    writes.iter().flatten().try_for_each(|it| out.write_all(&it.borrow().write.ciphertext))
}

pub(super) fn read<W: From<SignedWrite>>(reader: &mut impl Read) -> Result<Vec<Option<W>>> {
    let (count, first) = (bounded::count(reader, MAX_ASKED)?, blank());
    let (mut decoder, mut writes) =
        (Decoder::default(), Vec::<Option<SignedWrite>>::with_capacity(count));
    for _ in 0..count {
        let last = writes.iter().rev().flatten().next().map_or(&first, |it| &it.proof);
        let is_present = bool::deserialize_reader(reader)?;
        let read = || {
            Ok::<_, Error>(SignedWrite {
                write: decoder.head(reader)?,
                proof: read_proof(last, reader)?,
            })
        };
        writes.push(is_present.then(read).transpose()?);
    }
    decoder.finish(writes.iter_mut().flatten().map(|it| &mut it.write), reader)?;
    Ok(writes.into_iter().map(|it| it.map(W::from)).collect())
}
