//! SHA-256 of encoded values, one at a time or side by side.
//!
//! The rounds of one message wait for each other. With AVX-512, sixteen messages of one length take as long as six
//! do in turn. See journal/hashing-in-lanes.md.

use std::cell::Cell;

use borsh::BorshSerialize;
use commonware_cryptography::{Hasher as _, Sha256, sha256};
use smallvec::SmallVec;

use super::{Digest, HashDomain};
use crate::prefetch::prefetch;

/// How many messages the library is given at once, and the longest that are worth copying for that.
const LANES: usize = 16;
const LONGEST_IN_LANES: usize = 64 << 10;

/// The processor prefetches the rest of a longer message by itself.
const PREFETCHED: usize = 512;

thread_local! {
    /// Where the messages of one set of lanes lie side by side. It is kept, since new room would have to be cleared.
    static SLOTS: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Gathers a value's fields, since the library takes one long piece much faster than many short ones.
struct Gatherer {
    /// Present once something has not fitted.
    state: Option<Sha256>,
    pending: [u8; 128],
    length: usize,
}

impl Gatherer {
    #[inline(always)]
    fn take(&mut self, bytes: &[u8]) {
        match self.pending.get_mut(self.length..self.length + bytes.len()) {
            Some(room) => {
                copy(room, bytes);
                self.length += bytes.len();
            }
            None => self.take_long(bytes),
        }
    }

    #[inline(never)]
    fn take_long(&mut self, bytes: &[u8]) {
        let pending = &self.pending[..std::mem::take(&mut self.length)];
        self.state.get_or_insert_default().update(pending).update(bytes);
    }

    #[inline(never)]
    fn finish(&mut self) -> Digest {
        let pending = &self.pending[..self.length];
        cut(&match self.state.take() {
            None => Sha256::hash(&[pending]),
            Some(mut state) => {
                state.update(pending);
                state.finalize().1
            }
        })
    }
}

/// Hands each piece of an encoding to a function. The standard writers are not inlined.
struct Pieces<F>(F);

impl<F: FnMut(&[u8])> std::io::Write for Pieces<F> {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.0(bytes);
        Ok(())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[inline(always)]
fn visit(domain: HashDomain, value: impl BorshSerialize, piece: impl FnMut(&[u8])) {
    (domain as u8, value).serialize(&mut Pieces(piece)).expect("visiting can't fail");
}

/// Unlike `copy_from_slice`, it is inlined in every profile, so a short field takes no call.
#[inline(always)]
#[allow(clippy::manual_memcpy)]
fn copy(room: &mut [u8], piece: &[u8]) {
    for at in 0..room.len().min(piece.len()) {
        room[at] = piece[at];
    }
}

/// Writes what fits of a message into `room`, and returns its whole length.
#[inline(always)]
fn fill(room: &mut [u8], domain: HashDomain, value: impl BorshSerialize) -> usize {
    let mut length = 0;
    visit(
        domain,
        value,
        #[inline(always)]
        |piece| {
            if let Some(room) = room.get_mut(length..length + piece.len()) {
                copy(room, piece);
            }
            length += piece.len();
        },
    );
    length
}

#[inline(always)]
fn prefetch_long(piece: &[u8]) {
    if piece.len() > 64 {
        prefetch(&piece[..piece.len().min(PREFETCHED)]);
    }
}

#[inline]
fn cut(whole: &sha256::Digest) -> Digest {
    Digest(*whole.0.first_chunk().expect("SHA-256 has 32 bytes"))
}

impl Digest {
    /// Hashes the canonical encoding of `value`.
    #[inline]
    pub fn of(domain: HashDomain, value: &(impl BorshSerialize + ?Sized)) -> Self {
        let mut gatherer = Gatherer { state: None, pending: [0; _], length: 0 };
        visit(
            domain,
            value,
            #[inline(always)]
            |piece| gatherer.take(piece),
        );
        gatherer.finish()
    }

    /// Sets each of `digests` to the hash [of](Digest::of) the value with its index.
    pub fn of_all<T: BorshSerialize>(
        domain: HashDomain,
        digests: &mut [Self],
        value: impl Fn(usize) -> T,
    ) {
        let lengths = (0..digests.len()).map(|at| (fill(&mut [], domain, value(at)), at));
        let mut order = SmallVec::<[_; 256]>::from_iter(lengths);
        order.sort_unstable_by_key(|(length, _)| *length);
        for alike in order.chunk_by(|a, b| a.0 == b.0) {
            let (length, mut rest) = (alike[0].0, alike);
            if let Some(layout) = Sha256::strided_layout(length)
                && let (least, stride) = (layout.min_width().get(), layout.stride())
                && alike.len() >= least
                && length <= LONGEST_IN_LANES
            {
                let mut slots = SLOTS.take();
                slots.resize(slots.len().max(LANES * stride), 0);
                let mut whole = [sha256::Digest([0; _]); LANES];
                while rest.len() >= least {
                    let group;
                    (group, rest) = rest.split_at(rest.len().min(LANES));
                    let slots = &mut slots[..group.len() * stride];
                    for ((_, at), slot) in group.iter().zip(slots.chunks_exact_mut(stride)) {
                        assert_eq!(fill(slot, domain, value(*at)), length);
                    }
                    rest.iter()
                        .take(LANES)
                        .for_each(|(_, at)| visit(domain, value(*at), prefetch_long));
                    Sha256::hash_strided(slots, stride, length, &mut whole[..group.len()]);
                    group.iter().zip(&whole).for_each(|((_, at), it)| digests[*at] = cut(it));
                }
                SLOTS.set(slots);
            }
            rest.iter().for_each(|(_, at)| digests[*at] = Self::of(domain, &value(*at)));
        }
    }
}
