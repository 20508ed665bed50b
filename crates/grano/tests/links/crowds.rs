//! Many nodes turn to one at once. They are slowed, and none is cut off.

use std::time::Instant;

use futures_util::future::join_all;
use grano::{Bytes, Node, Result};

use crate::machine::{on_own_machine, refuse_tcp, use_stock_buffers};
use crate::support::{Site, secs};

async fn crowd(count: usize) -> Result<Vec<Site>> {
    let mut sites = Vec::new();
    for _ in 0..count {
        sites.push(Site::start().await?);
    }
    Ok(sites)
}

fn assert_none_failed(outcomes: Vec<Result<()>>) {
    let errors: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
    assert!(errors.is_empty(), "{} failed: {}", errors.len(), errors[0]);
}

/// 500 nodes each have 1 MiB echoed, again and again, for longer than a lease.
async fn uploaders_keep_their_links(carol: Site) -> Result<()> {
    let (clients, mut mirrors) = (crowd(500).await?, Vec::new());
    for client in &clients {
        mirrors.push(client.mirror_at(&carol).await?);
    }
    use_stock_buffers();
    refuse_tcp();
    let (data, end) = (Bytes::from(vec![7; 1 << 20]), Instant::now() + secs(15));
    let uploads = mirrors.iter().map(async |mirror| {
        while Instant::now() < end {
            // The host may lack the memory for all of them at once.
            mirror.echo(data.clone()).await.err().filter(grano::Error::is_broken).map_or(Ok(()), Err)?;
        }
        Ok(())
    });
    assert_none_failed(join_all(uploads).await);
    Ok(())
}

#[test]
fn five_hundred_uploaders_keep_their_links() {
    on_own_machine(async { uploaders_keep_their_links(Site::start().await?).await });
}

#[test]
fn so_do_those_of_a_node_that_listens_on_every_address() {
    on_own_machine(async {
        let builder = Node::builder().advertise("127.0.0.9:7000");
        uploaders_keep_their_links(Site::at("[::]:7000", builder).await?).await
    });
}

#[test]
fn a_thousand_nodes_behind_one_address_all_get_in_without_tcp() {
    on_own_machine(async {
        let (carol, clients) = (Site::start().await?, crowd(1000).await?);
        use_stock_buffers();
        refuse_tcp();
        let dials: Vec<_> = clients.iter().map(|client| client.dial(&carol.node.contact())).collect();
        assert_none_failed(join_all(dials).await);
        Ok(())
    });
}
