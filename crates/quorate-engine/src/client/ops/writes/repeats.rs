//! Tells a member's news from its repeats. A mistake here only delays a call, which still takes in every message.

use std::hash::{DefaultHasher, Hasher};
use std::mem::{Discriminant, discriminant};

use borsh::BorshSerialize;

use quorate_protocol::formats::messages::Tell;

/// A message differs from the last of its kind within so many bytes, or hardly ever does.
const START: usize = 192;

/// A hash of each member's last message of each kind.
#[derive(Default)]
pub(super) struct Repeats(Vec<((usize, Discriminant<Tell>), u64)>);

impl Repeats {
    pub(super) fn is_news(&mut self, place: usize, tell: &Tell) -> bool {
        let (mut start, mut hasher) = ([0; START], DefaultHasher::new());
        _ = tell.serialize(&mut &mut start[..]);
        hasher.write(&start);
        let heard = ((place, discriminant(tell)), hasher.finish());
        let is_news = !self.0.contains(&heard);
        self.0.retain(|it| it.0 != heard.0);
        self.0.push(heard);
        is_news
    }
}
