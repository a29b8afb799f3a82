//! Remembers whose lists have caused gets in vain, so that later rounds wait for other members' lists.
//!
//! A liar among the first 2f+1 lists can dispute any id, and so have its value read in every round. Suspicion
//! confirms nothing. At worst it makes rounds wait for the slowest honest list, as silent liars can anyway.

use std::collections::BTreeMap;

use quorate_engine::listing::Witnesses;
use quorate_protocol::map::GroupId;

use super::views::Lists;

/// A get counts once more for each so many bytes, which take about as long.
const BYTES_A_GET: usize = 1 << 10;

/// The most gets that each member has caused in vain in one round.
#[derive(Clone, Debug, Default)]
pub(super) struct Suspects(BTreeMap<GroupId, BTreeMap<Witnesses, u64>>);

impl Suspects {
    /// Notes a get of so many bytes which changed nothing, and which these members' lists differed from.
    pub(super) fn note(&mut self, group: GroupId, members: Witnesses, bytes: usize) {
        let each = (0..Witnesses::BITS).map(|place| members & 1 << place).filter(|it| *it != 0);
        let own = self.0.entry(group).or_default();
        each.for_each(|it| *own.entry(it).or_default() += 1 + (bytes / BYTES_A_GET) as u64);
    }

    /// Takes in those of a round that have caused more than `few`. Honest members differ while writes are under way.
    pub(super) fn add(&mut self, round: Self, few: u64) {
        for (group, members) in round.0 {
            for (member, gets) in members.into_iter().filter(|it| it.1 > few) {
                let most = self.0.entry(group).or_default().entry(member).or_default();
                *most = gets.max(*most);
            }
        }
    }

    /// How many gets a round risks if it goes on with these lists.
    pub(super) fn at_risk(&self, group: GroupId, lists: &Lists) -> u64 {
        let Some(own) = self.0.get(&group) else { return 0 };
        let all = own.keys().fold(0, |all, member| all | member);
        let finished = own.iter().filter(|(member, _)| lists.finished & *member != 0);
        if lists.is_quorum(!all) { 0 } else { finished.map(|it| *it.1).sum() }
    }

    /// Forgets those that a round has had to go on with. The member that it waited for may be the liar.
    pub(super) fn acquit(&mut self, group: GroupId, lists: &Lists) {
        if self.at_risk(group, lists) > 0 {
            self.0.entry(group).or_default().retain(|member, _| lists.finished & member == 0);
        }
    }

    /// Those for the next increment. Each counts half, so that an honest member that once lagged is soon forgotten.
    pub(super) fn halved(mut self, few: u64) -> Self {
        self.0.values_mut().flat_map(BTreeMap::values_mut).for_each(|gets| *gets /= 2);
        self.0.values_mut().for_each(|own| own.retain(|_, gets| *gets > few));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FEW: u64 = 256;

    fn lists(finished: Witnesses) -> Lists {
        Lists { quorum: 3, finished, ..Lists::default() }
    }

    /// The first member has disputed one large value, and the second some small ones.
    fn suspects() -> Suspects {
        let (mut all, mut round) = (Suspects::default(), Suspects::default());
        round.note(0, 1, 999 * BYTES_A_GET);
        (0..FEW).for_each(|_| round.note(0, 2, 300));
        all.add(round, FEW);
        all
    }

    #[test]
    fn only_a_quorum_that_needs_a_suspect_is_a_risk() {
        let risks = [0b0111, 0b1110, 0b1111].map(|it| suspects().at_risk(0, &lists(it)));
        assert_eq!((risks, suspects().at_risk(1, &lists(0b0111))), ([1000, 0, 0], 0));
    }

    #[test]
    fn a_liar_is_not_acquitted_by_its_silence() {
        let mut suspects = suspects();
        suspects.acquit(0, &lists(0b1110));
        suspects.acquit(0, &lists(0b1111));
        assert_eq!(suspects.at_risk(0, &lists(0b0111)), 1000);
        suspects.acquit(0, &lists(0b0111));
        assert_eq!(suspects.at_risk(0, &lists(0b0111)), 0);
    }

    #[test]
    fn suspicion_fades() {
        let once = suspects().halved(FEW);
        assert_eq!(once.at_risk(0, &lists(0b0111)), 500);
        assert_eq!(once.halved(FEW).at_risk(0, &lists(0b0111)), 0);
    }
}
