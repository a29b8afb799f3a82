//! What each member of a group has listed for an id, and whether that confirms the id's copy.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_engine::listing::{AllBounds, Witnesses};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::record::Fingerprint;
use smallvec::{SmallVec, smallvec};

use crate::roll::Facts;
use crate::spool::Place;

/// How many lists had begun at some moment, over all groups and maps.
pub(super) type Age = u32;
/// Some members, and the age at which their lists said something.
pub(super) type Support = (Witnesses, Age);

/// What the finished lists say of an id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Verdict {
    /// 2f+1 lack it.
    #[default]
    Absent,
    /// 2f+1 show this record.
    Agreed(Fingerprint),
    Disputed,
}

/// What the last get of an id found.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) enum Copy {
    /// No get has shown that it differs from the base. With no base, it is absent.
    #[default]
    Unchanged,
    /// It is about to be got, whatever the lists say.
    Wanted,
    Absent,
    Unreadable,
    Write {
        rank: Rank,
        origin: Ballot,
        place: Place,
    },
    /// It was not looked up, so the next get counts as a change.
    Forgotten,
}

/// The last record that some members listed for an id.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Mention {
    /// Absent if it was not looked up.
    record: Option<Fingerprint>,
    members: Witnesses,
    age: Age,
}

/// The mentions of one id. No member is in two.
#[derive(Default)]
pub(super) struct Mentions(SmallVec<[Mention; 1]>);

impl Mentions {
    pub(super) fn one(member: Witnesses, record: Fingerprint, age: Age) -> Self {
        Self(smallvec![Mention { record: Some(record), members: member, age }])
    }

    fn members(&self) -> Witnesses {
        self.0.iter().fold(0, |all, it| all | it.members)
    }

    fn add(&mut self, new: Mention) {
        match self.0.iter_mut().find(|it| (it.record, it.age) == (new.record, new.age)) {
            Some(same) => same.members |= new.members,
            None if new.members != 0 => self.0.push(new),
            None => {}
        }
    }
}

impl Facts for Mentions {
    fn absorb(&mut self, later: Self) {
        let others = !later.members();
        self.0.iter_mut().for_each(|it| it.members &= others);
        self.0.retain(|it| it.members != 0);
        later.0.into_iter().for_each(|new| self.add(new));
    }
}

impl BorshSerialize for Mentions {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u8).serialize(writer)?;
        self.0.iter().try_for_each(|it| it.serialize(writer))
    }
}

impl BorshDeserialize for Mentions {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u8::deserialize_reader(reader)?;
        (0..count).map(|_| Mention::deserialize_reader(reader)).collect::<Result<_, _>>().map(Self)
    }
}

/// All that is known of an id.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Row {
    /// The members whose lists bore out `basis` when the row was last judged, and the age then. It is first, so that
    /// the table can read it alone.
    pub(super) support: Support,
    mentions: Mentions,
    /// The verdict from before the get that made the copy.
    basis: Verdict,
    pub(super) copy: Copy,
}

impl Row {
    /// Whether no 2f+1 lists agree on it.
    pub(super) fn is_disputed(&self) -> bool {
        self.basis == Verdict::Disputed
    }

    /// The members whose lists differ from one that shows this record, or none.
    pub(super) fn dissenters(&self, record: Option<Fingerprint>) -> Witnesses {
        let same = self.mentions.0.iter().filter(|it| it.record == record);
        match record {
            Some(_) => !same.fold(0, |all, it| all | it.members),
            None => self.mentions.members(),
        }
    }

    /// Stands for a row that may exist, and is not worth looking up.
    pub(super) fn forgotten(age: Age) -> Self {
        let mentions = Mentions(smallvec![Mention { record: None, members: Witnesses::MAX, age }]);
        Self { mentions, basis: Verdict::Disputed, support: (0, age), copy: Copy::Forgotten }
    }
}

impl Facts for Row {
    fn absorb(&mut self, later: Self) {
        *self = later;
    }
}

/// The state of one group's lists in a round.
#[derive(Clone, Default)]
pub(super) struct Lists {
    pub(super) quorum: u32,
    /// The members whose lists have reached their ends in answer to requests of the round.
    pub(super) finished: Witnesses,
    /// Each member that has begun a list, with the age just after its present one began.
    pub(super) began_at: Vec<(Witnesses, Age)>,
    /// No list had begun at a later age.
    pub(super) age: Age,
    /// How many lists have begun since the last round.
    pub(super) new_lists: u32,
    /// The bounds under which each member's list last reached its end.
    pub(super) claims: Vec<AllBounds>,
    /// The era of the last restore or salvage that a member has shown.
    pub(super) recovered: Option<Era>,
}

impl Lists {
    pub(super) fn begin(&mut self, member: Witnesses, age: Age) {
        self.began_at.retain(|(other, _)| *other != member);
        self.began_at.push((member, age));
    }

