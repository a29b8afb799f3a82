//! Checks that readers need no writer for what was saved, even if none is left when the faults end.

use quorate_protocol::certificate::Certificate;
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::record::Key;
use quorate_protocol::time::{Micros, SECOND};

use super::user::{Kind, PATIENCE};
use super::world::World;

/// How long merges get to end with no writer.
const WAIT: Micros = 8 * SECOND;

impl World {
    /// Whether nobody has written the key, or its last write was saved by servers that can still say so.
    fn needs_no_writer(&self, key: &Key) -> bool {
        let Some(last) = self.oracle.writes.signed_from(key, Rank::ABSENT).last() else {
            return true;
        };
        let has_witnesses = |certificate: &Certificate| {
            let mut voters = certificate
                .votes
                .iter()
                .flat_map(|it| it.votes.iter())
                .map(|it| &self.servers[&(it.node.0 as usize)]);
            // A merge turns a vote into a copy, unless it can still show a whole certificate.
            let is_after = |merge| {
                self.oracle.writes.last_decided(key, |_, at| at >= merge) == last.write.rank()
            };
            voters.all(|it| !it.is_faulty() && !it.ever_harmed && is_after(it.merge_began))
        };
        let mut certificates = self.oracle.certificates.iter();
        certificates.any(|it| it.rank() == last.write.rank() && has_witnesses(it))
    }

    /// Stops every client, lets merges and changes end, and has a reader get each key that needs no writer.
    pub fn read_before_writers(&mut self) {
        let writers = 0..self.users.len();
        self.nemesis.keeps_writers_away = true;
        writers.clone().for_each(|user| self.stop_user(user));
        let keys =
            Vec::from_iter((0..self.keys.len()).filter(|it| self.needs_no_writer(&self.keys[*it])));
        if !keys.is_empty() && self.settles_within(WAIT) && self.is_settled() {
            self.env.add("calm: read before any writer", keys.len() as u64);
            let reader = self.add_reader();
            keys.into_iter().for_each(|key| self.submit(reader, key, Kind::Get, PATIENCE));
            self.demand("a reader's first gets end", Self::is_idle);
        }
        self.nemesis.keeps_writers_away = false;
        writers.for_each(|user| self.start_user(user));
    }
}
