//! Messages that a healthy cluster never sends, put where their receivers look for them, so that
//! edits can start from them too.

use quorate_protocol::formats::messages::{Ask, Recall, Round};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::wire::{LONGEST_HOLD, Reply, Request, RequestId};

use crate::keys::KEY;

/// The client's own requests never reach this id.
const REQUEST: RequestId = 1 << 40;

/// What a writer may send after `request`.
pub fn after(request: &Request) -> Vec<Request> {
    let about = |ballot| {
        let headers = Ask::Headers { from: Fingerprint::ABSENT, until: ballot };
        let read = Ask::Read { round: Round(REQUEST), wants_value: true };
        let asks = [Ask::Watch(ballot), Ask::HandBack(Recall(0)), headers, read];
        let asks = asks.map(|ask| Request::Ask(KEY.id, ask));
        asks.into_iter().chain([Request::Hurry(ballot)]).collect()
    };
    match request {
        Request::Hello { .. } => vec![Request::Clock { request: REQUEST }],
        Request::Write { .. } => {
            [LONGEST_HOLD, 0].map(|time| Request::Hold { request: REQUEST, time }).into()
        }
        Request::Ask(_, Ask::Prepare(prepare)) => about(prepare.ballot),
        Request::Lookup { lookup, .. } => lookup.prepare.map_or(Vec::new(), |it| about(it.ballot)),
        _ => Vec::new(),
    }
}

/// What a liar may send before `reply`.
pub fn before(reply: &Reply) -> Vec<Reply> {
    let Reply::Voted(voted) = reply else { return Vec::new() };
    vec![Reply::WantVotes(voted.root), Reply::WantClock, Reply::Offer(vec![KEY.id])]
}
