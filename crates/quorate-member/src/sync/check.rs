//! Signature checks that the driver may run on other threads.

use crate::pass;

/// Signatures that have yet to be checked.
#[derive(Debug)]
pub struct Check {
    /// The [serial number](super::sets::Set::serial) of the set that waits for it.
    pub(super) set: u64,
    pub(super) check: Box<pass::Check>,
}

/// The outcome of a [`Check`].
#[derive(Clone, Debug)]
pub struct Checked {
    pub(super) set: u64,
    pub(super) checked: Box<pass::Checked>,
}

impl Check {
    /// Does the work, which may take some milliseconds.
    pub fn run(self) -> Checked {
        Checked { set: self.set, checked: Box::new(self.check.run()) }
    }
}
