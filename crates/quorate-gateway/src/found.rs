//! What an operation of the store comes to.

use quorate_client::Provenance;
use smallvec::SmallVec;

use crate::action::Value;
use crate::outcome::Failure;
use crate::reading::Reading;
use crate::resp::Reply;
use crate::transaction::Transaction;

pub(crate) type Found = Result<Done, Failure>;

/// The results that have come, with their operations' tags.
pub(crate) type Ended = SmallVec<[(u64, Found); 1]>;

/// How many bits a tag may have.
pub(crate) const TAG_BITS: u32 = 40;

pub(crate) enum Done {
    /// The value that an operation found.
    Value(Option<Value>, Option<Provenance>),
    Reading(Reading),
    /// The reply to a call.
    Reply(Reply),
    /// A script has used a key that it did not declare. Nothing is applied, and it must run as a barrier.
    Strayed(Box<Transaction>),
}
