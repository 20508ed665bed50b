//! Which addresses a node gives out, and which it agrees to dial.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};

use grano_transport::{Scope, VIA};
use grano_vat::Reach;
use tungstenite::http::Uri;

use crate::dns;

/// Domains that the internet's DNS does not serve.
const INSIDE_DOMAINS: [&str; 8] =
    ["corp", "home", "home.arpa", "internal", "lan", "local", "localdomain", "test"];

/// Which addresses a hint may lead to. Strangers choose hints, so without a policy they could make a
/// node knock on doors that only it can reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum DialPolicy {
    /// A node that advertises a public address dials only public addresses. Any other node also dials
    /// private and loopback ones. Link-local addresses are dialled only by a node that is on one.
    #[default]
    Auto,
    /// Only public addresses, wherever the node is.
    PublicOnly,
    /// Any unicast address.
    Anywhere,
    /// No address, not even a keeper's or a seed's. For trying out a backup, whose posts and alarms would otherwise
    /// reach real nodes under the real node's key.
    Nobody,
}

impl DialPolicy {
    /// Whether an address that it allows may be dialled for somebody with `reach`.
    #[doc(hidden)]
    pub fn lends(self, reach: Reach, target: IpAddr) -> bool {
        self != Self::Auto || Scope::reach(target) <= reach
    }

    /// The policy as it applies to a node with these hints, for other transports to follow.
    pub fn filter(self, own_hints: &[String]) -> impl Fn(IpAddr) -> bool + use<> {
        let own = scope_of_node(own_hints);
        move |target| self.allows(own, target)
    }

    /// Whether a node whose widest address is in `own` may follow a hint to `target`.
    pub(crate) fn allows(self, own: Scope, target: IpAddr) -> bool {
        let Some(target) = Scope::of(target) else { return false };
        match (self, target) {
            (Self::Nobody, _) => false,
            (Self::Anywhere, _) | (_, Scope::Public) => true,
            (Self::PublicOnly, _) => false,
            (Self::Auto, Scope::LinkLocal) => own == Scope::LinkLocal,
            (Self::Auto, Scope::Loopback | Scope::Private) => own != Scope::Public,
        }
    }
}

/// The widest scope among a node's own hints.
pub(crate) fn scope_of_node(hints: &[String]) -> Scope {
    let resolve = |host: &str| (host, 0).to_socket_addrs().into_iter().flatten().map(|it| it.ip()).collect();
    let interfaces = || if_addrs::get_if_addrs().into_iter().flatten().map(|each| each.ip()).collect();
    hints.iter().filter_map(|hint| scope_of_hint(hint, resolve, interfaces)).max().unwrap_or(Scope::Public)
}

/// How far a hint of this node's reaches. In doubt it is public, which is the strict reading.
fn scope_of_hint(
    hint: &str,
    resolve: impl Fn(&str) -> Vec<IpAddr>,
    interfaces: impl Fn() -> Vec<IpAddr>,
) -> Option<Scope> {
    // Whoever can reach a node's relay can reach the node.
    let hint = hint.strip_prefix(VIA).unwrap_or(hint);
    let url = websocket_url(hint);
    let host = url.as_ref().and_then(Uri::host).or(hint.rsplit_once(':').map(|(host, _port)| host));
    let host = host.unwrap_or(hint).trim_matches(['[', ']']);
    // A link-local address may name its interface after a `%`.
    if let Ok(ip) = host.split_once('%').map_or(host, |(ip, _)| ip).parse() {
        return Scope::of(ip);
    }
    let widest = |addresses: Vec<IpAddr>| addresses.into_iter().filter_map(Scope::of).max();
    let name = host.trim_end_matches('.').to_ascii_lowercase();
    let is_under = |domain: &str| name.strip_suffix(domain).is_some_and(|rest| rest.ends_with('.'));
    let is_localhost = name == "localhost" || is_under("localhost");
    // What a name resolves to here says nothing of what it means to others. Behind NAT it is often private.
    if !is_localhost && name.contains('.') && !INSIDE_DOMAINS.into_iter().any(is_under) {
        return Some(Scope::Public);
    }
    match widest(resolve(host)) {
        Some(Scope::Loopback) if is_localhost => Some(Scope::Loopback),
        // Many systems map their own name to loopback, and a container's may be published only after it starts.
        None | Some(Scope::Loopback | Scope::LinkLocal) => widest(interfaces()).max(Some(Scope::Private)),
        scope => scope,
    }
}

