//! etcd 3.5, for comparison. It speaks gRPC straight over HTTP/2, with only the fields that it
//! needs, so that the client costs etcd as little as it can. Reads are linearizable, etcd's default.

use std::net::SocketAddr;

use anyhow::{Context, bail, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use h2::client::SendRequest;
use http::{HeaderMap, HeaderValue, Uri, header};
use prost::Message;
use tokio::net::TcpStream;

use super::{Call, Failure, Request, Target};
use crate::bench::data::{self, Data};
use crate::history::{Action, Value};

const WINDOW: u32 = 1 << 30;
const MAX_REPLY: usize = 4 << 20;
/// A gRPC message starts with a compression flag and a length.
const PREFIX: usize = 5;
/// The `target` of a comparison of `mod_revision`.
const MOD: i32 = 2;

/// Has the field numbers of `RangeRequest`, `PutRequest` and `DeleteRangeRequest`.
#[derive(Message)]
struct KeyRequest {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
    /// Empty, and so left out, except in a put.
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    pairs: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(int64, tag = "3")]
    mod_revision: i64,
    #[prost(bytes = "bytes", tag = "5")]
    value: Bytes,
}

#[derive(Message)]
struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<RequestOp>,
    #[prost(message, repeated, tag = "3")]
    failure: Vec<RequestOp>,
}

/// Tests for equality, which is the default.
#[derive(Message)]
struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "vec", tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, optional, tag = "1")]
    range: Option<KeyRequest>,
    #[prost(message, optional, tag = "2")]
    put: Option<KeyRequest>,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(bool, tag = "2")]
    succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    responses: Vec<ResponseOp>,
}

#[derive(Message)]
struct ResponseOp {
    #[prost(message, required, tag = "1")]
    range: RangeResponse,
}

pub struct Etcd {
    connections: Vec<Connection>,
    data: Data,
}

struct Connection {
    sender: SendRequest<Bytes>,
    range: Uri,
    put: Uri,
    delete: Uri,
    txn: Uri,
}

impl Etcd {
    pub async fn connect(members: &[SocketAddr], each: u32, data: Data) -> anyhow::Result<Self> {
        let mut connections = Vec::new();
        for address in members.iter().cycle().take(members.len() * each as usize) {
            let stream = TcpStream::connect(address).await;
            let stream = stream.with_context(|| format!("can't reach etcd at {address}"))?;
            stream.set_nodelay(true)?;
            let (sender, connection) = h2::client::Builder::new()
                .initial_window_size(WINDOW)
                .initial_connection_window_size(WINDOW)
                .handshake(stream)
                .await?;
            tokio::spawn(connection);
            let uri = |method| format!("http://{address}/etcdserverpb.KV/{method}").parse();
            let (range, put, delete) = (uri("Range")?, uri("Put")?, uri("DeleteRange")?);
            connections.push(Connection { sender, range, put, delete, txn: uri("Txn")? });
        }
        Ok(Self { connections, data })
    }

    fn send(
        &self,
        slot: usize,
        method: fn(&Connection) -> &Uri,
        key: u64,
        value: Vec<u8>,
    ) -> impl Future<Output = Result<Bytes, Failure>> + use<> {
        let connection = &self.connections[slot % self.connections.len()];
        let request = KeyRequest { key: data::name(key).into(), value };
        unary(connection.sender.clone(), method(connection).clone(), request)
            .map_err(Failure::unknown)
    }

    fn get(
        &self,
        slot: usize,
        key: u64,
    ) -> impl Future<Output = Result<Option<Value>, Failure>> + use<> {
        let (data, call) = (self.data, self.send(slot, |to| &to.range, key, Vec::new()));
        async move {
            let response = RangeResponse::decode(call.await?).map_err(Failure::unknown)?;
            Ok(response.pairs.first().map(|pair| data.identify(key, &pair.value)))
        }
    }
}

