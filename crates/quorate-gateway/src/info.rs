//! `INFO`. Its figures are this gateway's own. It has no `Keyspace`, since counting keys reads them all.

use std::sync::Arc;

use bytes::Bytes;

use crate::command::is;
use crate::describe::REDIS_VERSION;
use crate::limits::MAX_CONNECTIONS;
use crate::metrics::Metrics;
use crate::resp::Reply;

/// The memory that this process has in use.
fn resident_bytes() -> Option<usize> {
    let pages =
        std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse::<usize>();
    Some(pages.ok()? * rustix::param::page_size())
}

pub(crate) fn info(metrics: Option<Arc<Metrics>>, arguments: &[Bytes]) -> Reply {
    let Some(metrics) = metrics else { return Reply::Verbatim(String::new()) };
    let server = format!(
        "redis_version:{REDIS_VERSION}\r\nserver_name:quorate\r\nquorate_version:{}\r\n\
         redis_mode:standalone\r\nprocess_id:{}\r\nuptime_in_seconds:{}",
        env!("CARGO_PKG_VERSION"),
        std::process::id(),
        metrics.started.elapsed().as_secs(),
    );
    let clients = format!(
        "connected_clients:{}\r\nblocked_clients:{}\r\nmaxclients:{MAX_CONNECTIONS}",
        metrics.connections.get(),
        metrics.waiting_pops.get()
    );
    let used = resident_bytes().map(|it| format!("used_memory:{it}\r\nused_memory_rss:{it}\r\n"));
    let memory = used.unwrap_or_default() + "maxmemory:0\r\nmaxmemory_policy:noeviction";
    let stats = format!(
        "total_connections_received:{}\r\ntotal_commands_processed:{}\r\nrejected_connections:{}\r\n\
         total_error_replies:{}\r\nevicted_keys:0",
        metrics.accepted_connections.get(),
        metrics.commands(),
        metrics.refused_connections.get(),
        metrics.errors(),
    );
    let sections = [
        ("Server", server.as_str()),
        ("Clients", &clients),
        ("Memory", &memory),
        ("Persistence", "loading:0"),
        ("Stats", &stats),
        ("Replication", "role:master"),
        ("Cluster", "cluster_enabled:0"),
    ];
    let asked = |name: &str| arguments.iter().any(|word| is(word, name));
    let all = arguments.is_empty() || ["default", "all", "everything"].into_iter().any(asked);
    let shown: Vec<String> = sections
        .into_iter()
        .filter(|(name, _)| all || asked(name))
        .map(|(name, fields)| format!("# {name}\r\n{fields}\r\n"))
        .collect();
    Reply::Verbatim(shown.join("\r\n"))
}
