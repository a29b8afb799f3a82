//! Runs an update that makes a key outlive its deadline, as a transaction on that key.
//!
//! A plain update judges the deadline first, and may take effect any time later, when a reader has
//! long called the key expired. A transaction judges it under a lock, for which that reader waits.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::{FutureExt, future};

use super::Declared;
use super::scheduler::{self, Claim, Ending, Turn};
use crate::client::Success;
use crate::composite::executor::Handle;
use crate::composite::resolve::Seen;
use crate::envelope::{Annotated, Content, Envelope};
use crate::error::Error;

/// Applies the `function` of an update that has written nothing, and has ended with `found`.
pub(in crate::composite) async fn renew(
    handle: &Handle,
    found: Success,
    mut function: impl FnMut(Option<&[u8]>) -> Option<Vec<u8>> + 'static,
) -> Result<Success, Error> {
    let envelope = found.found.as_deref().and_then(Envelope::decode);
    let name = envelope.expect("it has found a deadline").name.to_vec();
    drop(found);
    let key = Declared { name: name.clone(), may_write: true, required: None };
    let last = Rc::new(Cell::new(Success::default()));
    let own = last.clone();
    let run = move |mut seen: Vec<Seen>| {
        let Seen { content, mark, version, annotation } = seen.remove(0);
        let old = content.as_ref().map(Content::borrowed);
        let found = Envelope { content: old, mark, ..Envelope::plain(&name, None) };
        let found = Some(found.annotated(&annotation).encode());
        let written = function(found.as_deref());
        own.set(Success { found, version, ..Success::default() });
        let new = written.as_deref().and_then(Envelope::decode);
        let new = new.map_or(content.into(), |new| Annotated {
            content: new.content.map(|content| content.owned()),
            annotation: new.annotation.into(),
        });
        future::ready(Ok(Some(vec![new]))).boxed_local()
    };
    let (claims, run) = (vec![Claim::new(handle, key, None)], Box::new(run));
    match scheduler::submit(handle, claims, (run, Turn::Renewal), Default::default()).await? {
        Ending::Committed(mut certificates) => {
            Ok(Success { certificate: certificates.pop(), ..last.take() })
        }
        Ending::Changed | Ending::Withdrawn(_) => unreachable!("it has no version, and answers"),
    }
}
