//! What an attack can see and use when it makes up a lie.

use quorate_protocol::crypto::{PublicKey, SecretKey, Signature, Signed};
use quorate_protocol::incarnation::{Incarnation, Standing};
use quorate_protocol::map::Map;
use quorate_protocol::record::{Fingerprint, Hashed, Key, Namespace};
use quorate_protocol::time::{MILLISECOND, Micros, Now};
use quorate_protocol::wire::{Answer, Reply, Request, RequestId, Scope, Want};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use super::memory::Memory;

/// The least time between two of a session's lies that cost the liar much to tell.
pub(super) const COSTLY_LIE_GAP: Micros = 20 * MILLISECOND;

/// What attacks need to know of a request.
#[derive(Clone, Copy)]
pub(crate) enum Question {
    Read(Key, Want),
    WriteBack(Key, Fingerprint),
    Prepare(Key, Want),
    Pull { brief: bool },
    Merge,
    Other,
}

impl Question {
    /// The request's id and its gist, if it has a reply.
    pub fn of(namespace: Namespace, asked: &Request) -> Option<(RequestId, Self)> {
        let key = |&id| Key { namespace, id };
        Some(match asked {
            Request::Read { request, id, want } => (*request, Self::Read(key(id), *want)),
            Request::WriteBack { request, record } => {
                (*request, Self::WriteBack(record.key, record.fingerprint()))
            }
            Request::Prepare { request, prepare } => {
                (*request, Self::Prepare(key(&prepare.id), prepare.want))
            }
            Request::Pull { request, scope, .. } => {
                (*request, Self::Pull { brief: *scope == Scope::Receipts })
            }
            Request::Fence { request, .. }
            | Request::Facts { request, lasting: false, .. }
            | Request::Superseded { request, .. } => (*request, Self::Merge),
            Request::Write { request, .. }
            | Request::Lookup { request, .. }
            | Request::Facts { request, .. }
            | Request::Fetch { request, .. }
            | Request::List { request, .. }
            | Request::Status { request }
            | Request::Override { request, .. } => (*request, Self::Other),
            _ => return None,
        })
    }

    pub fn key(&self) -> Option<Key> {
        match *self {
            Self::Read(key, _) | Self::WriteBack(key, _) | Self::Prepare(key, _) => Some(key),
            _ => None,
        }
    }
}

/// The request that `reply` answers, if any.
pub(super) fn request_of(reply: &Reply) -> Option<RequestId> {
    match reply {
        Reply::Holds { request, .. }
        | Reply::Found { request, .. }
        | Reply::Written { request, .. }
        | Reply::Promised { request, .. }
        | Reply::Outbid { request, .. }
        | Reply::Notice { request, .. }
        | Reply::Facts { request, .. }
        | Reply::Superseded { request, .. }
        | Reply::Page { request, .. }
        | Reply::Fetched { request, .. }
        | Reply::Status { request, .. }
        | Reply::Listed { request, .. }
        | Reply::Done { request }
        | Reply::Refused { request, .. } => Some(*request),
        _ => None,
    }
}

/// What a liar lies with.
pub(super) struct Props {
    pub key: SecretKey,
    /// The same on liars that collude.
    pub shared_seed: u64,
    pub rng: Xoshiro256PlusPlus,
    pub memory: Memory,
    /// The last incarnation that it made up.
    pub incarnation: Option<Signed<Incarnation>>,
}

/// One request, or its reply, and all around it.
pub(super) struct Scene<'a> {
    pub now: Now,
    pub map: &'a Map,
    pub props: &'a mut Props,
    pub request: RequestId,
    pub question: Question,
    /// Who asked.
    pub requester: PublicKey,
    pub namespace: Namespace,
    /// The replica's true standing in this session.
    pub standing: Option<&'a Standing>,
    pub next_costly_lie: &'a mut Micros,
}

impl Scene<'_> {
    /// Whether it is time for another lie that costs the liar much to tell.
    pub fn can_afford(&mut self) -> bool {
        let due = self.now.steady >= *self.next_costly_lie;
        if due {
            *self.next_costly_lie = self.now.steady + COSTLY_LIE_GAP;
        }
        due
    }

    /// One of `options`, at random.
    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.props.rng.random_range(0..options.len())]
    }

    /// What `honest` would be if the replica held `record`, or nothing.
    pub fn as_if_holding(&self, record: Option<&Hashed>, honest: &Reply) -> Option<Reply> {
        let request = self.request;
        Some(match (self.question, honest) {
            (Question::Read(_, want), Reply::Holds { .. }) => {
                Reply::Holds { request, answer: show(record, want) }
            }
            (Question::WriteBack(_, fingerprint), Reply::Holds { .. }) => {
                Reply::Holds { request, answer: Answer::Fingerprint(fingerprint) }
            }
            (Question::Prepare(_, want), Reply::Promised { .. }) => {
                let answer = show(record, want);
                Reply::Promised {
                    request,
                    answer,
                    proposals: Vec::new(),
                    forgotten: false,
                    accepted: None,
                }
            }
            _ => return None,
        })
    }
}

/// As much of `record` as is wanted.
pub(super) fn show(record: Option<&Hashed>, want: Want) -> Answer {
    let Some(Hashed { record, fingerprint, .. }) = record else { return Answer::Absent };
    match want {
        Want::Fingerprint => Answer::Fingerprint(*fingerprint),
        Want::Value => {
            Answer::Value { version: record.version, ciphertext: record.ciphertext.clone() }
        }
        Want::Record => Answer::Record(Box::new(record.clone())),
    }
}

/// Keeps a signature well formed, so that only the full check rejects it.
pub(super) fn spoil(signature: &mut Signature) {
    signature.0[40] ^= 1;
}
