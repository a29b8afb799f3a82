//! Liars keep no state. They see everything, and can show anything that was ever signed.

use crate::feed::Page;
use crate::formats::*;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Silent,
    /// They vote for clients, and say nothing to peers.
    Hiding,
    /// They vote for clients, and tell peers that they hold nothing.
    Denying,
    /// They tell each replica that whatever it holds is final, and that there is nothing else.
    Flattering,
    /// They show the latest decided write, unless it could have been dropped.
    Truthful,
    /// They show any write, and give receipts for any batch.
    Replaying,
}

impl World {
    fn false_standing(member: Member) -> Standing {
        Standing { member, seal: Ballot::MAX, watermark: Ballot::MAX, ..Standing::default() }
    }

    pub fn false_answer(liar: Member, top: Top) -> Answer {
        Answer { from: Self::false_standing(liar), top, state: State::Final }
    }

    fn any_write(&mut self, key: Key) -> Top {
        let back = self.random.pick(&[2, 4, 16]);
        self.history[key].signed.iter().copied().nth_back(self.random.below(back))
    }

    fn true_top(&self, key: Key) -> Top {
        let is_kept =
            |write: &Write| !self.replicas.iter().any(|it| it.disk.horizon.has_passed(*write));
        self.history[key].decided.last().copied().filter(is_kept)
    }

    pub fn lie_to_client(&mut self, liar: Member, key: Key) -> Option<Answer> {
        let top = match self.conduct {
            Conduct::Silent => return None,
            Conduct::Replaying => self.any_write(key),
            _ => self.history[key].decided.last().copied(),
        };
        Some(Self::false_answer(liar, top))
    }

    pub fn lie_in_lookup(&mut self, liar: Member, asker: Member, key: Key) -> Option<Answer> {
        let top = match self.conduct {
            Conduct::Silent | Conduct::Hiding => return None,
            Conduct::Denying => None,
            Conduct::Truthful => self.true_top(key),
            Conduct::Flattering => self.replicas[asker].top(key),
            Conduct::Replaying => self.any_write(key),
        };
        Some(Self::false_answer(liar, top))
    }

    pub fn lie_in_page(&mut self, liar: Member, asker: Member) -> Option<Page> {
        let key = self.random.below(self.history.len());
        let (batches, listed) = match self.conduct {
            Conduct::Silent | Conduct::Hiding => return None,
            Conduct::Denying | Conduct::Truthful => (Vec::new(), None),
            Conduct::Flattering => {
                (self.replicas[asker].open().map(|(_, it)| it.ballot).collect(), None)
            }
            Conduct::Replaying => (vec![ballot_of(self.any_write(key))], self.any_write(key)),
        };
        let receipts =
            batches.into_iter().map(|batch| Receipt { batch, accepted: Bitmap::MAX }).collect();
        Some(Page {
            cursor: None,
            from: Self::false_standing(liar),
            receipts,
            listed: Vec::from_iter(listed),
            ends_listing: true,
        })
    }
}
