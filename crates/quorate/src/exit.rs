//! Exit codes.

/// How a command ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Success = 0,
    /// The answer is no: an absent key, a failed comparison, an invalid certificate.
    No = 1,
    /// Bad arguments or files, or any other mistake on this machine.
    BadInput = 2,
    /// The cluster did not do it, and it is safe to try again.
    Unavailable = 3,
    /// The write may have taken effect.
    OutcomeUnknown = 4,
    /// The next map needs the operator's signature.
    NeedsSignature = 5,
}

impl Exit {
    pub(crate) fn of(error: &anyhow::Error) -> Self {
        use quorate_client::rotation::RotationError;
        use quorate_client::{Cause, Error, Reason};
        if error.is::<quorate_client::cut::Unavailable>() || error.is::<crate::bulk::Stuck>() {
            return Self::Unavailable;
        }
        let cause = match error.downcast_ref::<RotationError>() {
            Some(
                RotationError::Overtaken | RotationError::Closed | RotationError::Incomplete { .. },
            ) => {
                return Self::Unavailable;
            }
            Some(RotationError::Cluster(Error::OutcomeUnknown(_))) => return Self::Unavailable,
            Some(RotationError::Cluster(cause)) => Some(cause),
            _ => error.downcast_ref::<Error>(),
        };
        match cause {
            Some(Error::OutcomeUnknown(_)) => Self::OutcomeUnknown,
            Some(Error::NotApplied(Reason::Protocol(
                Cause::Denied(_) | Cause::ReadOnly | Cause::Undecryptable(_) | Cause::LeftBehind(_),
            ))) => Self::BadInput,
            Some(Error::NotApplied(Reason::Protocol(_))) => Self::Unavailable,
            _ => Self::BadInput,
        }
    }
}
