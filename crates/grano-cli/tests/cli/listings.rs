//! Listings that are too long for one reply.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use grano::{Bytes, Node};
use grano_cli::stock::{Document, Share};
use rustix::process::Signal;

use crate::site::Site;

/// With the longest names, this many take as many bytes as a million with short ones.
const MANY: usize = 66_000;

#[test]
fn listings_come_whole_however_long_they_are() {
    let mut site = Site::running(1);
    site.run("tenant add dave").text();
    site.stop(0, Signal::TERM);
    let mut minted = BTreeSet::new();
    site.with_library(Node::builder().saved::<Document>(), async |node| {
        let (carol, name) = (node.peer("carol").await?, "n".repeat(1024));
        let names: Vec<_> = (0..5000).map(|n| format!("{n:04}")).chain([name.clone()]).collect();
        try_join_all(names.iter().map(|name| carol.create(name, Document::default()))).await?;
        while minted.len() < MANY {
            let grants = try_join_all((0..2000).map(|_| carol.mint::<Document>(&name).outright())).await?;
            minted.extend(grants.iter().map(|grant| grant.id().to_string()));
        }
        Ok(())
    });
    site.start(0);
    site.await_ready(0);

    let json = site.run("ticket list carol --json").json();
    assert!(json.as_array().unwrap().iter().map(|row| row["id"].as_str().unwrap()).eq(&minted));
    let text = site.run("ticket list carol").text();
    assert!(text.lines().skip(1).map(|line| line.split(' ').next().unwrap()).eq(&minted));
    assert_eq!(site.run("object list carol --json").json().as_array().unwrap().len(), 5001);
    assert_eq!(site.run("object list carol").text().lines().count(), 5002);
    assert_eq!(site.run("ticket list dave --json").text(), "[]\n");
    assert!(site.run("ticket list dave").text().starts_with("GRANT"));
}

#[test]
fn listing_grants_does_not_read_a_file_for_each() {
    const FILE: usize = 7 << 20;
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.with_library(Node::builder().saved::<Share>(), async |node| {
        let carol = node.peer("carol").await?;
        let share = carol.create("files", Share::default()).await?;
        try_join_all((0..2000).map(|_| carol.mint::<Share>("files").outright())).await?;
        // Enough to push the share's own record out of memory, and onto the disk beside a file.
        for n in 0..8 {
            let mut noise = vec![0; FILE];
            getrandom::fill(&mut noise).unwrap();
            share.put(n.to_string(), Bytes::from(noise)).await?;
        }
        Ok(())
    });
    site.start(0);
    site.await_ready(0);
    let bytes_read = || {
        let counters = std::fs::read_to_string(format!("/proc/{}/io", site.pid(0).as_raw_nonzero())).unwrap();
        counters.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse::<usize>().ok()).unwrap()
    };
    let before = bytes_read();
    assert_eq!(site.run("ticket list carol").text().lines().count(), 2001);
    let files_read = (bytes_read() - before) / FILE;
    assert!(files_read < 200, "it read as much as {files_read} files");
}
