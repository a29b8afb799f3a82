//! What a request could have read, if a limit has refused it before it became a step of its pipeline.

use bytes::Bytes;
use quorate_commands::check_keys;

use crate::action::Reads;

/// How many names an unfinished transaction keeps of its refused commands. With more, it could have read any key.
const MOST_KEPT: usize = 64;

pub(crate) struct LostRead {
    pub(crate) reads: Reads,
    /// The keys that it names, but for those that are too long to exist.
    pub(crate) keys: Vec<Bytes>,
}

impl LostRead {
    /// For a request that was too large to be taken in.
    pub(crate) const ANY_KEY: Self = Self { reads: Reads::AnyKey, keys: Vec::new() };

    pub(crate) fn new<'a>(reads: Reads, keys: impl IntoIterator<Item = &'a Bytes>) -> Self {
        let keys = keys.into_iter().filter(|key| check_keys([*key]).is_ok());
        // A word is a slice of the input, all of which it would keep in memory.
        Self { reads, keys: keys.map(|key| Bytes::copy_from_slice(key)).collect() }
    }

    /// Both, as commands of one transaction.
    pub(crate) fn join(mut self, other: Option<Self>) -> Self {
        let Some(other) = other else { return self };
        self.keys.extend(other.keys);
        Self { reads: self.reads.max(other.reads), ..self }
    }

    /// The same or more, in bounded memory.
    pub(crate) fn bounded(self) -> Self {
        match self.reads {
            _ if self.keys.len() <= MOST_KEPT => self,
            Reads::Nothing => Self { keys: Vec::new(), ..self },
            Reads::NamedKeys | Reads::AnyKey => Self::ANY_KEY,
        }
    }
}
