//! The slow path: a replica asks its peers about the keys that receipts did not settle.

use std::collections::BTreeSet;

use crate::formats::*;
use crate::mutation::Mutation::*;
use crate::replica::Replica;
use crate::tally::Tally;

/// How many keys share one digest of the answers that the replica expects.
const RUN: usize = 32;

impl Replica {
    pub fn begin_lookup(&mut self, cx: &Context) {
        let hinted = self.pass.sessions.values().flat_map(|it| it.hints.keys().copied());
        let overdue = self.open().filter(|(_, it)| it.ballot < self.seal).map(|(key, _)| key);
        let compared = self.pass.unchecked.iter().copied().take(cx.page_limit);
        let keys = BTreeSet::from_iter(hinted.chain(overdue).chain(compared));
        self.pass.lookup =
            keys.difference(&self.offers).map(|&key| (key, Tally::default())).collect();
        self.pass.changed.clear();
    }

    pub fn read_answers(&mut self, peer: Member, answers: &[(Key, Answer)], cx: &mut Context) {
        for run in answers.chunks(RUN) {
            let is_expected = run
                .iter()
                .all(|(key, it)| it.top == self.expected(*key) && it.state == State::Final);
            cx.meter.bytes +=
                size::DIGEST + run.len() * if is_expected { size::ID } else { size::ENTRY };
            cx.meter.probes += run.len();
        }
        let is_listing = self.pass.sessions.get(&peer).is_some_and(|it| it.listed_under.is_none());
        for &(key, answer) in answers {
            self.hear(answer.from, cx);
            self.pass.lookup.entry(key).and_modify(|tally| tally.add(answer));
            // The peer's earlier tops are lower, or can never be chosen.
            let hint = self.pass.sessions.get_mut(&peer).and_then(|it| it.hints.get_mut(&key));
            if let Some((hint, top)) = hint.zip(answer.top) {
                hint.write = top;
            }
            if let Some(write) = answer.top.filter(|_| is_listing && !cx.is(AnswersAreNotHints)) {
                self.hint(peer, write, cx);
            }
        }
    }

    fn expected(&self, key: Key) -> Top {
        let hinted =
            self.pass.sessions.values().filter_map(|it| it.hints.get(&key)).map(|hint| hint.write);
        hinted.max().or(self.top(key))
    }

    pub fn end_lookup(&mut self, cx: &mut Context) {
        for (key, mut tally) in std::mem::take(&mut self.pass.lookup) {
            if self.pass.changed.contains(&key) && !cx.is(StaleLookup) {
                continue;
            }
            if self.is_voting() {
                tally.add(self.answer(key));
            }
            if let Some(own) = self.top(key).filter(|&own| tally.is_decided(Some(own), cx)) {
                self.make_final(own, cx);
            }
            let Some((top, sealed)) = tally.best(cx) else { continue };
            let is_decided = tally.is_decided(top, cx);
            if is_decided || !self.is_voting() {
                self.take(key, top, is_decided, sealed, cx);
            } else if ballot_of(top) < sealed {
                self.offers.insert(key);
            }
            if let Some(write) = top.filter(|_| is_decided) {
                self.make_final(write, cx);
            }
        }
    }

    /// Takes a candidate that is current among 2f+1 members who have all reached the seal `sealed`.
    fn take(&mut self, key: Key, top: Top, is_decided: bool, sealed: Ballot, cx: &mut Context) {
        let outranks = |ballot| ballot <= ballot_of(top) || ballot < sealed;
        // A top that has left the table was chosen before the lookup began, so no current candidate is older.
        let may_replace =
            self.table.get(&key).is_none_or(|it| outranks(it.ballot)) || cx.is(LowersUnsealed);
        let may_hold =
            is_decided || ballot_of(top) >= self.disk.watermark || cx.is(CopiesBelowWatermark);
        if top != self.top(key) && may_replace && may_hold {
            cx.meter.bytes += top.map_or(0, |_| size::RECORD);
            self.hold(key, top, State::Copied, sealed);
        }
        self.pass.note_checked(key, self.top(key), sealed);
        for session in self.pass.sessions.values_mut() {
            let Some(hint) = session.hints.get_mut(&key) else { continue };
            (hint.allows, hint.blocks_merge) = (hint.allows.max(sealed), false);
            if outranks(hint.write.ballot) || cx.is(DismissesUnsealed) {
                session.hints.remove(&key);
            }
        }
    }
}
