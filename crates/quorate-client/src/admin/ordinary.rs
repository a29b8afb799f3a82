//! Judges replicas by their answers to ordinary reads, which a liar can't tell from an application's.
//!
//! One answer shows nothing, since writes reach the members at different moments. So a key is read again
//! and again. A member dissents if it differs each time, while 2f+1 others keep giving one fingerprint.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Fingerprint, Id};

const LEAST_ROUNDS: u32 = 3;

/// For each key, the members that were asked and what each has said.
pub(super) type Shown = BTreeMap<Id, BTreeMap<NodeId, Fingerprint>>;

/// Each member that differs from a quorum on a key, with that quorum's fingerprint.
fn dissents(shown: &Shown, quorum: usize) -> Vec<(NodeId, Id, Fingerprint)> {
    let mut found = Vec::new();
    for (&id, answers) in shown {
        let has_quorum = |of: &&Fingerprint| {
            **of != Fingerprint::NO_ANSWER
                && answers.values().filter(|it| it == of).count() >= quorum
        };
        if let Some(&agreed) = answers.values().find(has_quorum) {
            let others = answers.iter().filter(|(_, answer)| **answer != agreed);
            found.extend(others.map(|(&node, _)| (node, id, agreed)));
        }
    }
    found
}

/// Each member and key of `ids` on which it keeps differing for `patience`. It ends as soon as none does.
pub(super) fn lasting_dissents(
    ids: &[Id],
    quorum: usize,
    patience: Duration,
    mut read: impl FnMut(&[Id]) -> Shown,
) -> Vec<(NodeId, Id)> {
    let mut lasting = dissents(&read(ids), quorum);
    let (began, mut rounds) = (Instant::now(), 1);
    while !lasting.is_empty() && (rounds < LEAST_ROUNDS || began.elapsed() < patience) {
        std::thread::sleep(patience / 10);
        let mut ids: Vec<Id> = lasting.iter().map(|(_, id, _)| *id).collect();
        ids.dedup();
        let again = dissents(&read(&ids), quorum);
        lasting.retain(|dissent| again.contains(dissent));
        rounds += 1;
    }
    lasting.into_iter().map(|(node, id, _)| (node, id)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_that_keeps_differing_from_an_unchanged_quorum_is_named() {
        let fingerprint = |letter| match letter {
            b'-' => Fingerprint::NO_ANSWER,
            _ => Fingerprint([letter; 24]),
        };
        for (rounds, is_named) in [
            ("aaab aaab aaab", true),
            ("aaa- aaab aaac", true),
            ("aaaa", false),
            ("aaab aaaa", false),
            ("bbba bbba cccb", false),
            ("aabb", false),
            ("---a", false),
        ] {
            let (mut next, id) = (rounds.split(' '), Id([0; 16]));
            let read = |_: &[Id]| {
                let answers = (0..).map(NodeId).zip(next.next().unwrap().bytes().map(fingerprint));
                Shown::from([(id, answers.collect())])
            };
            let named = Vec::from_iter(is_named.then_some((NodeId(3), id)));
            assert_eq!(lasting_dissents(&[id], 3, Duration::ZERO, read), named, "{rounds}");
        }
    }
}
