//! Gives the [register](quorate_protocol::register) what a client knows of a group, and notes whom it catches lying.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::ballots::UNPROVEN_LEAD;
use crate::client::Cipher;
use crate::client::context::Context;
use crate::client::links::Link;
use quorate_protocol::certificate::Certificate;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{Digest, PublicKey};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::{Bounds, Horizon};
use quorate_protocol::formats::messages::Round;
use quorate_protocol::formats::unsettled::Ending;
use quorate_protocol::formats::write::Mask;
use quorate_protocol::map::GroupId;
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Id, Key, Proof};
use quorate_protocol::register;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::Micros;

pub(crate) struct OfGroup<'a, C> {
    cx: &'a mut Context<C>,
    group: GroupId,
}

impl<C: Cipher> Context<C> {
    pub(crate) fn threshold(&self) -> Faults {
        Faults(self.faults())
    }

    pub(crate) fn evidence(&mut self, group: GroupId) -> OfGroup<'_, C> {
        OfGroup { cx: self, group }
    }

    pub(crate) fn next_round(&mut self) -> Round {
        self.round.0 += 1;
        self.round
    }

    /// The latest bounds that each member whose answers count has shown for `id`.
    fn shown_bounds(&mut self, id: &Id) -> SmallVec<[(usize, Bounds); 10]> {
        let links = self.group(self.group_of(id)).links.iter().enumerate();
        let counted = links.filter(|(_, link)| link.counts());
        counted
            .filter_map(|(place, link)| Some((place, *link.session.as_ref()?.bounds.of(id)?)))
            .collect()
    }

    /// The lowest of the watermarks that 2f+1 members have shown for each of `ids`.
    pub(crate) fn shown_watermark(&mut self, ids: &[Id]) -> Ballot {
        let (mut lowest, mut judged) = (Ballot::MAX, BTreeSet::new());
        for id in ids {
            let group = self.group_of(id);
            let set_of =
                |link: &Link| link.session.as_ref()?.bounds.place_of(id).map(|it| it as u16);
            // Nearly all keys of a group are in the same sets.
            if judged.insert((
                group,
                self.links.of(group).iter().map(set_of).collect::<SmallVec<[_; 10]>>(),
            )) {
                let shown = self.shown_bounds(id).into_iter().map(|(at, it)| (at, it.watermark));
                lowest = lowest.min(self.threshold().reached_by_quorum(shown).unwrap_or_default());
            }
        }
        lowest
    }
}

impl<C: Cipher> Mask for Context<C> {
    fn pad(&self, digest: &Digest) -> u8 {
        self.cipher.keyed_hash(digest.0.first_chunk().expect("a digest is longer than a block"))
            as u8
    }
}

impl<C: Cipher> Mask for OfGroup<'_, C> {
    fn pad(&self, digest: &Digest) -> u8 {
        self.cx.pad(digest)
    }
}

impl<C: Cipher> OfGroup<'_, C> {
    fn blame(&mut self, member: usize, offence: Offence) {
        let node = self.cx.link(self.group, member).node;
        self.cx.caught_lying(node, offence);
    }
}

impl<C: Cipher> register::Context for OfGroup<'_, C> {
    fn faults(&self) -> Faults {
        self.cx.threshold()
    }

    fn next_round(&mut self) -> Round {
        self.cx.next_round()
    }

    fn is_signed(&mut self, member: usize, key: &Key, rank: Rank, proof: &Proof) -> bool {
        let Context { verifier, eras, .. } = &mut *self.cx;
        let signer = Holder { namespace: key.namespace, key: proof.signer };
        // An honest member may hold a write whose signer this client does not admit.
        let is_admitted =
            eras.counts(&proof.signer, rank.ballot) || eras.may_have_lacked_charter(rank.ballot);
        if verifier.writer(&signer).is_none() || !is_admitted {
            return false;
        }
        let is_valid = verifier.signed(key.namespace, Digest(rank.fingerprint.0), proof);
        if !is_valid {
            self.blame(member, Offence::ForgedRecord);
        }
        is_valid
    }

    fn is_void(&self, signer: &PublicKey, ballot: Ballot) -> bool {
        !self.cx.eras.counts(signer, ballot) || self.cx.eras.is_left_behind(ballot)
    }

    fn implies(&self, taken: (&PublicKey, Ballot), other: (&PublicKey, Ballot)) -> bool {
        self.cx.eras.implies(taken, other)
    }

    fn ending(&self, signer: &PublicKey) -> Option<Ending> {
        self.cx.ending(signer)
    }

    fn is_valid(&mut self, member: usize, certificate: &Certificate) -> bool {
        let map = &self.cx.links.map;
        if certificate.epoch != map.epoch()
            || !self.cx.eras.believes_votes(certificate.chosen.header.ballot)
        {
            return false;
        }
        self.cx.verifier.signatures += map.quorum() as u64;
        let (now, is_valid) = (self.cx.now.steady, certificate.verify(map).is_ok());
        // A member passes on a writer's votes unchecked, so false ones prove nothing against it.
        if !is_valid && let Some(session) = &mut self.cx.link(self.group, member).session {
            session.allowance.forged(now);
        }
        is_valid
    }

    fn is_backed(&mut self, key: &Key, horizon: Horizon) -> bool {
        // A restore voids the certificates by which one copy's horizon would spread. No later watch fails under it.
        let (faults, of_copies) = (self.faults(), self.cx.eras.horizon_of_copies());
        let backs = |(_, it): &(usize, Bounds)| {
            let shown = it.ripe_horizon().join(of_copies);
            shown.join(horizon) == shown
        };
        let mut backers = || self.cx.shown_bounds(&key.id).into_iter().filter(backs).map(|it| it.0);
        horizon == Horizon::default() || faults.include_honest(backers())
    }

    fn latest_counter(&self) -> Micros {
        self.cx.now.wall.saturating_add(UNPROVEN_LEAD)
    }

    fn is_overridden(&self) -> bool {
        let links = self.cx.links.of(self.group).iter().enumerate();
        let saying = links.filter(|(_, link)| link.standing().is_some_and(|it| it.is_overridden));
        self.faults().include_honest(saying.map(|(place, _)| place))
    }
}
