//! One of several parts of a job, which may run on different machines.

use std::fmt;
use std::str::FromStr;

use quorate_protocol::map::{SLOTS, SlotSet};

/// Written as `I/N`, which is the I-th of N, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shard {
    number: usize,
    count: usize,
}

impl Shard {
    pub(crate) const WHOLE: Self = Self { number: 1, count: 1 };

    pub(crate) fn is_first(self) -> bool {
        self.number == 1
    }

    pub(crate) fn slots(self) -> SlotSet {
        SlotSet::from_fn(|slot| slot * self.count / SLOTS + 1 == self.number)
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let both = text.split_once('/').and_then(|(i, n)| i.parse().ok().zip(n.parse().ok()));
        match both {
            Some((number @ 1.., count @ ..=SLOTS)) if number <= count => Ok(Self { number, count }),
            _ => Err(format!("expected I/N, such as 2/4, with I from 1 to N and N up to {SLOTS}")),
        }
    }
}

/// As part of a file's name.
impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-of-{}", self.number, self.count)
    }
}

#[test]
fn each_slot_is_in_one_shard() {
    for count in [1, 3, SLOTS] {
        let all = (1..=count).map(|number| format!("{number}/{count}").parse().map(Shard::slots));
        let all = Vec::from_iter(all.map(Result::unwrap));
        assert!(all.iter().all(|it| it.count() >= SLOTS / count));
        assert!((0..SLOTS).all(|slot| all.iter().filter(|it| it.contains(slot)).count() == 1));
    }
    for text in ["0/2", "3/2", "1/4097", "1", "/"] {
        assert!(text.parse::<Shard>().is_err(), "{text}");
    }
}
