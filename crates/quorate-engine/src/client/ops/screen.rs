//! The checks that every answer about a key passes, before a round or a call sees it.
//!
//! An answer means nothing without its member's bounds for that key, so one that has none is dropped here.

use crate::client::Cipher;
use crate::client::context::Context;
use crate::client::links::ShownBounds;
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::formats::messages::Tell;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::wire::{Found, Lookup};

impl<C: Cipher> Context<C> {
    /// Takes out of what a member says anything that is not worth a check, and adds its bounds.
    pub(crate) fn screen(
        &mut self,
        place: usize,
        id: &Id,
        mut tell: Tell,
    ) -> Option<(Bounds, Tell)> {
        let now = self.now.steady;
        let session = self.link(self.group_of(id), place).session.as_ref()?;
        let (bounds, is_forging) = (*session.bounds.of(id)?, session.allowance.is_forging(now));
        match &mut tell {
            Tell::Certified(_) if is_forging => return None,
            Tell::Shown(_, shown) | Tell::Verdict { shown: Some(shown), .. } => {
                shown.proof.take_if(|_| is_forging);
            }
            _ => {}
        }
        Some((bounds, tell))
    }

    /// The same for a column. Returns `None` if it can't be an honest member's.
    pub(crate) fn screen_column(
        &mut self,
        (group, place): (GroupId, usize),
        asked: &Lookup,
        mut found: Found,
    ) -> Option<(ShownBounds, Found)> {
        let session = self.link(group, place).session.as_ref().filter(|_| found.fits(asked))?;
        for (id, fingerprint) in asked.reads.iter().zip(&mut found.fingerprints) {
            if session.bounds.of(id).is_none() {
                *fingerprint = Fingerprint::NO_ANSWER;
            }
        }
        // A copy is no vote. A key that needs this member's answer leaves, and asks again.
        for top in found.open.iter().filter(|top| top.state == State::Copied) {
            found.fingerprints[usize::from(top.number)] = Fingerprint::NO_ANSWER;
        }
        Some((session.bounds.clone(), found))
    }
}
