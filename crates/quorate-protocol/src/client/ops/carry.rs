//! Carrying a key into a new generation, and what becomes of the writes that a rotation caught.
//!
//! One Paxos instance chooses a key's first record in the generation. Its value is an old record
//! that 2f+1 closed replicas did not exceed, so it is at least everything that was saved. Every
//! other old record is lost for good.

use std::cmp::Ordering;

use super::update::{Admission, Updates};
use crate::client::context::Context;
use crate::client::{Cause, Cipher, Client, Output};
use crate::envelope::Envelope;
use crate::fact::Fact;
use crate::map::NodeId;
use crate::offence::Offence;
use crate::record::{Id, Stamp, Version};
use crate::rotation::{Decree, Generations, carried_tag};
use crate::wire::Request;

/// A write that had been signed when its generation was closed. Replicas may hold it.
pub(crate) struct Stranded {
    pub(crate) stamp: Stamp,
    pub(crate) plaintext: Vec<u8>,
    /// Whether it is a chosen proposal, so that a higher record may stand in for it.
    pub(crate) is_firm: bool,
}

/// What is known of a stranded write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It has taken effect once the record at hand, or the higher of the two, is saved.
    Covered,
    /// It will never take effect, so the operation can begin again.
    Lost,
    Unknown,
}

impl Stranded {
    /// Its fate beside the old record `base`, if this client is the one to carry the key.
    pub(crate) fn beside(&self, base: &Stamp, generations: Generations) -> Fate {
        let own = &self.stamp.version;
        match own.cmp(&base.version) {
            _ if own.generation != generations.previous() => Fate::Unknown,
            Ordering::Greater => Fate::Covered,
            Ordering::Equal if self.stamp == *base => Fate::Covered,
            Ordering::Equal => Fate::Lost,
            Ordering::Less if self.is_firm => Fate::Covered,
            Ordering::Less => Fate::Unknown,
        }
    }

    /// Its fate once the key has `base` in a later generation, by another's doing.
    pub(crate) fn after(&self, base: &Version, generations: Generations) -> Fate {
        let own = &self.stamp.version;
        let is_next =
            (own.generation, base.generation) == (generations.previous(), generations.current());
        // The tag is the counter of the record that was carried, unless an earlier release has put the key since.
        let is_lower = base.counter == 0 && base.tag < own.counter.min(carried_tag(own));
        if is_next && is_lower { Fate::Lost } else { Fate::Unknown }
    }
}

/// The plaintext that deletes the key which `plaintext` is of, if that can be read.
pub(crate) fn deleted(plaintext: &[u8]) -> Option<Vec<u8>> {
    let Envelope { space, name, .. } = Envelope::decode(plaintext)?;
    Some(Envelope { space, ..Envelope::plain(name, None) }.encode())
}

impl<C: Cipher> Context<C> {
    pub(crate) fn rotation(&self) -> Option<&Decree> {
        self.verifier.rotation(&self.credential.holder().namespace)
    }

    /// Fails if it was not given the current data key.
    pub(crate) fn check_has_key(&self) -> Result<(), Cause> {
        match self.generations.origin().generation {
            current if self.cipher.generation() < current => Err(Cause::LeftBehind(current)),
            _ => Ok(()),
        }
    }

    /// Sends the rotation ahead of whatever it asks of `node` from now on.
    pub(crate) fn offer_rotation(&mut self, node: NodeId) {
        if let Some(decree) = self.rotation().cloned() {
            if let Some(session) = self.links.find(node).and_then(|found| found.2.session.as_mut())
            {
                // The replica may have passed over this client's ceiling, for one that it now drops.
                session.ceiling = 0;
            }
            self.links.outputs.push(Output::Send(node, Request::Learn(Fact::Rotation(decree))));
        }
    }

    pub(crate) fn strand(
        &mut self,
        id: Id,
        (version, ciphertext): (Version, &[u8]),
        is_firm: bool,
    ) -> Result<Stranded, Cause> {
        let plaintext = self.cipher.open(&self.key_of(id), &version, ciphertext);
        let plaintext = plaintext.ok_or(Cause::Undecryptable(version.generation))?;
        Ok(Stranded { stamp: Stamp::of(version, ciphertext), plaintext, is_firm })
    }
}

impl<C: Cipher> Client<C> {
    /// Moves to a later rotation of its namespace, if this is one. Every round starts over, with
    /// replicas that have it on disk. Returns false if it is news that does not prove itself.
    pub fn learn_rotation(&mut self, decree: &Decree) -> bool {
        if self.cx.rotation().is_some_and(|known| known.rank() >= decree.rank()) {
            return true;
        }
        let holder = self.cx.credential.holder();
        // The operator could admit a second owner, whose decree would hand out a data key of its own.
        // The register shares its admission with the namespace, and has no rotations.
        let is_own = decree.0.0.body == self.cx.credential.admission.body
            && decree.namespace == holder.namespace;
        if !is_own || !decree.is_valid(&self.map().cluster) {
            return false;
        }
        // What was decided under the last one is acted on under the last one.
        self.check_votes();
        self.run_updates();

        let cx = &mut self.cx;
        let closes = cx.generations.origin().generation < decree.generation;
        cx.verifier.adopt(decree.clone());
        cx.generations = decree.generations();
        if closes {
            cx.ballots.start_afresh();
        }
        if let Some(member) = decree.member(&holder.key) {
            cx.cipher.rekey([decree.previous(), decree.generation], &member.share);
        }
        cx.links.connected().into_iter().for_each(|node| cx.offer_rotation(node));

        let mut resumed = Vec::new();
        for (&id, updates) in self.updates.iter_mut().filter(|_| closes) {
            updates.strand(cx);
            resumed.push(id);
        }
        self.close_adoptions();
        self.restart_rounds();
        resumed.sort_unstable();
        for id in resumed {
            if let Some(updates) = self.updates.get_mut(&id) {
                let next = updates.restart(&mut self.cx);
                self.take_step(id, next);
            }
        }
        true
    }

    /// The latest rotation that it knows.
    pub fn rotation(&self) -> Option<&Decree> {
        self.cx.rotation()
    }

    pub(crate) fn told_rotation(&mut self, node: NodeId, decree: &Decree, frozen: bool) {
        if !self.learn_rotation(decree) {
            return self.caught_lying(node, Offence::ForgedRotation);
        }
        if let Some(session) = self.cx.links.find(node).and_then(|found| found.2.session.as_mut()) {
            session.frozen_for = frozen.then_some(decree.generation);
        }
    }

    /// The updates of a key, for an operation that has begun already.
    pub(crate) fn updates_of(&mut self, id: Id) -> &mut Updates {
        self.updates.entry(id).or_insert_with(|| {
            self.stirred.push(id);
            Updates::new(id, Admission::Begun(None))
        })
    }
}

#[test]
fn a_stranded_write_is_lost_if_a_lower_record_was_carried() {
    use crate::record::Namespace;
    use crate::rotation::Rotation;

    let (namespace, members) = (Namespace([1; 8]), Vec::new());
    let rotation = Rotation { namespace, generation: 2, complete: false, serial: 1, members };
    let version = Version { generation: 1, counter: 50, tag: 7, step: 1 };
    let stamp = Stamp { version, ..Stamp::ABSENT };
    let write = Stranded { stamp, plaintext: Vec::new(), is_firm: true };
    for (tag, fate) in [(49, Fate::Lost), (50, Fate::Unknown), (51, Fate::Unknown)] {
        let carried = Version { generation: 2, counter: 0, tag, step: 1 };
        assert!(write.after(&carried, rotation.generations()) == fate, "counter {tag} was carried");
    }
}
