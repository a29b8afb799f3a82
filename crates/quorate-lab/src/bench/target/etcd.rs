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
    #[prost(bytes = "bytes", tag = "5")]
    value: Bytes,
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
            connections.push(Connection { sender, range, put, delete });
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

impl Target for Etcd {
    fn call(&self, slot: usize, key: u64, request: Request) -> Call<Action> {
        let call = match request {
            Request::Get => {
                return Box::pin(self.get(slot, key).map_ok(|found| Action::Get { found }));
            }
            Request::Put(id) => self.send(slot, |to| &to.put, key, self.data.value(key, id)),
            Request::Delete => self.send(slot, |to| &to.delete, key, Vec::new()),
            Request::Swap { .. } | Request::Increment => unreachable!("the plan refuses these"),
        };
        Box::pin(call.map_ok(move |_| request.unanswered()))
    }

    fn multi_get(&self, slot: usize, keys: Vec<u64>) -> Call<Vec<Option<Value>>> {
        Box::pin(try_join_all(keys.into_iter().map(|key| self.get(slot, key))))
    }
}

/// Makes one call, and returns the reply's message.
async fn unary(sender: SendRequest<Bytes>, uri: Uri, message: KeyRequest) -> anyhow::Result<Bytes> {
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
