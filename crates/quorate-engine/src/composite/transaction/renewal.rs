//! Runs an update that makes a key outlive its deadline, as a transaction on that key.
//!
//! A plain update judges the deadline first, and may take effect any time later, when a reader has
//! long called the key expired. A transaction judges it again under a lock, for which that reader waits.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::{Context, Poll};

use super::scheduler::{self, Claim, Ending, Shown};
use super::{Commitment, Declared};
use crate::composite::Consent;
use crate::composite::executor::Handle;
use crate::error::Error;
use crate::transactions::version::{Change, Version};
use quorate_protocol::certificate::Certificate;
use quorate_protocol::record;

/// Applies an update's `function`, which is given the key's version with no expired value, and its public
/// version unless another member has written it. Gives the decision's certificate if the function wrote.
pub(in crate::composite) async fn renew(
    handle: &Handle,
    (name, consent): (Vec<u8>, Option<Consent>),
    mut function: impl FnMut(&Version, Option<record::Version>) -> Option<Change> + 'static,
) -> Result<Option<Certificate>, Error> {
    let claims = vec![Claim::new(
        handle,
        &Declared::<record::Version> { name, may_write: true, required: None },
    )];
    let run = move |_: &mut Context, shown: &[Shown]| {
        Poll::Ready(Ok(Some(vec![function(&shown[0].version, shown[0].public)])))
    };
    let standing = (Default::default(), Commitment::new(consent));
    match scheduler::submit(handle, claims, Rc::new(RefCell::new(run)), standing).await? {
        Ending::Committed(certificates) => Ok(certificates.and_then(|mut all| all.pop())),
        Ending::Changed | Ending::Withdrawn(_) => unreachable!("it has no version, and answers"),
    }
}
