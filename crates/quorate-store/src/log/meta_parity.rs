//! The parity of a frame's [`Meta`](super::frame::Meta), which may be about any key, and which no peer can give back.
//!
//! It follows the meta, as a part that readers of records pass over. It holds the exclusive or of the meta's stripes,
//! and the meta's checksum. So it mends any run of bad bytes that is half as long as a stripe. A meta includes its length here.

use super::{block, checksum};

/// A meta is cut into at most so many stripes.
pub const STRIPES: usize = 16;
const NARROWEST: usize = 16;
const SUM: usize = size_of::<u32>();

fn width(meta: usize) -> usize {
    meta.div_ceil(STRIPES).max(NARROWEST)
}

/// What it adds to a meta of this length.
pub fn length(meta: usize) -> usize {
    block::PREFIX + width(meta) + SUM
}

fn fold(meta: &[u8]) -> Vec<u8> {
    let mut xor = vec![0; width(meta.len())];
    meta.chunks(xor.len()).for_each(|stripe| add(&mut xor, stripe));
    xor
}

fn add<'a>(bytes: &mut [u8], others: impl IntoIterator<Item = &'a u8>) {
    bytes.iter_mut().zip(others).for_each(|(byte, other)| *byte ^= other);
}

/// `seed` is that of the parity's own offset.
pub fn encode(meta: &[u8], seed: u64) -> Vec<u8> {
    let mut contents = fold(meta);
    contents.extend(checksum(seed, meta).to_le_bytes());
    block::aside(&contents, seed)
}

/// The stripe and the checksum of the parity that `bytes` start with, if it is sound and fits a meta of this length.
pub fn decode(meta: usize, bytes: &[u8], seed: u64) -> Option<(&[u8], u32)> {
    let (xor, sum) = block::read_aside(bytes.get(..length(meta))?, seed)?.split_last_chunk()?;
    (xor.len() == width(meta)).then_some((xor, u32::from_le_bytes(*sum)))
}

/// A copy of a frame's `body` with its meta mended, or else with the parity made anew. That is a guess, which the
/// frame's checksums must confirm. `seed` gives the seed of a place in the body.
pub fn mend(body: &[u8], seed: impl Fn(usize) -> u64) -> Option<Vec<u8>> {
    let stated = u32::from_le_bytes(*body.first_chunk()?);
    let end = |flip: u32| size_of::<u32>() + (stated ^ flip) as usize;
    // One bit of the meta's length may be wrong.
    let mut ends = [0].into_iter().chain((0..u32::BITS).map(|bit| 1 << bit)).map(end);
    let found = ends.find_map(|end| Some((end, decode(end, body.get(end..)?, seed(end))?)));
    let mut mended = body.to_vec();
    if let Some((end, (xor, sum))) = found {
        correct(&mut mended[..end], xor, |meta| checksum(seed(end), meta) == sum)?;
    } else {
        let (meta, rest) = mended.split_at_mut_checked(end(0))?;
        rest.get_mut(..length(meta.len()))?.copy_from_slice(&encode(meta, seed(meta.len())));
    }
    Some(mended)
}

/// The parity tells what is wrong in a stripe, and not in which. So each is tried, in steps of half a stripe.
fn correct(meta: &mut [u8], xor: &[u8], is_right: impl Fn(&[u8]) -> bool) -> Option<()> {
    let (mut errors, width) = (fold(meta), xor.len());
    add(&mut errors, xor);
    for start in (0..meta.len()).step_by(width / 2) {
        let errors = errors.iter().cycle().skip(start % width).take(width);
        add(&mut meta[start..], errors.clone());
        if is_right(meta) {
            return Some(());
        }
        add(&mut meta[start..], errors);
    }
    None
}
