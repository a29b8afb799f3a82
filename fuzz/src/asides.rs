//! Messages that a healthy cluster never sends, put where their receivers look for them, so that
//! edits can start from them too.

use quorate_protocol::wire::{Reply, Request, RequestId};

use crate::keys::KEY;

/// The client's own requests never reach this id.
const REQUEST: RequestId = 1 << 40;

/// What a writer may send after `request`.
pub fn after(request: &Request) -> Vec<Request> {
    let waiting = |ballot| vec![Request::Waiting { id: KEY.id, ballot }];
    match request {
        Request::Hello { .. } => vec![Request::Clock { request: REQUEST }],
        Request::Write { .. } => {
            [true, false].map(|is_on| Request::Hold { request: REQUEST, is_on }).into()
        }
        Request::Prepare { prepare, .. } => waiting(prepare.ballot),
        Request::Lookup { lookup, .. } => {
            lookup.prepares.as_ref().map_or(Vec::new(), |prepares| waiting(prepares.ballot))
        }
        _ => Vec::new(),
    }
}

/// What a liar may send before `reply`.
pub fn before(reply: &Reply) -> Option<Reply> {
    match *reply {
        Reply::Done { .. } => Some(Reply::Discarded(vec![KEY])),
        Reply::Written { request, .. } => Some(Reply::Unreadable { request, items: vec![0] }),
        _ => None,
    }
}
