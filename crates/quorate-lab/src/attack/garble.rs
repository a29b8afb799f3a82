//! Lies that know nothing of what a reply means, and so reach every kind, even those that answer no request.

use std::hash::BuildHasher;
use std::io::{self, Read};
use std::mem::{Discriminant, discriminant};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::FixedState;
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::Reply;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::catalog::{Attack, Lie, Need};
use super::scene::Scene;

/// Longer replies are neither kept nor edited, and no edit adds much more.
const LONGEST: usize = 16 << 10;
/// How many fields an item may have, if its list is to be padded.
const MOST_FIELDS: usize = 48;

/// An attack on every kind of reply.
pub struct Garbles(pub fn(&mut Scene, &Reply) -> Option<Lie>);

impl Attack for Garbles {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        self.0(scene, honest)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::EveryReply)
    }
}

/// Leaves out a third of the kinds. They differ for each caller and second.
pub fn omit(scene: &mut Scene, honest: &Reply) -> Option<Lie> {
    let occasion = (scene.session.key.0, scene.now.steady / SECOND, discriminant(honest));
    let dice = FixedState::with_seed(scene.props.shared_seed);
    dice.hash_one(occasion).is_multiple_of(3).then_some(Lie::Shelve)
}

/// An earlier reply of each kind, from any session.
#[derive(Default)]
pub struct Earlier(Vec<(Discriminant<Reply>, Reply)>);

/// Sends an earlier reply of any kind first.
pub fn replay(scene: &mut Scene, honest: &Reply) -> Option<Lie> {
    let (earlier, rng) = (&mut scene.props.memory.replies.0, &mut scene.props.rng);
    if is_short(honest) {
        match earlier.iter_mut().find(|(kind, _)| *kind == discriminant(honest)) {
            Some((_, kept)) if rng.random_ratio(1, 8) => kept.clone_from(honest),
            Some(_) => {}
            None => earlier.push((discriminant(honest), honest.clone())),
        }
    }
    earlier.choose(rng).map(|(_, reply)| Lie::Before(reply.clone()))
}

/// Repeats the first item of a list.
pub fn pad(scene: &mut Scene, honest: &Reply) -> Option<Lie> {
    let (Fields(fields), rng) = (Fields::of(honest)?, &mut scene.props.rng);
    let count = |at: usize| Some((at, u32::from_le_bytes(fields[at][..].try_into().ok()?)));
    let could_count = |&(at, count): &(usize, u32)| (1..fields.len() - at).contains(&(count as _));
    let (at, count) = (0..fields.len()).filter_map(count).filter(could_count).choose(rng)?;
    let (before, after) = (fields[..at].concat(), fields[at + 1..].concat());
    let padded = |item: usize, copies: u32| {
        let padding = fields[at + 1..].get(..item)?.concat().repeat(copies as usize);
        let bytes = [&before, &(count + copies).to_le_bytes()[..], &padding, &after].concat();
        borsh::from_slice::<Reply>(&bytes).ok()
    };
    // Only the decoder knows where the item ends.
    let (item, once) = (1..=MOST_FIELDS).find_map(|item| Some((item, padded(item, 1)?)))?;
    Some(Lie::instead(padded(item, scene.pick(&[1, 3, 30])).unwrap_or(once)))
}

/// Gives a few fields the values that code is likeliest to get wrong.
pub fn mutate(scene: &mut Scene, honest: &Reply) -> Option<Lie> {
    let (Fields(mut fields), rng) = (Fields::of(honest)?, &mut scene.props.rng);
    for _ in 0..rng.random_range(1..=3) {
        let at = rng.random_range(0..fields.len());
        let alike = fields.iter().filter(|it| it.len() == fields[at].len()).choose(rng)?.clone();
        let field = &mut fields[at];
        match rng.random_range(0..6) {
            0 => field.fill(0),
            1 => field.fill(u8::MAX),
            2 => field[0] = field[0].wrapping_add(1),
            3 => field[0] = field[0].wrapping_sub(1),
            4 => field[rng.random_range(0..alike.len())] ^= 1 << rng.random_range(0..8),
            _ => *field = alike,
        }
    }
    // If that has changed its shape, zeros stand for what is missing.
    let (bytes, zeros) = (fields.concat(), io::repeat(0).take(LONGEST as u64));
    Reply::deserialize_reader(&mut bytes.chain(zeros)).ok().map(Lie::instead)
}

fn is_short(reply: &Reply) -> bool {
    borsh::object_length(reply).is_ok_and(|length| length <= LONGEST)
}

/// A reply's encoding, in the pieces in which it was written. None is empty.
struct Fields(Vec<Vec<u8>>);

impl Fields {
    fn of(reply: &Reply) -> Option<Self> {
        let mut fields = is_short(reply).then_some(Self(Vec::new()))?;
        reply.serialize(&mut fields).ok().map(|()| fields)
    }
}

impl io::Write for Fields {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.extend((!bytes.is_empty()).then(|| bytes.to_vec()));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
