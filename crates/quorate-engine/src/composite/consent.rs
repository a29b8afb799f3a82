//! Lets one client write for another, which learns the outcome even if the first dies.
//!
//! The writer shows what is about to give a call its [`Effect`], and goes on only with the other's consent. That may
//! [resolve](Spawner::resolve_effect) it at any time afterwards.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::BoxFuture;

use super::executor::{Spawned, Spawner};
use crate::client::{Cause, Decision, Growth, Operation, Write};
use crate::error::{Error, Reason};
use crate::transactions::id::TransactionId;
use quorate_protocol::formats::write::Link;
use quorate_protocol::record::Id;
use quorate_protocol::time::Micros;

/// What applies the last run of a call's function, if it succeeds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    /// An attempt at a transaction.
    Attempt(TransactionId),
    /// A write of this key, which has been sealed and not yet signed. It can be resolved for as long as replicas
    /// keep its descendants' headers.
    Write(Id, Box<Link>),
}

/// Asks whether a call may have this effect.
///
/// No earlier one of the call can succeed by then. This one does only if no key that it writes is written or settled
/// by another call after the question, and it can be resolved whatever the answer is. After a refusal the call is
/// not applied.
pub type Consent = Arc<dyn Fn(Effect) -> BoxFuture<'static, bool> + Send + Sync>;

impl Spawner {
    /// Whether an effect has succeeded. If that is undecided, this makes sure that it never will.
    pub fn resolve_effect(&self, deadline: Micros, effect: Effect) -> Spawned<bool> {
        let (key, adopted) = match effect {
            Effect::Attempt(id) => return self.resolve(deadline, id),
            Effect::Write(key, write) => (key, Some(write)),
        };
        self.run((deadline, Error::NotApplied), async move |handle| {
            let write = Write { adopted, takes_rubbish: true, ..Write::new(|_| Decision::Keep) };
            let write = Operation::Overdraw(Growth::Create, Box::new(write.into()));
            match handle.start(key, Operation::Admitted(write.into())).await {
                Ok(success) => Ok(success.certificate.is_some()),
                Err(error) if *error.reason() == Reason::Protocol(Cause::Forgotten) => {
                    Err(Error::NotApplied(Reason::Unresolvable))
                }
                Err(error) => Err(error.into_not_applied()),
            }
        })
    }
}
