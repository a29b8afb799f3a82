//! The update of which a rotation is made.

use super::plaintext::Plaintext;
use super::writes;
use crate::client::{Decision, Found, Operation, Replacement, Turn, Write};
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::register::{Goal, Purpose};

/// Encrypts a key again under the current data key, if its origin is before `era`. It keeps the key's
/// stamps, deadline and intent, so no caller can tell.
///
/// What a thief left that does not decrypt or decode stays as it is, until the key is overwritten.
pub fn reencrypt(era: Era) -> Operation {
    let decide = move |turn: &Turn| match turn.is_merged {
        true => Decision::Later,
        false => replacement(turn, era).map_or(Decision::Keep, Decision::Write),
    };
    Write { takes_rubbish: true, ..Write::new(decide) }.into()
}

fn replacement(turn: &Turn, era: Era) -> Option<Replacement> {
    let Found::Plaintext(found) = turn.found else { return None };
    let plaintext = (turn.origin.era < era).then(|| Plaintext::decode(found, turn.origin))??;
    // An earlier release's record has no discard time, and gets one now. A ballot's counter is a time.
    let discard = turn.parent.write.as_ref()?.header().discard.map(|it| it.time());
    let ballot = turn.parent.ballot;
    let new = writes::replacement(
        &plaintext,
        ballot,
        Goal::Update,
        Purpose::Housekeeping,
        ballot.counter,
    );
    Some(Replacement { discard_after: discard.or(new.discard_after), adds_nothing: true, ..new })
}
