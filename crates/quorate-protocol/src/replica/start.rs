//! Start-up: what a replica makes of the disk that it finds.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::ChaCha12Rng;
use rand::{Rng, SeedableRng};

use super::fact_table::FactTable;
use super::log::records::Records;
use super::log::staging::Staging;
use super::paxos::acceptor::Acceptor;
use super::serve::cold::Cold;
use super::serve::list::Lists;
use super::serve::value_cache::ValueCache;
use super::session::inbound::Inbound;
use super::session::sessions::Sessions;
use super::state::{Identity, Name, Notes, State};
use super::sync::leftovers::Leftovers;
use super::sync::mend::Mending;
use super::sync::peers::Followers;
use super::sync::receipts::Receipts;
use super::sync::supply::Supply;
use super::{Config, Disk, Marker, Replica, StartError};
use crate::crypto::Verified;
use crate::fact::{Fact, Topic};
use crate::incarnation::{Condition, Standing};
use crate::map::{Map, MapError};
use crate::proposal::Proposal;
use crate::status::Counters;
use crate::storage::{Damaged, Storage};
use crate::time::Now;
use crate::verifier::Verifier;

/// The newer of two maps of one history.
fn newer(stored: Map, configured: Map) -> Result<Map, MapError> {
    match stored.epoch().cmp(&configured.epoch()) {
        _ if stored.digest() == configured.digest() => Ok(stored),
        _ if stored.cluster != configured.cluster => Err(MapError::Foreign),
        std::cmp::Ordering::Equal => Err(MapError::Forked(stored.epoch())),
        std::cmp::Ordering::Less => stored.advance(configured.signed().clone()),
        std::cmp::Ordering::Greater => configured.advance(stored.signed().clone()),
    }
}

impl<S: Storage> Replica<S> {
    /// Starts on a store whose contents are all durable. The driver must write the returned marker
    /// before it acts on any output.
    pub fn start(
        now: Now,
        config: Config,
        storage: S,
        disk: Disk,
    ) -> Result<(Self, Marker), StartError> {
        let Config { key, map: configured, seed, tuning } = config;
        let mut notes = Notes::read(&storage)?;
        let condition = notes.prove(&disk);
        let is_only_loss = notes.has_only_discarded(&disk);
        let blank = Identity::new(key.public(), condition);
        let mut identity = Identity { condition, ..notes.identity.take().unwrap_or(blank.clone()) };
        if identity.key != blank.key {
            return Err(StartError::WrongKey(identity.key));
        }
        let stored = notes.map.take().map(Map::verify).transpose()?;
        // A server that has never been a member is not bound to the cluster that it was formatted for.
        let stored = stored.filter(|stored| {
            identity.incarnation.is_some() || newer(stored.clone(), configured.clone()).is_ok()
        });
        let latest = newer(stored.clone().unwrap_or(configured.clone()), configured)?;
        let is_stored = stored.as_ref().is_some_and(|stored| stored.digest() == latest.digest());

        let mut rng = ChaCha12Rng::from_seed(seed);
        let seed = rng.next_u64();
        let number = identity.number();
        if disk.damaged {
            // What is left of the store is no longer a prefix of its history.
            identity = blank;
        }
        let state = match stored {
            Some(stored) => State::new(stored, identity),
            None => State::first(latest.clone(), identity),
        };
        let condition = state.identity.condition;
        let marked = match condition {
            Condition::Lost => disk.marker.map_or(0, |marker| marker.commit),
            Condition::Voting | Condition::Unproven => notes.commits.last,
        };
        let marker = state.identity.marker(marked);
        let mut staging = Staging::new(notes.commits, marked, seed);
        for (peer, _) in notes.bookmarks.extract_if(.., |_, _| disk.damaged) {
            staging.note(now.steady, Name::Bookmark(peer).delete());
        }
        for name in notes.obsolete {
            staging.note(now.steady, name.delete());
        }
        let standing = Standing::of(&state.map, condition);
        let mut replica = Self {
            key,
            tuning,
            now,
            owned: state.owned(),
            kept: state.kept(),
            sources: Vec::new(),
            facts: FactTable::new(rng.next_u64()),
            unstaged: BTreeSet::new(),
            closures: BTreeMap::new(),
            checkpoints: Default::default(),
            verifier: Verifier::new(state.map.cluster, seed),
            receipts: Receipts::new(storage.feed_end()),
            records: Records::new(storage, staging.hasher.clone()),
            queries: Vec::new(),
            inbound: Inbound::default(),
            cold: Cold::new(&tuning.limits),
            value_cache: ValueCache::new(tuning.value_cache_bytes),
            lists: Lists::default(),
            audits: Default::default(),
            value_bytes: 0,
            turn_budget: Default::default(),
            write_budget: Default::default(),
            overdrafts: Default::default(),
            evictions: Default::default(),
            unchecked: Vec::new(),
            unchecked_bytes: 0,
            staging,
            marked_feed_end: 0,
            in_flight_feed_end: 0,
            acceptor: Acceptor::new(tuning.limits, seed),
            sessions: Sessions::new(state.map.clone(), standing, seed),
            supply: Supply::default(),
            followers: Followers::new(now.steady, notes.bookmarks, rng.next_u64(), seed),
            mending: Mending::new(notes.discarded, is_only_loss),
            leftovers: Leftovers::new(notes.leftovers),
            neighbour: None,
            reserved: Vec::new(),
            fence_allowed: BTreeMap::new(),
            next_sweep: now.steady,
            counters: Counters::default(),
            stopped: false,
            next: state.clone(),
            state,
            rng,
        };
        replica.restore(notes.facts, notes.accepted)?;
        replica.restore_checkpoints(notes.checkpoints, disk.damaged);
        replica.restore_reservation(notes.reserved);
        if condition != Condition::Voting {
            replica.reincarnate(number);
        }
        if !is_stored {
            replica.stage_map(latest);
        }
        replica.take_up_duties();
        Ok((replica, marker))
    }

    /// Takes up the facts on its own disk, which it checked when it learned them.
    fn restore(
        &mut self,
        mut facts: Vec<Fact>,
        accepted: Vec<(Name, Vec<Proposal>)>,
    ) -> Result<(), Damaged> {
        facts.sort_by_key(Fact::topic);
        for fact in facts {
            match &fact {
                // Damage took the signer's credential, so no peer could check it.
                _ if fact
                    .signer()
                    .is_some_and(|signer| self.verifier.writer(&signer).is_none()) =>
                {
                    self.staging.note(self.now.steady, Name::Fact(fact.topic()).delete());
                    continue;
                }
                Fact::Writer(credential) => self.verifier.trust(Verified((**credential).clone())),
                _ if let (Topic::Ceiling(namespace), Some(time)) =
                    (fact.topic(), fact.ceiling()) =>
                {
                    self.acceptor.raise_ceiling(namespace, time);
                }
                Fact::Proposal(proposal) => {
                    self.restore_proposal((**proposal).clone(), true)?;
                    continue;
                }
                Fact::Rotation(decree) => {
                    self.acceptor.set_generation(decree.namespace, decree.generation);
                    self.verifier.adopt(decree.clone());
                }
                _ => {}
            }
            let topic = fact.topic();
            self.facts.insert(fact);
            if let Topic::Order(namespace) = topic {
                self.apply_order(namespace);
            }
        }
        for (name, proposals) in accepted {
            self.staging.note(self.now.steady, name.delete());
            for proposal in proposals {
                if self.verifier.writer(&proposal.writer()).is_some() {
                    self.restore_proposal(proposal, false)?;
                }
            }
        }
        self.forget(None);
        Ok(())
    }
}
