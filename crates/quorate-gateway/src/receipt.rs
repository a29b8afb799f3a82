//! Recognises the two transactions by which a Celery worker records a job that it has popped, and that it is done.
//!
//! Celery takes any error of the first for fatal, and loses the job. It sets no timeout, and gives no name of its own.
//! Both are harmless to send twice, so another program that sends one loses nothing by waiting.

use bytes::Bytes;

/// What a transaction has queued so far.
#[derive(Default)]
pub(crate) enum Receipt {
    #[default]
    Empty,
    /// It needs this command on the same tag.
    Half(&'static str, Bytes),
    Whole,
    Other,
}

impl Receipt {
    pub(crate) fn add(&mut self, command: &str, arguments: &[Bytes]) {
        *self = match (&*self, command, arguments) {
            (Self::Empty, "zadd", [_, _, tag]) => Self::Half("hset", tag.clone()),
            (Self::Empty, "zrem", [_, tag]) => Self::Half("hdel", tag.clone()),
            (Self::Half("hset", first), "hset", [_, tag, _])
            | (Self::Half("hdel", first), "hdel", [_, tag])
                if tag == first =>
            {
                Self::Whole
            }
            _ => Self::Other,
        };
    }
}