/// Whether packets from `own` could reach `remote`, and be answered. A private address may be behind NAT.
pub(crate) fn may_reach(own: IpAddr, remote: IpAddr) -> bool {
    let scopes = Scope::of(own).zip(Scope::of(remote)).filter(|_| own.is_ipv4() == remote.is_ipv4());
    scopes.is_some_and(|(own, remote)| own >= remote.min(Scope::Private))
}

/// The hints of a node that listens on `bound`: those that its operator gave, or else its own addresses.
pub(crate) fn own_hints(advertise: &[String], bound: SocketAddr) -> io::Result<Vec<String>> {
    if !advertise.is_empty() {
        return advertise.iter().map(|hint| check_hint(hint).map(|()| hint.clone())).collect();
    }
    if !bound.ip().is_unspecified() {
        return Ok(vec![bound.to_string()]);
    }
    let mut addresses: Vec<IpAddr> = if_addrs::get_if_addrs()?.iter().map(|each| each.ip()).collect();
    addresses.retain(|ip| ip.is_ipv4() || bound.is_ipv6());
    addresses.retain(|ip| Scope::of(*ip) >= Some(Scope::Private));
    addresses.sort_by_key(|ip| std::cmp::Reverse(Scope::of(*ip)));
    addresses.truncate(4);
    if addresses.is_empty() {
        addresses.push(Ipv4Addr::LOCALHOST.into());
    }
    Ok(addresses.into_iter().map(|ip| SocketAddr::new(ip, bound.port()).to_string()).collect())
}

/// A hint such as `wss://example.com/grano`, which leads clients through a reverse proxy. Nodes pass it over.
pub(crate) fn websocket_url(hint: &str) -> Option<Uri> {
    let has_host = |url: &Uri| url.host().is_some_and(|host| !host.is_empty());
    ["ws://", "wss://"].iter().find(|scheme| hint.starts_with(**scheme))?;
    hint.parse().ok().filter(has_host)
}

