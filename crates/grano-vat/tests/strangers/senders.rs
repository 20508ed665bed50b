//! A sender that will not say that it has stopped delays a move or a stop by a lease, and no more.

use grano_vat::wire::Frame;
use grano_vat::{Error, ErrorKind, Progress, TICK, Tenure};

use crate::stranger::FIRST;
use crate::{default_node, meet};

const WAIT: std::time::Duration = std::time::Duration::from_secs(4);

#[test]
fn a_sender_that_withholds_or_falsifies_its_count_has_its_session_broken_after_a_lease() {
    // Whether it answers at all, and then what it says when it is shut.
    let cases = [(false, None), (true, None), (true, Some(None)), (true, Some(Some(1000)))];
    for ((answers, count), is_move) in cases.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let node = default_node();
        let (mut mallory, _) = meet(&node, 0);
        let (began, lease) = (node.vat.now(), node.vat.config().lease);
        let mut drain = if is_move {
            node.vat.begin_move(Tenure::new(), &node.peers[..1])
        } else {
            node.vat.begin_stop()
        };
        let mut less = 0;
        while drain.poll() == Progress::Working {
            mallory.listen(&node);
            if let Some(&(number, is_shut)) = mallory.heard.shuts.last()
                && let Some(unsent) = if is_shut { count } else { answers.then_some(None) }
            {
                less += 1;
                mallory.write(
                    &Frame::Sent {
                        session: FIRST,
                        number,
                        unsent: unsent.map(|it| it - less),
                        awaits_facets: false,
                    },
                    true,
                );
            }
            assert!(mallory.send(&node));
            node.wait(TICK);
        }
        mallory.listen(&node);
        assert_eq!((drain.poll(), &mallory.heard.breaks[..]), (Progress::Done, &[FIRST][..]), "{count:?}");
        assert!((lease..lease + 15 * TICK).contains(&(node.vat.now() - began)), "{count:?} {is_move}");
    }
}

#[test]
fn a_sender_that_makes_up_certificates_delays_a_move_by_four_seconds() {
    let node = default_node();
    let (mut mallory, _) = meet(&node, 0);
    let (began, config) = (node.vat.now(), node.vat.config());
    let mut drain = node.vat.begin_move(Tenure::new(), &node.peers[..1]);
    while drain.poll() == Progress::Working {
        mallory.listen(&node);
        if let Some(&(number, is_shut)) = mallory.heard.shuts.last() {
            let (session, unsent) = (FIRST, is_shut.then_some(0));
            if is_shut {
                let expiry = mallory.echo + config.cert_ttl;
                mallory.write(&Frame::Gave { session, expiry, count: 1, age: Default::default() }, true);
            }
            mallory.write(&Frame::Sent { session, number, unsent, awaits_facets: false }, true);
        }
        assert!(mallory.send(&node));
        node.wait(TICK);
    }
    assert_eq!((drain.poll(), drain.awaited_nodes().len()), (Progress::Done, 0));
    assert!((WAIT - TICK..WAIT + 15 * TICK).contains(&(node.vat.now() - began)));
}

#[test]
fn a_sender_that_says_it_has_earlier_messages_puts_a_move_off_and_is_named_until_it_is_revoked() {
    for is_revoked in [false, true] {
        let node = default_node();
        let (mut mallory, first) = meet(&node, 0);
        crate::fetch(&node, &mut mallory, first, "share");
        mallory.write(&Frame::Release { export: first.export, count: 1 }, true);
        assert!(mallory.send(&node));
        let mut drain = node.vat.begin_move(Tenure::new(), &node.peers[..1]);
        if is_revoked {
            node.kept().gates.iter().for_each(|gate| gate.close(Error::new(ErrorKind::Revoked, "revoked")));
        }
        while drain.poll() == Progress::Working {
            mallory.listen(&node);
            if let Some(&(number, is_shut)) = mallory.heard.shuts.last() {
                let unsent = is_shut.then_some(1);
                mallory.write(&Frame::Sent { session: FIRST, number, unsent, awaits_facets: true }, true);
            }
            assert!(mallory.send(&node));
            node.wait(TICK);
        }
        let expected = if is_revoked { (Progress::Done, 0) } else { (Progress::GaveUp, 1) };
        assert_eq!((drain.poll(), drain.awaited_nodes().len()), expected);
    }
}

#[test]
fn a_sender_that_awaits_facets_gets_the_whole_grace_of_a_stop_and_is_named() {
    let node = default_node();
    let (mut mallory, _) = meet(&node, 0);
    let (began, grace) = (node.vat.now(), node.vat.config().grace);
    let mut drain = node.vat.begin_stop();
    while drain.poll() == Progress::Working {
        mallory.listen(&node);
        if let Some(&(number, is_shut)) = mallory.heard.shuts.last() {
            let unsent = is_shut.then_some(1);
            mallory.write(&Frame::Sent { session: FIRST, number, unsent, awaits_facets: true }, true);
        }
        assert!(mallory.send(&node));
        node.wait(TICK);
    }
    assert_eq!((drain.poll(), drain.awaited_nodes().len()), (Progress::Done, 1));
    // Its hold then takes all its time.
    assert!((grace..grace + WAIT + 25 * TICK).contains(&(node.vat.now() - began)));
}

#[test]
fn a_sender_that_says_it_has_more_keeps_a_stop_waiting_only_until_it_is_revoked() {
    let node = default_node();
    let (mut mallory, first) = meet(&node, 0);
    crate::fetch(&node, &mut mallory, first, "share");
    mallory.write(&Frame::Release { export: first.export, count: 1 }, true);
    assert!(mallory.send(&node));
    let revocation = node.vat.now() + 2 * node.vat.config().lease;
    let mut drain = node.vat.begin_stop();
    while drain.poll() == Progress::Working {
        mallory.listen(&node);
        if let Some(&(number, is_shut)) = mallory.heard.shuts.last() {
            let unsent = is_shut.then_some(1);
            mallory.write(&Frame::Sent { session: FIRST, number, unsent, awaits_facets: true }, true);
        }
        assert!(mallory.send(&node));
        node.wait(TICK);
        if node.vat.now() >= revocation {
            let gates = std::mem::take(&mut node.kept().gates);
            gates.iter().for_each(|gate| gate.close(Error::new(ErrorKind::Revoked, "revoked")));
        }
    }
    assert_eq!(drain.poll(), Progress::Done);
    assert!((revocation..revocation + 15 * TICK).contains(&node.vat.now()));
}
