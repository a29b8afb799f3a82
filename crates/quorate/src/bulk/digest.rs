//! Stands for a key and what it holds, so that jobs can compare many without keeping their values.

use quorate_client::collections::Data;
use quorate_client::spooled::Whole;
use quorate_client::{Content, Entry, Error, Kind};
use sha2::{Digest as _, Sha256};

/// It is not keyed, so it must stay in memory.
pub(super) type Digest = [u8; 32];

/// A list is hashed `by_elements`, so that spooling it changes nothing.
fn begin(name: &[u8], kind: Kind, deadline: Option<u64>, by_elements: bool) -> Sha256 {
    let head = (name, kind, deadline, by_elements);
    Sha256::new_with_prefix(borsh::to_vec(&head).expect("writing to memory can't fail"))
}

fn add(hash: Sha256, element: impl AsRef<[u8]>) -> Sha256 {
    hash.chain_update(element.as_ref().len().to_le_bytes()).chain_update(element)
}

fn of(name: &[u8], Content { kind, deadline, bytes }: Content<&[u8]>) -> Digest {
    let hash = match (kind == Kind::List).then(|| Data::decode(kind, bytes.into())) {
        Some(Some(Data::List(all))) => all.iter().fold(begin(name, kind, deadline, true), add),
        _ => begin(name, kind, deadline, false).chain_update(bytes),
    };
    hash.finalize().into()
}

pub(super) fn of_entry(entry: &Whole) -> Result<Digest, Error> {
    match entry {
        Whole::InMemory(Entry { name, kind, value, deadline }) => {
            Ok(of(name, Content { kind: *kind, deadline: *deadline, bytes: value }))
        }
        Whole::Spooled(list) => {
            let mut hash = begin(&list.name, Kind::List, list.deadline, true);
            for portion in list.elements.portions() {
                hash = portion?.iter().fold(hash, add);
            }
            Ok(hash.finalize().into())
        }
    }
}
