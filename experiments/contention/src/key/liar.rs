//! The answers of members that don't follow the rules.

use super::message::{Ballot, Reply, Request, Verdict};
use super::scenario::Liars;

pub fn answer(liars: Liars, request: Request) -> Option<Reply> {
    let top = Ballot::default();
    let about = |ballot, verdict| Some(Reply::About { ballot, verdict, tail: ballot });
    match (liars, request) {
        (Liars::Refusing | Liars::Teasing, Request::Get { round }) => {
            Some(Reply::Shown { round, top, marked: None })
        }
        (Liars::Refusing, Request::Prepare(ballot)) => about(ballot, Verdict::Refused),
        (Liars::Teasing | Liars::Racing, Request::Prepare(ballot)) => {
            about(ballot, Verdict::Promised { top })
        }
        (Liars::Refusing | Liars::Teasing, Request::Accept(ballot)) => {
            about(ballot, Verdict::Refused)
        }
        (Liars::Racing, Request::Accept(ballot)) => about(ballot, Verdict::Accepted),
        _ => None,
    }
}
