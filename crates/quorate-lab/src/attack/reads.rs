//! Lies about which record a replica holds.

use bytes::Bytes;
use quorate_protocol::batch::BatchRoot;
use quorate_protocol::crypto::Signature;
use quorate_protocol::merkle::Path;
use quorate_protocol::record::{Fingerprint, Hashed, Proof, Record, Stamp, Version};
use quorate_protocol::time::SECOND;
use quorate_protocol::wire::{Answer, Reply};

use super::catalog::{Attack, Lie, Need};
use super::memory::Hoard;
use super::scene::{Question, Scene};

/// Acknowledges writes, and serves the oldest record that it ever held.
pub struct Stale;

impl Attack for Stale {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        replay(scene, &scene.props.memory.oldest, honest)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::OldestRecords)
    }
}

/// Serves the record before the current one, and so agrees with honest replicas that lag.
pub struct Lagging;

impl Attack for Lagging {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        replay(scene, &scene.props.memory.previous, honest)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::PreviousRecords)
    }
}

fn replay(scene: &Scene, old: &Hoard<Hashed>, honest: &Reply) -> Option<Lie> {
    if let Reply::Fetched { request, records, covered } = honest {
        let older = |held: &Record| old.get(&held.key).map_or(held, |old| &old.record).clone();
        let records = records.iter().map(older).collect();
        return Some(Lie::Instead(Reply::Fetched {
            request: *request,
            records,
            covered: *covered,
        }));
    }
    scene.as_if_holding(Some(old.get(&scene.question.key()?)?), honest).map(Lie::Instead)
}

/// Says that no key was ever written.
pub struct Absent;

impl Attack for Absent {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        if let Reply::Fetched { request, covered, .. } = *honest {
            return Some(Lie::Instead(Reply::Fetched { request, records: Vec::new(), covered }));
        }
        scene.as_if_holding(None, honest).map(Lie::Instead)
    }
}

/// A record that no writer made, newer than any real one. Colluding liars make up the same.
fn forgery(scene: &Scene) -> Option<Record> {
    let (seed, generation) = (scene.props.shared_seed, scene.props.memory.generation);
    let counter = (scene.now.wall / SECOND + 2) * SECOND;
    Some(Record {
        key: scene.question.key()?,
        version: Version { generation, counter, tag: seed, step: 0 },
        ciphertext: Bytes::from(seed.to_le_bytes().repeat(8)),
        proof: Proof {
            signer: scene.requester,
            signature: Signature([0; 64]),
            path: Path::default(),
        },
    })
}

fn claim(scene: &Scene, record: Record, honest: &Reply) -> Option<Lie> {
    if let Question::WriteBack(..) = scene.question {
        let answer = Answer::Record(Box::new(record));
        return Some(Lie::Instead(Reply::Holds { request: scene.request, answer }));
    }
    scene.as_if_holding(Some(&record.into()), honest).map(Lie::Instead)
}

/// Serves a value that no writer made, the same on every liar.
pub struct ForgedValues;

impl Attack for ForgedValues {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        claim(scene, forgery(scene)?, honest)
    }
}

/// Serves a real ciphertext and signature, where it has one, under the highest version there is.
pub struct InflatedVersions;

impl Attack for InflatedVersions {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let real = scene.props.memory.oldest.get(&scene.question.key()?);
        let mut record = real.map(|real| real.record.clone()).or_else(|| forgery(scene))?;
        record.version.counter = u64::MAX;
        claim(scene, record, honest)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::OldestRecords)
    }
}

/// Serves a record that it signed with its own key, which no owner has granted anything.
pub struct SelfSigned;

impl Attack for SelfSigned {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let mut record = forgery(scene).filter(|_| scene.can_afford())?;
        let root = BatchRoot(record.stamp().leaf(&record.key));
        record.proof.signer = scene.props.key.public();
        record.proof.signature = scene.props.key.sign(&scene.map.cluster, &root);
        claim(scene, record, honest)
    }
}

/// Serves a real record of another key.
pub struct SwappedRecords;

impl Attack for SwappedRecords {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let other = scene.props.memory.any_record.as_ref()?;
        scene.as_if_holding(Some(other), honest).map(Lie::Instead)
    }

    fn needs(&self) -> Option<Need> {
        Some(Need::PreviousRecords)
    }
}

/// Gives the true fingerprint, promptly, where the value was asked for.
pub struct WithheldValues;

impl Attack for WithheldValues {
    fn tamper(&self, scene: &mut Scene, honest: &Reply) -> Option<Lie> {
        let mut reply = honest.clone();
        let (Reply::Holds { answer, .. } | Reply::Promised { answer, .. }) = &mut reply else {
            return None;
        };
        let stamp = match answer {
            Answer::Value { version, ciphertext } => Stamp::of(*version, ciphertext),
            Answer::Record(record) => record.stamp(),
            _ => return None,
        };
        *answer = Answer::Fingerprint(Fingerprint::of(&stamp.leaf(&scene.question.key()?)));
        Some(Lie::Instead(reply))
    }
}
