//! Limits how fast one address may try passwords.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// An address may make [`BURST`] wrong guesses at once, and then one in this time.
const INTERVAL: Duration = Duration::from_secs(1);
const BURST: u32 = 10;
/// Past this many, all are forgotten. Refusing the others would let a botnet shut everyone out.
const MAX_SOURCES: usize = 1 << 16;
/// How many of an address's wrong passwords it may repeat for nothing.
const REMEMBERED: usize = 4;

/// An IPv4 address or an IPv6 /48. All local callers are one, since each can choose its address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Source(IpAddr);

impl Source {
    pub(crate) const LOCAL: Self = Self(IpAddr::V4(Ipv4Addr::LOCALHOST));
}

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        match address.to_canonical() {
            address if address.is_loopback() => Self::LOCAL,
            IpAddr::V6(address) => Self((address & Ipv6Addr::from_bits(!0 << 80)).into()),
            address => Self(address),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Guess {
    Right,
    Wrong,
    /// It was not checked.
    TooSoon,
}

#[derive(Default)]
pub(crate) struct Guesses(Mutex<HashMap<Source, Failures>>);

struct Failures {
    /// When the source will have its whole burst again.
    rested: Instant,
    /// Digests. A program that keeps sending an old password must not shut its neighbours out.
    latest: VecDeque<[u8; 32]>,
}

impl Guesses {
    /// Counts a guess that has this `digest`. Past the limit, the answer does not depend on `is_right`.
    pub(crate) fn count(&self, source: Source, digest: [u8; 32], is_right: bool) -> Guess {
        let (now, mut all) = (Instant::now(), self.0.lock().expect("never poisoned"));
        match all.get(&source) {
            Some(failures) if failures.latest.contains(&digest) => return Guess::Wrong,
            Some(failures) if failures.rested > now + (BURST - 1) * INTERVAL => {
                return Guess::TooSoon;
            }
            _ if is_right => return Guess::Right,
            None if all.len() == MAX_SOURCES => all.clear(),
            _ => {}
        }
        let failures = all.entry(source).or_insert(Failures { rested: now, latest: [].into() });
        failures.rested = failures.rested.max(now) + INTERVAL;
        failures.latest.truncate(REMEMBERED - 1);
        failures.latest.push_front(digest);
        Guess::Wrong
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_guesser_shuts_out_only_the_addresses_that_it_could_take() {
        for (guesser, other, guess) in [
            ("127.0.0.2", "::1", Guess::TooSoon),
            ("2001:db8:1:2::1", "2001:db8:1:3::1", Guess::TooSoon),
            ("::ffff:192.0.2.1", "192.0.2.1", Guess::TooSoon),
            ("::ffff:192.0.2.1", "::ffff:192.0.2.2", Guess::Right),
            ("2001:db8:1::1", "2001:db8:2::1", Guess::Right),
        ] {
            let guesses = Guesses::default();
            let source = |address: &str| address.parse::<IpAddr>().unwrap().into();
            (1..=10).for_each(|byte| _ = guesses.count(source(guesser), [byte; 32], false));
            assert_eq!(guesses.count(source(other), [0; 32], true), guess, "{guesser} {other}");
        }
    }
}
