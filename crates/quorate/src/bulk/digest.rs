//! Stands for a key and what it holds, so that jobs can compare many without keeping their values.

use quorate_client::{Content, Entry};
use sha2::{Digest as _, Sha256};

/// It is not keyed, so it must stay in memory.
pub(super) type Digest = [u8; 32];

pub(super) fn of(name: &[u8], content: Content<&[u8]>) -> Digest {
    let mut hash = Sha256::new();
    let head = (name, content.kind, content.deadline);
    hash.update(borsh::to_vec(&head).expect("writing to memory can't fail"));
    hash.chain_update(content.bytes).finalize().into()
}

pub(super) fn of_entry(Entry { name, kind, value, deadline }: &Entry) -> Digest {
    of(name, Content { kind: *kind, deadline: *deadline, bytes: value })
}
