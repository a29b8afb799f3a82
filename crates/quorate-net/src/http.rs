//! `/metrics`, `/livez` and `/readyz`, for replicas and gateways.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::sync::oneshot;

/// A new connection displaces the oldest, or idle ones could make a healthy process look dead.
const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST: usize = 16 << 10;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PLAIN: &str = "text/plain; charset=utf-8";

/// What a process says about itself. The server's own thread calls it, so it must be quick.
pub trait Probe: Send + Sync + 'static {
    /// Its metrics as OpenMetrics text, which the `prometheus-client` crate writes.
    fn metrics(&self) -> String;

    /// Whether it can serve, or why not.
    fn ready(&self) -> Result<(), String>;

    /// Whether it is running at all, or why it should be restarted.
    fn live(&self) -> Result<(), String> {
        Ok(())
    }
}

/// Serves a [`Probe`] from a thread of its own, until dropped.
#[derive(Debug)]
pub struct Server {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    /// Listens on `address`.
    pub fn start(address: SocketAddr, probe: Arc<dyn Probe>) -> io::Result<Self> {
        let listener = TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let (stop, stopped) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let registered = {
            let _context = runtime.enter();
            tokio::net::TcpListener::from_std(listener)
        };
        let listener = match registered {
            Ok(listener) => listener,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let thread = std::thread::Builder::new().name("http".into()).spawn(move || {
            runtime.spawn(accept(listener, probe));
            let _ = runtime.block_on(stopped);
        })?;
        Ok(Self { address, running: Some((stop, thread)) })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

async fn accept(listener: tokio::net::TcpListener, probe: Arc<dyn Probe>) {
    let mut exchanges = VecDeque::<tokio::task::JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let probe = probe.clone();
        let service = service_fn(move |request| {
            let response = respond(&*probe, request.method(), request.uri().path());
            std::future::ready(Ok::<_, Infallible>(response))
        });
        let exchange = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST)
            .serve_connection(TokioIo::new(stream), service);
        exchanges.retain(|exchange| !exchange.is_finished());
        if exchanges.len() == MAX_CONNECTIONS
            && let Some(oldest) = exchanges.pop_front()
        {
            oldest.abort();
        }
        exchanges.push_back(tokio::spawn(tokio::time::timeout(EXCHANGE_TIMEOUT, exchange)));
        // A request that has already come is answered before a backlog can displace it.
        tokio::task::yield_now().await;
    }
}

fn respond(probe: &dyn Probe, method: &Method, path: &str) -> Response<Full<Bytes>> {
    let verdict = |health: Result<(), String>| match health {
        Ok(()) => (StatusCode::OK, PLAIN, "ok\n".to_owned()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, PLAIN, why + "\n"),
    };
    let (status, content_type, body) = match path {
        _ if method != Method::GET && method != Method::HEAD => {
            (StatusCode::METHOD_NOT_ALLOWED, PLAIN, "use GET\n".to_owned())
        }
        "/metrics" => (StatusCode::OK, OPEN_METRICS, probe.metrics()),
        "/livez" => verdict(probe.live()),
        "/readyz" => verdict(probe.ready()),
        _ => (StatusCode::NOT_FOUND, PLAIN, "try /metrics, /livez or /readyz\n".to_owned()),
    };
    let mut response = Response::new(Full::from(body));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