/// Reads the accounts and the idempotency key in one `Txn`, and writes in another if they have not
/// changed. One that fails reads them again, as in etcd's own STM.
async fn transfer(
    (sender, uri): (SendRequest<Bytes>, Uri),
    [from, to]: [u64; 2],
    (id, row): (Value, Vec<u8>),
) -> anyhow::Result<()> {
    let [done, sent, received] = data::transfer_names(id);
    let read = [data::name(from).to_vec(), data::name(to).to_vec(), done];
    let key = |key: &Vec<u8>, value| Some(KeyRequest { key: key.clone(), value });
    let ranges =
        || read.iter().map(|name| RequestOp { range: key(name, Vec::new()), put: None }).collect();
    let mut request = TxnRequest { success: ranges(), ..TxnRequest::default() };
    loop {
        let is_write = !request.compare.is_empty();
        let response = TxnResponse::decode(unary(sender.clone(), uri.clone(), request).await?)?;
        if is_write && response.succeeded {
            return Ok(());
        }
        let found = Vec::from_iter(response.responses.iter().map(|it| it.range.pairs.first()));
        let [payer, payee, None] = found[..] else { bail!("the idempotency key exists") };
        let compare = read.iter().zip(&found).map(|(name, pair)| {
            let mod_revision = Some(pair.map_or(0, |pair| pair.mod_revision));
            Compare { target: MOD, key: name.clone(), mod_revision }
        });
        let moved =
            |pair: Option<&KeyValue>, change| data::moved(pair.map(|it| &it.value[..]), change);
        let values = [moved(payer, -1), moved(payee, 1), "1".into(), row.clone(), row.clone()];
        let puts = read.iter().chain([&sent, &received]).zip(values);
        let success = puts.map(|(name, value)| RequestOp { range: None, put: key(name, value) });
        request = TxnRequest {
            compare: compare.collect(),
            success: success.collect(),
            failure: ranges(),
        };
    }
}

impl Target for Etcd {
    fn call(&self, slot: usize, key: u64, request: Request) -> Call<Action> {
        let call = match request {
            Request::Get => {
                return Box::pin(self.get(slot, key).map_ok(|found| Action::Get { found }));
            }
            Request::Put(id) => self.send(slot, |to| &to.put, key, self.data.value(key, id)),
            Request::Delete => self.send(slot, |to| &to.delete, key, Vec::new()),
            Request::Transfer { to, id } => {
                let Connection { sender, txn, .. } =
                    &self.connections[slot % self.connections.len()];
                let call = transfer(
                    (sender.clone(), txn.clone()),
                    [key, to],
                    (id, self.data.value(key, id)),
                );
                return Box::pin(
                    call.map_ok(move |()| request.unanswered()).map_err(Failure::unknown),
                );
            }
            Request::Swap { .. } | Request::Increment | Request::Payment { .. } => {
                unreachable!("the plan refuses these")
            }
        };
        Box::pin(call.map_ok(move |_| request.unanswered()))
    }

    /// etcd has no way to settle a key.
    fn inspect(&self, slot: usize, name: Vec<u8>, _: bool) -> Call<Option<Vec<u8>>> {
        let Connection { sender, range, .. } = &self.connections[slot % self.connections.len()];
        let call =
            unary(sender.clone(), range.clone(), KeyRequest { key: name, value: Vec::new() });
        Box::pin(async move {
            let response = RangeResponse::decode(call.await.map_err(Failure::unknown)?);
            Ok(response.map_err(Failure::unknown)?.pairs.pop().map(|pair| pair.value.into()))
        })
    }

    fn multi_get(&self, slot: usize, keys: Vec<u64>) -> Call<Vec<Option<Value>>> {
        Box::pin(try_join_all(keys.into_iter().map(|key| self.get(slot, key))))
    }
}

/// Makes one call, and returns the reply's message.
async fn unary(
    sender: SendRequest<Bytes>,
    uri: Uri,
    message: impl Message,
) -> anyhow::Result<Bytes> {
    let mut body = BytesMut::with_capacity(PREFIX + message.encoded_len());
    body.put_u8(0);
    body.put_u32(message.encoded_len() as u32);
    message.encode(&mut body)?;
    let head = http::Request::post(uri)
        .header(header::CONTENT_TYPE, HeaderValue::from_static("application/grpc"))
        .header(header::TE, HeaderValue::from_static("trailers"))
        .body(())?;
    let (response, mut stream) = sender.ready().await?.send_request(head, false)?;
    stream.send_data(body.freeze(), true)?;

    let (head, mut stream) = response.await?.into_parts();
    let mut reply = BytesMut::new();
    while let Some(chunk) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(chunk.len())?;
        reply.put(chunk);
        ensure!(reply.len() <= MAX_REPLY, "the reply is over {MAX_REPLY} bytes");
    }
    // A call that fails at once has its status in the headers.
    check_status(&stream.trailers().await?.unwrap_or(head.headers))?;
    ensure!(reply.len() >= PREFIX, "the reply is empty");
    Ok(reply.freeze().slice(PREFIX..))
}

fn check_status(headers: &HeaderMap) -> anyhow::Result<()> {
    match headers.get("grpc-status") {
        Some(status) if status == "0" => Ok(()),
        status => bail!("gRPC status {status:?}: {:?}", headers.get("grpc-message")),
    }
}
