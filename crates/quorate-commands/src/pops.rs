//! The pops that have several keys, or whose callers wait for an element.
//!
//! As a function of its keys, a blocking pop does not wait, just as inside Redis's `MULTI`. A gateway
//! runs it again once a key has an element.

use std::time::Duration;

use bytes::Bytes;
use quorate_engine::envelope::Kind;

use crate::command::{Cells, Outcome};
use crate::floats::double;
use crate::members::bulk;
use crate::{Cell, Effect, Keys, Reply, Spec, integer};

/// What a blocking pop waits for.
#[derive(Clone, Copy)]
pub struct Wait {
    /// A value of this kind,
    pub kind: Kind,
    /// in one of so many of its first keys.
    pub sources: usize,
    /// The most elements that it takes.
    pub count: usize,
    /// It is `None` for a wait without end.
    pub timeout: Option<Duration>,
}

impl Spec {
    /// It is `None` unless the command blocks, and its keys and numbers are well formed.
    pub fn wait(&self, arguments: &[Bytes]) -> Option<Wait> {
        let (kind, word) = match self.name {
            "blpop" | "brpop" | "blmove" | "brpoplpush" => (Kind::List, arguments.last()?),
            "bzpopmin" | "bzpopmax" => (Kind::SortedSet, arguments.last()?),
            "blmpop" => (Kind::List, arguments.first()?),
            "bzmpop" => (Kind::SortedSet, arguments.first()?),
            _ => return None,
        };
        let sources = self.sources(self.keys_of(arguments).ok()?.len());
        let count = match (self.keys, arguments.get(2 + sources..)) {
            (Keys::Movable(_), Some([_end, _count, count])) => integer(count)?.try_into().ok()?,
            _ => 1,
        };
        Some(Wait { kind, sources, count, timeout: timeout(word).ok()? })
    }

    /// From how many of its first `keys` a pop may take. A move's second key is its target.
    fn sources(&self, keys: usize) -> usize {
        if matches!(self.keys, Keys::Two) { 1 } else { keys }
    }
}

impl Effect {
    /// For a pop with so many `keys`: how many of the first it may take from, and its reply if those are all
    /// absent. It then changes nothing, whatever the others hold.
    pub fn pop_of_nothing(&self, keys: usize) -> Option<(usize, Reply)> {
        let Self::Joint(invocation) = self else { return None };
        let spec = invocation.spec;
        let is_pop = matches!(spec.name, "lmove" | "rpoplpush" | "lmpop" | "zmpop");
        (is_pop || spec.wait(invocation).is_some()).then(|| {
            let mut absent = [Cell::new(None, None)];
            (spec.sources(keys), self.run(&mut absent, &vec![0; keys]))
        })
    }
}

/// A number of seconds, where 0 stands for no end.
pub(crate) fn timeout(word: &[u8]) -> Result<Option<Duration>, Reply> {
    // The end must fit in Redis's milliseconds since 1970, which leaves a little less than all of them.
    const LONGEST: f64 = 9.2e18;
    let seconds =
        double(word).ok_or_else(|| Reply::error("timeout is not a float or out of range"))?;
    match (seconds * 1000.0).ceil() {
        0.0 => Ok(None),
        ..0.0 => Err(Reply::error("timeout is negative")),
        millis @ ..LONGEST => Ok(Some(Duration::from_millis(millis as u64))),
        _ => Err(Reply::error("timeout is out of range")),
    }
}

/// `BLPOP` and its like, whose arguments are keys and a timeout. The reply has the first key that is present, and
/// then what `pop` gives.
pub(crate) fn from_first_present(
    cells: &mut Cells,
    arguments: &[Bytes],
    pop: impl FnOnce(&mut Cell) -> Result<Vec<Reply>, Reply>,
) -> Outcome {
    timeout(&arguments[cells.len()])?;
    let Some(position) = (0..cells.len()).find(|&position| cells[position].is_present()) else {
        return Ok(Reply::NullArray);
    };
    let popped = pop(&mut cells[position])?;
    Ok(Reply::Array([bulk(&arguments[position])].into_iter().chain(popped).collect()))
}
