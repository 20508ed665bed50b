//! A thread that is held up on its way into a method does not start it once the reference has broken.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use grano::Node;
use grano::glue::data::shape::Shape;
use grano::glue::data::{Data, Read, Reader, Result, Writer};
use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{Gate, GateSpec, Tenure, Time};

use crate::support::{Census, Site, eventually, pair};

/// By test, whether a thread is reading a [`Freeze`]. It stays there until that is unset.
static FROZEN: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
static STARTED: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];

struct Freeze(usize);

impl Data for Freeze {
    const SHAPE: &'static Shape = usize::SHAPE;

    fn write(this: &Self, to: &mut Writer<'_>) -> Result<()> {
        Data::write(&this.0, to)
    }
}

impl<'de> Read<'de> for Freeze {
    fn read(from: &mut Reader<'de>) -> Result<Self> {
        let test = usize::read(from)?;
        FROZEN[test].store(true, SeqCst);
        while FROZEN[test].load(SeqCst) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(Self(test))
    }
}

struct Log(#[expect(dead_code, reason = "it is counted")] Census);

#[grano::object]
impl Log {
    pub fn append(&mut self, line: Freeze) {
        STARTED[line.0].fetch_add(1, SeqCst);
    }
}

#[tokio::test]
async fn a_frozen_thread_starts_no_method_after_its_caller_has_seen_the_break() {
    let ((alice, _), census) = (pair().await, Census::default());
    let carol = Site::with(Node::builder().cert_ttl(Duration::from_secs(1))).await;
    let log = carol.offer(Log(census.clone()), &alice).await;
    log.oneway().append(Freeze(0)).unwrap();
    eventually("it is frozen", || FROZEN[0].load(SeqCst)).await;
    alice.node.remove_transient_peer(&alice.peer).await.unwrap();
    log.broken().await;
    FROZEN[0].store(false, SeqCst);
    eventually("the turn is over", || census.alive() == 0).await;
    assert_eq!(STARTED[0].load(SeqCst), 0);
}

#[tokio::test]
async fn a_frozen_thread_starts_no_method_while_a_keeper_may_have_revoked_it() {
    let (carol, tenure) = (Site::new().await, Tenure::new());
    let vat = carol.peer.raw().vat().clone();
    let gate = Gate::new(GateSpec { tenure: Some(tenure.clone()), ..GateSpec::default() });
    let log = carol.peer.host(Log(Census::default())).as_cap().through(&gate).unwrap();
    let log = grano::Ref::<Log>::from_cap(log);
    let reply = log.append(Freeze(1));
    let mut end = Time(0);
    eventually("it is frozen", || {
        end = vat.now() + Duration::from_millis(200);
        tenure.extend(end);
        FROZEN[1].load(SeqCst)
    })
    .await;
    eventually("the lease has lapsed", || vat.now() > end + Duration::from_millis(100)).await;
    FROZEN[1].store(false, SeqCst);
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(STARTED[1].load(SeqCst), 0);
    tenure.extend(Time::NEVER);
    assert_eq!(reply.await, Ok(()), "a lapse only delays it");
}
