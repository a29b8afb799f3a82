//! Chooses a transaction's *leader*, the key by which it finds its home. No answer rests on this.
//!
//! Two homes take turns at any key that they share, so all gateways must choose alike. Their callers use the keys about
//! equally often, while each meets its own rivals. So the choice counts every use, from before a key is hot.

use quorate_client::Id;
use smallvec::SmallVec;

/// A count-min sketch has this many counters in each of its two rows.
const WIDTH: usize = 1 << 15;
/// All counts are halved after so many uses, so that few keys share a counter.
const SAMPLE: usize = WIDTH / 2;

/// About how often this gateway's transactions have lately used each key.
#[derive(Default)]
pub(super) struct Uses {
    counters: Vec<u16>,
    sampled: usize,
}

impl Uses {
    /// Counts a transaction, and gives how often each of its keys has been used.
    pub(super) fn count(&mut self, ids: &[Id]) -> SmallVec<[u16; 8]> {
        self.counters.resize(2 * WIDTH, 0);
        self.sampled += ids.len();
        if self.sampled > SAMPLE {
            self.sampled = ids.len();
            self.counters.iter_mut().for_each(|count| *count /= 2);
        }
        let count = |Id(id): &Id| {
            // The first bytes are the slot.
            let place = |row: usize| usize::from(u16::from_le_bytes([id[2 + row], id[4 + row]]));
            let places = [0, 1].map(|row| row * WIDTH + place(row) % WIDTH);
            let new = self.counters[places[0]].min(self.counters[places[1]]).saturating_add(1);
            places.into_iter().for_each(|at| self.counters[at] = self.counters[at].max(new));
            new
        };
        ids.iter().map(count).collect()
    }
}

/// Of keys that are used about as much, as a balance and its history are, it is the highest.
pub(super) fn leader(ids: &[Id], uses: &[u16]) -> Option<Id> {
    let most = *uses.iter().max()?;
    ids.iter().zip(uses).filter(|(_, uses)| **uses > most / 2).map(|(id, _)| *id).max()
}

#[test]
fn gateways_choose_the_same_leader_for_a_merchant_whoever_pays() {
    use rand::{RngExt, SeedableRng};

    let key = |number: u64| Id(rand::rngs::StdRng::seed_from_u64(number).random());
    let mut rng = rand::rngs::StdRng::seed_from_u64(0);
    let (mut gateways, mut strays) = (<[Uses; 4]>::default(), 0);
    for payment in 0..80_000 {
        let merchant = 1000_f64.powf(rng.random()) as u64;
        let customer = rng.random_range(1000..21_000);
        let keys =
            [100_000 + payment, 2 * customer, 2 * customer + 1, 2 * merchant, 2 * merchant + 1];
        let ids = keys.map(key);
        let uses = gateways[payment as usize % 4].count(&ids);
        let is_stray = leader(&ids, &uses) != Some(ids[3].max(ids[4]));
        strays += usize::from(is_stray && merchant < 50 && payment > 8000);
    }
    assert!(strays < 100, "{strays}");
}
