//! Start-up: what a replica makes of the disk that it finds.

use rand::rngs::ChaCha12Rng;
use rand::{Rng, SeedableRng};

use super::fact_table::FactTable;
use super::log::staging::Staging;
use super::serve::Serving;
use super::session::sessions::Sessions;
use super::state::{Identity, Notes, State};
use super::sync::peers::Peers;
use super::{Config, Disk, Marker, Origin, Replica, StartError};
use quorate_protocol::incarnation::{Condition, Standing};
use quorate_protocol::map::{Map, MapError};
use quorate_protocol::status::Counters;
use quorate_protocol::storage::Storage;
use quorate_protocol::time::Now;
use quorate_protocol::verifier::Verifier;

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
        store: S,
        disk: Disk,
    ) -> Result<(Self, Marker), StartError> {
        let Config { key, map: configured, seed, tuning } = config;
        let mut notes = Notes::read(store.notes()?)?;
        let condition = notes.prove(&disk);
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
        let state = notes.leftovers.iter().fold(state, State::holding);
        let condition = state.identity.condition;
        let marked = match condition {
            Condition::Lost => disk.marker.map_or(0, |marker| marker.commit),
            Condition::Voting | Condition::Unproven => notes.commits.last,
        };
        let marker = state.identity.marker(marked);
        let mut staging = Staging::new(notes.commits, marked, tuning.commit_interval);
        for name in notes.obsolete {
            staging.note(now.steady, name.delete());
        }
        let standing = Standing::of(&state.map, condition);
        let mut replica = Self {
            key,
            tuning,
            now,
            store,
            staging,
            sessions: Sessions::new(state.map.clone(), standing, seed),
            serving: Serving::new(&tuning),
            sets: Default::default(),
            peers: Peers::new(now.steady, rng.next_u64(), tuning.passes.least_ration),
            reserved: Vec::new(),
            facts: FactTable::new(rng.next_u64()),
            upkeep: Default::default(),
            verifier: Verifier::new(state.map.cluster, seed),
            evictions: Default::default(),
            next_sweep: now.steady,
            idle_at: None,
            counters: Counters::default(),
            stopped: false,
            next: state.clone(),
            state,
            rng,
        };
        replica.sets.origin = match disk.origin {
            _ if notes.is_salvaged => Origin::Restored,
            Origin::Own if notes.is_from_copies => Origin::Copied,
            origin => origin,
        };
        replica.peers.erased_below = notes.erased_below;
        replica.restore_facts(notes.facts);
        replica.restore_reservation(notes.reserved);
        if condition != Condition::Voting {
            replica.reincarnate(number);
        }
        if !is_stored {
            replica.stage_map(latest);
        }
        let are_tops_unproven = disk.damaged || notes.sets.is_none();
        replica.restore_sets(&notes.sets.unwrap_or_default(), are_tops_unproven)?;
        replica.take_up_duties();
        Ok((replica, marker))
    }
}