fn check_hint(hint: &str) -> io::Result<()> {
    let place = hint.strip_prefix(VIA).unwrap_or(hint);
    let usable = match place.parse::<SocketAddr>() {
        Ok(address) => address.port() != 0 && Scope::of(address.ip()).is_some(),
        Err(_) => websocket_url(place).is_some() || dns::split(place).is_some_and(|(_, port)| port != 0),
    };
    if usable {
        return Ok(());
    }
    let problem =
        format!("cannot advertise {hint:?}: expected a host:port that other nodes can dial, or a wss:// URL");
    Err(io::Error::new(io::ErrorKind::InvalidInput, problem))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOPBACK: &[&str] = &["127.0.0.1", "127.9.9.9", "::1", "::ffff:127.0.0.1", "64:ff9b::7f00:1"];
    const LINK_LOCAL: &[&str] = &["169.254.7.7", "fe80::1", "::ffff:169.254.7.7", "2002:a9fe:707::1"];
    const PRIVATE: &[&str] = &[
        "10.0.0.1",
        "172.16.0.1",
        "172.31.255.1",
        "192.168.1.1",
        "100.64.0.1",
        "fd00::1",
        "::ffff:10.0.0.1",
    ];
    const PUBLIC: &[&str] = &["203.0.113.7", "172.32.0.1", "2001:db8::1", "::ffff:203.0.113.7"];
    const NOBODY: &[&str] =
        &["0.0.0.0", "0.1.2.3", "224.0.0.1", "255.255.255.255", "::", "ff02::1", "::7f00:1"];

    /// The verdicts on loopback, link-local, private and public addresses.
    fn verdicts(policy: DialPolicy, own: Scope) -> [bool; 4] {
        let allows = |ip: &str| policy.allows(own, ip.parse().unwrap());
        assert!(!NOBODY.iter().any(|ip| allows(ip)));
        [LOOPBACK, LINK_LOCAL, PRIVATE, PUBLIC].map(|class| {
            assert!(class.iter().all(|ip| allows(ip) == allows(class[0])), "{class:?} are judged alike");
            allows(class[0])
        })
    }

    #[test]
    fn a_public_node_dials_only_public_addresses() {
        assert_eq!(verdicts(DialPolicy::Auto, Scope::Public), [false, false, false, true]);
    }

    #[test]
    fn an_inside_node_dials_all_but_link_local_addresses() {
        assert_eq!(verdicts(DialPolicy::Auto, Scope::Private), [true, false, true, true]);
        assert_eq!(verdicts(DialPolicy::Auto, Scope::Loopback), [true, false, true, true]);
        assert_eq!(verdicts(DialPolicy::Auto, Scope::LinkLocal), [true; 4]);
    }

    #[test]
    fn an_explicit_policy_ignores_where_the_node_is() {
        assert_eq!(verdicts(DialPolicy::PublicOnly, Scope::Loopback), [false, false, false, true]);
        assert_eq!(verdicts(DialPolicy::Anywhere, Scope::Public), [true; 4]);
        assert_eq!(verdicts(DialPolicy::Nobody, Scope::Loopback), [false; 4]);
    }

    #[test]
    fn one_public_hint_makes_a_node_public() {
        assert_eq!(scope_of_node(&["10.0.0.1:1".into(), "203.0.113.7:1".into()]), Scope::Public);
        assert_eq!(scope_of_node(&["10.0.0.1:1".into(), "127.0.0.1:1".into()]), Scope::Private);
        assert_eq!(scope_of_node(&["10.0.0.1:1".into(), "wss://a.example.com/n".into()]), Scope::Public);
        assert_eq!(scope_of_node(&["10.0.0.1:1".into(), "via:203.0.113.7:1".into()]), Scope::Public);
        assert_eq!(scope_of_node(&["via:10.0.0.1:1".into()]), Scope::Private);
        assert_eq!(scope_of_node(&["wss://127.0.0.1:1/n".into()]), Scope::Loopback);
    }

    /// The scope of a node that advertises `name`, which resolves to `resolved` on a machine at `interface`.
    fn scope(name: &str, resolved: &[&str], interface: &str) -> Scope {
        let parse = |ips: &[&str]| ips.iter().map(|ip| ip.parse().unwrap()).collect();
        scope_of_hint(&format!("{name}:1"), |_| parse(resolved), || parse(&["127.0.0.1", interface])).unwrap()
    }

    #[test]
    fn a_public_name_stays_public_when_it_maps_to_the_inside_address() {
        for resolved in [&["10.0.0.1"][..], &["10.0.0.1", "127.0.1.1"], &["fd00::1"]] {
            assert_eq!(scope("a.example.com", resolved, "10.0.0.1"), Scope::Public, "{resolved:?}");
        }
    }

    #[test]
    fn a_public_name_stays_public_when_its_own_machine_maps_it_to_loopback() {
        for resolved in
            [&["127.0.1.1"][..], &["127.0.0.1", "::1"], &["127.0.1.1", "fe80::1"], &["0.0.0.0"], &[]]
        {
            // Behind NAT, the machine's own address is private.
            assert_eq!(scope("a.example.com", resolved, "10.0.0.1"), Scope::Public, "{resolved:?}");
            assert_eq!(scope("a", resolved, "203.0.113.7"), Scope::Public, "{resolved:?}");
        }
        assert_eq!(scope("localhost.example.com", &["127.0.0.1"], "10.0.0.1"), Scope::Public);
    }

    #[test]
    fn an_inside_name_stays_inside() {
        for name in ["a", "a.internal", "A.Local."] {
            assert_eq!(scope(name, &["127.0.1.1"], "10.0.0.1"), Scope::Private, "{name}");
            assert_eq!(scope(name, &[], "10.0.0.1"), Scope::Private, "{name}");
            assert_eq!(scope(name, &["fe80::1"], "fe80::1"), Scope::Private, "{name}");
        }
        assert_eq!(scope("a.internal", &["10.0.0.1", "127.0.1.1"], "203.0.113.7"), Scope::Private);
        for name in ["localhost", "a.localhost", "127.0.1.1", "[::1]"] {
            assert_eq!(scope(name, &["127.0.0.1"], "203.0.113.7"), Scope::Loopback, "{name}");
        }
        assert_eq!(scope("[fe80::1%2]", &[], "fe80::1"), Scope::LinkLocal);
    }

    #[test]
    fn only_dialable_hints_are_advertised() {
        for good in
            ["node.example:7000", "10.0.0.1:7000", "[::1]:7000", "[fe80::7%eth0]:7000", "wss://a.example/n"]
        {
            assert!(check_hint(good).is_ok(), "{good}");
        }
        for bad in [
            "node.example",
            "0.0.0.0:7000",
            "10.0.0.1:0",
            "tcp://node:1",
            "wss://",
            "https://a.example/",
            ":7000",
            "node:70000",
        ] {
            assert!(check_hint(bad).is_err(), "{bad}");
        }
    }
}
