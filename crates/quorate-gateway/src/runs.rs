//! Runs scripts.
//!
//! A script is a command of a [`Transaction`](crate::transaction::Transaction), and so a pure function
//! of that transaction's keys. But only a run shows which keys it uses, whether it writes, and whether
//! it needs the time. So a run that lacks any of those changes nothing, and the next is given them.
//! A transaction with no script comes here too, if it is slow or must wait for the time.
//!
//! | Part | Job |
//! |---|---|
//! | `run` | One run, on given contents |
//! | `workers` | Runs the slow ones |
//! | `threads` | Chooses the thread for a run |
//! | `time` | Chooses its time |
//! | `runner` | Keeps a slow run for as long as its keys are unchanged |
//! | `call` | Repeats runs until one counts |

mod call;
mod run;
mod runner;
#[cfg(test)]
mod tests;
mod threads;
mod time;
mod workers;

pub(crate) use self::call::run;
