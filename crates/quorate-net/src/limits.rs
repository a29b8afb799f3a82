//! What a peer can make an endpoint spend.

use std::time::Duration;

/// An endpoint's bounds. The defaults suit both replicas and clients.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Connections. An eighth are kept for strangers, the callers that the driver has not
    /// [admitted](crate::Endpoint::admit), and at the limit a new one displaces an old one. Past the
    /// other seven eighths, the namespace with most sessions loses one.
    pub connections: usize,
    /// How long a dial may take, and how long a caller has to send its first frame.
    pub handshake: Duration,
    /// How long a dialled session may owe a reply and bring no byte, before it is pinged. An idle one
    /// gets four times that. Once as long has passed after the ping, a new connection may replace it.
    pub silence: Duration,
    /// The longest first frame from a caller, in bytes.
    pub first_frame: usize,
    /// How many of a caller's requests one poll reports. Each may ask for a 1 MiB value, so this
    /// also bounds how far past `pause_output` its replies can go.
    pub requests_per_turn: usize,
    /// Once a poll has reported this many requests, other connections wait for the next. Replies
    /// are built before they are queued, so no other limit bounds the memory that they take. A
    /// read of many bytes counts as several requests.
    pub total_requests_per_turn: usize,
    /// How many callers that seldom ask anything one poll serves, beside the busy ones. They have
    /// a `total_requests_per_turn` of their own.
    pub crowd_per_turn: usize,
    /// A caller's requests are left unread while this many bytes wait to go to it.
    pub pause_output: usize,
    /// A connection is dropped if this many bytes wait to go to it.
    pub max_output: usize,
    /// Once all connections together hold more bytes than this, the namespace or server that
    /// holds most loses connections. Strangers go first while they hold over an eighth.
    pub max_buffered: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 32_768,
            handshake: Duration::from_secs(5),
            silence: Duration::from_secs(3),
            first_frame: 8 << 10,
            requests_per_turn: 128,
            total_requests_per_turn: 1024,
            crowd_per_turn: 16,
            pause_output: 2 << 20,
            max_output: 256 << 20,
            max_buffered: 1 << 30,
        }
    }
}
