//! The update of which a rotation is made.

use super::plaintext::Plaintext;
use super::version::Body;
use crate::client::{Decision, Found, Operation, Replacement, Turn, Write};
use crate::formats::ballot::Era;
use crate::formats::write::Flags;
use crate::register::Purpose;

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
    Some(Replacement {
        plaintext: found.clone(), // ENVELOPE: plaintext.encode(turn.parent.ballot).into()
        discard_after: discard.or(plaintext.body.discard_after(turn.parent.ballot.counter)),
        flags: Flags { is_blind: false, is_intent: !matches!(plaintext.body, Body::Plain(_)) },
        purpose: Purpose::Housekeeping,
        adds_nothing: true,
    })
}