    /// The members whose present lists had begun at `age`. The others may have lost what they
    /// had listed by then.
    fn current(&self, age: Age) -> Witnesses {
        self.began_at.iter().filter(|(_, began)| *began <= age).fold(0, |all, (one, _)| all | one)
    }

    pub(super) fn is_quorum(&self, members: Witnesses) -> bool {
        (members & self.finished).count_ones() >= self.quorum
    }

    /// Whether a row with this support is confirmed, if nobody has listed its id since.
    pub(super) fn upholds(&self, (members, age): Support) -> bool {
        self.is_quorum(members & self.current(age))
    }

    /// Whether 2f+1 members have listed one record anew, so that an earlier row is of little use.
    pub(super) fn shows_change(&self, fresh: &Mentions) -> bool {
        let is_relisting = self.new_lists > self.quorum / 2;
        !is_relisting && fresh.0.iter().any(|it| self.upholds((it.members, it.age)))
    }

    /// Takes `fresh` into a row, and says whether its copy is confirmed. If it is not, the caller
    /// must bring the copy up to a new get.
    ///
    /// If 2f+1 members showed a record before a get, and 2f+1 show it after, the get found that
    /// record, and nothing higher had been saved when the later lists were asked for.
    pub(super) fn judge(&self, row: &mut Row, fresh: Mentions) -> bool {
        row.mentions.absorb(fresh);
        for old in std::mem::take(&mut row.mentions).0 {
            let members = old.members & self.current(old.age);
            row.mentions.add(Mention { members, age: self.age, ..old });
        }
        let agreed = row.mentions.0.iter().find(|it| self.is_quorum(it.members));
        let lacking = !row.mentions.members();
        let (verdict, members) = match agreed {
            Some(&Mention { record: Some(record), members, .. }) => {
                (Verdict::Agreed(record), members)
            }
            _ if self.is_quorum(lacking) => (Verdict::Absent, lacking),
            _ => (Verdict::Disputed, 0),
        };
        let is_confirmed = verdict != Verdict::Disputed && verdict == row.basis;
        (row.basis, row.support) = (verdict, (members, self.age));
        is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(number: u8) -> Fingerprint {
        Fingerprint(std::array::from_fn(|_| number))
    }

    /// Four members, of which the first three have listed record 1, and a copy of that.
    fn copied() -> (Lists, Row) {
        let mut lists = Lists { quorum: 3, finished: 0b0111, age: 4, ..Lists::default() };
        (0..4).for_each(|place| lists.begin(1 << place, place + 1));
        let mut row = Row::default();
        assert!(!lists.judge(&mut row, Mentions::one(0b0111, record(1), 4)));
        assert!(lists.upholds(row.support) && lists.judge(&mut row, Mentions::default()));
        (lists, row)
    }

    #[test]
    fn a_liar_and_a_laggard_do_not_confirm_a_copy() {
        let (lists, mut row) = copied();
        assert!(!lists.judge(&mut row, Mentions::one(4, record(2), 4)));
        assert!(!lists.upholds(row.support) && !lists.judge(&mut row, Mentions::default()));
    }

    #[test]
    fn a_list_confirms_nothing_before_its_end() {
        let (lists, mut row) = copied();
        let lists = Lists { finished: 0b1011, ..lists };
        assert!(!lists.upholds(row.support) && !lists.judge(&mut row, Mentions::default()));
    }

    #[test]
    fn a_list_that_begins_again_voids_the_last() {
        let begin_again = |lists: &mut Lists| {
            lists.age = 5;
            lists.begin(4, 5);
        };
        let (mut lists, mut row) = copied();
        begin_again(&mut lists);
        assert!(!lists.upholds(row.support));
        assert!(!lists.judge(&mut row, Mentions::one(1, record(1), 5)));

        let (mut lists, mut row) = copied();
        begin_again(&mut lists);
        assert!(lists.judge(&mut row, Mentions::one(4, record(1), 5)));
    }

    #[test]
    fn a_record_that_is_agreed_only_after_its_get_is_got_again() {
        let (lists, mut row) = copied();
        assert!(!lists.judge(&mut row, Mentions::one(0b0111, record(2), 4)));
        assert!(lists.judge(&mut row, Mentions::default()));
    }

    #[test]
    fn a_member_of_a_forgotten_row_does_not_count_as_lacking_it() {
        let (lists, _) = copied();
        let mut row = Row::forgotten(4);
        lists.judge(&mut row, Mentions::one(8, record(2), 4));
        assert_eq!(row.basis, Verdict::Disputed);
    }

    #[test]
    fn a_liar_alone_costs_no_get() {
        let (lists, mut row) = copied();
        let lists = Lists { finished: 0b1111, ..lists };
        assert!(lists.judge(&mut row, Mentions::one(8, record(2), 4)));
        assert!(lists.judge(&mut Row::default(), Mentions::one(8, record(3), 4)));
    }
}
