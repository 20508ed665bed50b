//! Looks names up, on one thread for the process, which starts when it is first needed.

use std::io;
use std::net::{IpAddr, SocketAddr};

use hickory_resolver::proto::op::Query;
use hickory_resolver::proto::rr::{Name, RecordType};
use hickory_resolver::{Hosts, TokioResolver};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

/// Runs a task that calls [`resolve`]. The program's own runtime may be blocked, or lack sockets.
pub(crate) fn spawn(task: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
    static RUNTIME: Mutex<Option<Runtime>> = Mutex::new(None);
    let start =
        || Builder::new_multi_thread().worker_threads(1).thread_name("grano-lookup").enable_all().build();
    match &mut *RUNTIME.lock() {
        Some(runtime) => runtime.spawn(task),
        none => none.insert(start()?).spawn(task),
    };
    Ok(())
}

/// The addresses of a `host:port`. The system's settings are read each time and nothing is cached, so a
/// node that has moved is found by the next round of dialling.
pub(crate) async fn resolve(hint: &str) -> io::Result<Vec<SocketAddr>> {
    let hosts = Hosts::from_system().unwrap_or_default();
    resolve_with(hint, &hosts, || TokioResolver::builder_tokio()?.build()).await
}

async fn resolve_with(
    hint: &str,
    hosts: &Hosts,
    resolver: impl FnOnce() -> Result<TokioResolver, hickory_resolver::net::NetError>,
) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = hint.parse() {
        return Ok(vec![address]);
    }
    let parts = hint.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
    let (host, port) =
        parts.filter(|(host, _)| !host.is_empty()).ok_or_else(|| io::Error::other("expected a host:port"))?;
    let name = Name::from_ascii(host).map_err(io::Error::other)?;
    // Like the C library, and unlike the resolver, ask no server about a name that the hosts file lists.
    let listed = [RecordType::A, RecordType::AAAA]
        .map(|kind| hosts.lookup_static_host(&Query::query(name.clone(), kind)));
    let records = listed.iter().flatten().flat_map(|lookup| lookup.answers());
    let mut found: Vec<IpAddr> = records.filter_map(|record| record.data.ip_addr()).collect();
    if found.is_empty() {
        let resolver = resolver().map_err(io::Error::other)?;
        found.extend(resolver.lookup_ip(name).await.map_err(io::Error::other)?.iter());
        found.sort_by_key(IpAddr::is_ipv6);
    }
    Ok(found.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
}

#[cfg(test)]
mod tests {
    use hickory_resolver::config::{NameServerConfig, ResolverConfig};
    use hickory_resolver::net::runtime::TokioRuntimeProvider;
    use hickory_resolver::proto::op::Message;
    use hickory_resolver::proto::rr::{RData, Record};
    use tokio::net::UdpSocket;

    use super::*;

    #[tokio::test]
    async fn no_server_is_asked_about_a_listed_or_malformed_name() {
        let mut hosts = Hosts::default();
        hosts.read_hosts_conf(&b"127.0.0.7 seven Node_7.test\n"[..]).unwrap();
        for hint in ["seven:7", "node_7.test:7", "NODE_7.test.:7", "127.0.0.7:7"] {
            let found = resolve_with(hint, &hosts, || unreachable!()).await.unwrap();
            assert_eq!(found, [SocketAddr::from(([127, 0, 0, 7], 7))], "{hint}");
        }
        for hint in ["seven", "seven:70000", "a b:7", "a..b:7", ":7"] {
            assert!(resolve_with(hint, &hosts, || unreachable!()).await.is_err(), "{hint}");
        }
    }

    #[tokio::test]
    async fn other_names_are_asked_of_the_server() {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut server = NameServerConfig::udp([127, 0, 0, 1].into());
        server.connections[0].port = socket.local_addr().unwrap().port();
        tokio::spawn(async move {
            let mut packet = [0; 1500];
            while let Ok((length, from)) = socket.recv_from(&mut packet).await {
                let mut reply = Message::from_vec(&packet[..length]).unwrap().into_response();
                let query = reply.queries[0].clone();
                if query.query_type() == RecordType::A {
                    let address = RData::from(IpAddr::from([127, 0, 0, 8]));
                    reply.add_answer(Record::from_rdata(query.name().clone(), 60, address));
                }
                socket.send_to(&reply.to_vec().unwrap(), from).await.unwrap();
            }
        });
        let config = ResolverConfig::from_parts(None, Vec::new(), vec![server]);
        let resolver = || TokioResolver::builder_with_config(config, TokioRuntimeProvider::default()).build();
        let found = resolve_with("eight.test:8", &Hosts::default(), resolver).await.unwrap();
        assert_eq!(found, [SocketAddr::from(([127, 0, 0, 8], 8))]);
    }
}
