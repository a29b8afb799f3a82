//! TO BE DELETED with the operations that it maps.

use std::task::Poll;

use super::{Decision, Found, Operation, Replacement, Turn, Write};
use crate::envelope::Envelope;
use crate::formats::ballot::Ballot;
use crate::record::Version;

pub(crate) fn version(is_present: bool, origin: Ballot) -> Version {
    if is_present { origin.as_version() } else { Version::ABSENT }
}

fn shown<'a>(turn: &Turn<'a>) -> Option<&'a [u8]> {
    if *turn.found == Found::Rubbish { Some(&[]) } else { turn.found.bytes() }
}

fn decide(turn: &Turn, written: Option<Vec<u8>>) -> Decision {
    let Some(plaintext) = written else { return Decision::Keep };
    let bare = |it: &[u8]| {
        Envelope::decode(it).map(|it| Envelope { annotation: &[], ..it }.encode().len())
    };
    let adds_nothing = turn.is_full
        && Envelope::decode(&plaintext).is_some_and(|it| {
            it.content.is_none() && it.intent.is_none()
                || bare(&plaintext) <= turn.found.bytes().and_then(bare)
        });
    Decision::Write(Replacement { adds_nothing, ..Replacement::new(plaintext) })
}

pub(crate) fn convert(operation: Operation) -> Operation {
    match operation {
        Operation::Update(mut it) => Write::new(move |turn| decide(turn, it(shown(turn)))),
        Operation::Overwrite(bytes, mut it) => Write {
            bytes,
            takes_rubbish: true,
            ..Write::new(move |turn| decide(turn, it(shown(turn))))
        },
        Operation::Settle(absent) => {
            Write::new(move |turn| decide(turn, Some(shown(turn).unwrap_or(&absent).to_vec())))
        }
        Operation::Swap(mut swap) => Write::new(move |turn| {
            let matches = !turn.is_merged && version(shown(turn).is_some(), turn.origin) == swap.0;
            decide(turn, matches.then(|| swap.1(shown(turn))).flatten())
        }),
        Operation::Carry => Write { takes_rubbish: true, ..Write::new(|_| Decision::Keep) },
        Operation::Poll(mut it) => Write::new(move |turn| match it(shown(turn)) {
            Poll::Ready(written) => decide(turn, written),
            Poll::Pending => Decision::Pending,
        }),
        other => return other,
    }
    .into()
}
